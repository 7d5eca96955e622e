package child

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

const heldBytes = 32 << 20

// TestMain lets the test program play the child, in the role that its environment names.
func TestMain(m *testing.M) {
	switch role := os.Getenv("CHILD_ROLE"); role {
	case "":
		os.Exit(m.Run())
	case "panic":
		fmt.Println(strings.Repeat("chatter\n", 2000))
		panic("planted")
	case "parent":
		_ = New(Spec{Path: os.Args[0], Env: []string{"CHILD_ROLE=echo"}, Log: os.DevNull, Crashed: func(error) {}}).Start()
		time.Sleep(time.Hour)
	default:
		if role == "stubborn" {
			signal.Ignore(syscall.SIGTERM)
		}
		fmt.Println(strings.Count(strings.Repeat("x", heldBytes), "x"))
		conn, _ := net.Dial("tcp", os.Getenv("CHILD_DIAL"))
		_, _ = io.Copy(conn, conn)
	}
}

type fixture struct {
	*Program
	t        *testing.T
	listener net.Listener
	crashes  chan error
}

func newFixture(t *testing.T, role string) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, listener: listener, crashes: make(chan error, 1)}
	f.Program = New(Spec{
		Name: role, Path: os.Args[0], Env: []string{"CHILD_ROLE=" + role, "CHILD_DIAL=" + listener.Addr().String()},
		Log: filepath.Join(t.TempDir(), "log"), Crashed: func(err error) { f.crashes <- err },
	})
	t.Cleanup(func() {
		Kill(f.Program)
		listener.Close()
		if len(f.crashes) > 0 {
			t.Error(<-f.crashes)
		}
	})
	return f
}

// connect starts the child and returns its connection.
func (f *fixture) connect() net.Conn {
	if err := f.Start(); err != nil {
		f.t.Fatal(err)
	}
	conn, err := f.listener.Accept()
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { conn.Close() })
	return conn
}

func readWithin(conn net.Conn, d time.Duration) error {
	_ = conn.SetReadDeadline(time.Now().Add(d))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func TestPausedChildDoesNothingUntilResumed(t *testing.T) {
	f := newFixture(t, "echo")
	conn := f.connect()
	f.Pause()
	f.Pause()
	fmt.Fprint(conn, "x")
	if err := readWithin(conn, 50*time.Millisecond); !os.IsTimeout(err) || f.State() != Paused {
		t.Fatalf("paused: %v, state %d", err, f.State())
	}
	f.Resume()
	if err := readWithin(conn, time.Minute); err != nil || f.State() != Running {
		t.Fatalf("resumed: %v, state %d", err, f.State())
	}
	f.Pause()
	if err := f.Stop(t.Context()); err != nil || f.State() != Down {
		t.Fatalf("stopped: %v, state %d", err, f.State())
	}
}

func TestUsageAddsUpOverRuns(t *testing.T) {
	f := newFixture(t, "echo")
	var last Usage
	for range 2 {
		f.connect()
		Kill(f.Program)
		usage := f.Usage()
		if usage.PeakRSSBytes < heldBytes || usage.CPU <= last.CPU || usage.LogBytes <= last.LogBytes {
			t.Fatalf("%+v after %+v", usage, last)
		}
		last = usage
	}
}

func TestCrashIsReportedWithItsPanic(t *testing.T) {
	f := newFixture(t, "panic")
	if err := f.Start(); err != nil {
		t.Fatal(err)
	}
	if text := (<-f.crashes).Error(); !strings.Contains(text, "(status 2)") || !strings.Contains(text, ":\npanic: planted") {
		t.Fatal(text)
	}
}

func TestStopKillsAChildThatWillNotGo(t *testing.T) {
	f := newFixture(t, "stubborn")
	f.connect()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := f.Stop(ctx); err == nil || f.PID() != 0 {
		t.Fatalf("got %v, pid %d", err, f.PID())
	}
}

func TestChildDiesWithItsParent(t *testing.T) {
	f := newFixture(t, "parent")
	grandchild := f.connect()
	Kill(f.Program)
	if err := readWithin(grandchild, time.Minute); !errors.Is(err, io.EOF) {
		t.Fatalf("got %v", err)
	}
}
