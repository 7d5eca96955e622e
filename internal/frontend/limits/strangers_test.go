package limits

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/config"
)

type port struct {
	*Listener
	t *testing.T
}

func newPort(t *testing.T, connections, surplus int) port {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tcp.Close() })
	return port{New(config.Limits{Connections: connections}).Listen(tcp, surplus), t}
}

func (p port) connect() (client net.Conn, served *Conn) {
	client, err := net.Dial("tcp", p.Addr().String())
	if err != nil {
		p.t.Fatal(err)
	}
	accepted, err := p.Accept()
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() {
		client.Close()
		accepted.Close()
	})
	_ = accepted.SetDeadline(time.Now().Add(time.Minute))
	return client, accepted.(*Conn)
}

func TestOnlyAStrangerWhoseTimeIsUpMakesWay(t *testing.T) {
	p := newPort(t, 3, 1)
	_, known := p.connect()
	client, old := p.connect()
	_, young := p.connect()
	known.Standing.Prove()
	known.came, old.came = known.came.Add(-strangersTime), old.came.Add(-strangersTime)
	young.came = young.came.Add(time.Hour)
	ended := make(chan error, 1)
	go func() {
		_, err := old.Read(make([]byte, 1))
		ended <- err
	}()
	for _, surplus := range []bool{false, true} {
		if _, next := p.connect(); next.Surplus() != surplus {
			t.Fatalf("a newcomer's Surplus is not %t", surplus)
		}
	}
	if err := <-ended; !errors.Is(err, io.EOF) || known.dismissed.Load() || young.dismissed.Load() {
		t.Fatalf("the stranger's read ended with %v, or another was dismissed", err)
	}
	_, _ = old.Write([]byte("owed"))
	old.Close()
	if last, _ := io.ReadAll(client); string(last) != "owed" || p.budget.Connections.Used() != 3 {
		t.Errorf("its last answer was %q, and %d places are taken", last, p.budget.Connections.Used())
	}
}

func TestAStrangerWithManyCallsLeavesHalfToOthers(t *testing.T) {
	b, calls := New(config.Limits{Connections: 100}), 0
	for b.TakeCall(calls + 1) {
		calls++
	}
	if calls != 50 || !b.TakeCall(1) || !b.TakeCall(0) {
		t.Errorf("it took %d, or others got none", calls)
	}
}
