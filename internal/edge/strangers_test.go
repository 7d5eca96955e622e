package edge

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/submit"
)

func TestAValidatorLearnsWhereEachClientsWritesBegin(t *testing.T) {
	t.Parallel()
	f := newForwarder(new(metrics.Edge), nil)
	for _, count := range []int{2, 7, 1} {
		b := submit.New(count)
		for _, w := range newWrites(count, "a") {
			*b.Add() = w
		}
		b.From = &limits.Conn{Conn: new(net.TCPConn)}
		b.Submit(submit.ToEdge(edge{forwarder: f}), new(metrics.Histogram), func() {})
	}
	var request weirpb.StreamedWriteRequest
	check(t, proto.Unmarshal(*f.gathering[0].seal(1), &request))
	v := startValidator(t)
	conn, err := dial(v.GRPC, netip.Addr{}, nil)
	check(t, err)
	defer conn.Close()
	stream, err := weirpb.NewWeirClient(conn).WriteInParts(t.Context())
	check(t, err)
	check(t, stream.Send(&request))
	_, err = stream.Recv()
	if check(t, err); v.seen()[0].Starts != "\x05\x02" {
		t.Errorf("requests that begin at 0, 2 and 9 gave %q", v.seen()[0].Starts)
	}
}

func TestWhatFollowsASampleIsStillDoubted(t *testing.T) {
	t.Parallel()
	v := startValidator(t)
	e := startEdge(t, v)
	for range 2 {
		decode[api.BatchResult](e.dial(), api.PathWrites, api.Batch{Writes: slices.Concat(newWrites(sampleWrites, "refused"), newWrites(1000, "forged"))})
	}
	if seen := v.seen(); len(seen) != 3 || seen[0].Doubted || !seen[2].Doubted {
		t.Errorf("of %d messages, only the third should be doubted", len(seen))
	}
}

func TestARequestThatWaitsForTheLeaderHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	v := startValidator(t)
	e, strange, answered := startEdge(t, v), newWrite("a"), make(chan api.Result)
	strange.Gateway = "stranger"
	c := e.dial()
	go func() { answered <- c.write(strange) }()
	eventually(t, "it waits", func() bool { return len(v.seen()) == 1 })
	if got := e.dial().write(newWrite("a")); got.Outcome != api.Committed {
		t.Errorf("the next write got %+v", got)
	}
	close(v.lookedUp)
	<-answered
}

func TestQuestionsLeaveAValidatorThatHasNoLog(t *testing.T) {
	t.Parallel()
	both := []*validator{startValidator(t), startValidator(t)}
	both[0].listed.Store(&[]api.Member{both[0].Member, both[1].Member})
	c, log := startEdge(t, both[0]).dial(), both[0].Info().LogID
	eventually(t, "both are in reach", func() bool {
		page := c.begin(api.PathMetrics, nil)
		defer page.Body.Close()
		text, err := io.ReadAll(page.Body)
		return err == nil && bytes.Contains(text, []byte("weir_edge_validators_ready 2"))
	})
	for _, emptied := range both {
		for _, v := range both {
			v.empty.Store(v == emptied)
			v.unready.Store(emptied == both[0]) // as in an election
		}
		inARow, asked := 0, 0
		eventually(t, "only the other is asked", func() bool {
			if info, _ := decode[api.Info](c, api.PathInfo, nil); info.LogID != log {
				inARow = 0
			}
			if inARow, asked = inARow+1, asked+1; asked == 900 { // soon all would be probed again anyway
				t.Fatal("the one with no log still answers")
			}
			return inARow == 50
		})
	}
}
