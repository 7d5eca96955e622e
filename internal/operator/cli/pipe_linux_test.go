package cli

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOutputCountsAsReadOnlyOnceItsReaderHasTakenIt(t *testing.T) {
	for kind, open := range map[string]func() ([2]int, error){
		"pipe":   func() (ends [2]int, err error) { err = unix.Pipe(ends[:]); return ends, err },
		"socket": func() ([2]int, error) { return unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0) },
	} {
		for _, c := range []struct {
			takes  int
			leaves bool
			want   error
		}{{0, false, context.DeadlineExceeded}, {5, false, context.DeadlineExceeded}, {5, true, unix.EPIPE}, {6, false, nil}, {6, true, nil}} {
			ends, err := open()
			if err != nil {
				t.Fatal(err)
			}
			reader, writer := os.NewFile(uintptr(ends[0]), kind), os.NewFile(uintptr(ends[1]), kind)
			_, _ = writer.WriteString("record")
			if _, _ = reader.Read(make([]byte, c.takes)); c.leaves {
				reader.Close()
			}
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
			unread, want := len("record"), len("record")-c.takes
			err = AwaitRead(ctx, writer, func(bytes int) { unread = bytes })
			if exact := kind == "pipe" && errors.Is(err, context.DeadlineExceeded); !errors.Is(err, c.want) || unread < want || exact && unread != want {
				t.Errorf("a %s with %+v gave %v, with %d bytes unread", kind, c, err, unread)
			}
			cancel()
			reader.Close()
			writer.Close()
		}
	}
}
