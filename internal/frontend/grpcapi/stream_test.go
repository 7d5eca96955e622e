package grpcapi

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/frontend/submit"
)

func receive(t *testing.T, stream weirpb.Weir_WriteStreamClient) (tag uint64, results []api.Result) {
	t.Helper()
	response, err := stream.Recv()
	check(t, err)
	return response.GetTag(), response.APIResults()
}

// accept sends writes, and waits until the service has them.
func (d *testServer) accept(stream weirpb.Weir_WriteStreamClient, tag uint64, writes []api.Write) {
	d.t.Helper()
	before, request := len(d.fake.Records()), weirpb.FromWrites(tag, writes)
	check(d.t, stream.Send(request))
	servicetest.Eventually(d.t, "the writes are accepted", func() bool { return len(d.fake.Records()) > before })
}

func TestStreamAnswersEveryRequestOnce(t *testing.T) {
	d := open(t, setup{})
	stream, all := d.openStream(), servicetest.Writes(700, 160)
	const requests = 600
	writesOf := func(tag uint64) []api.Write { return all[tag:][:tag*tag%101] }
	go func() {
		for tag := range uint64(requests) {
			if stream.Send(weirpb.FromWrites(tag, writesOf(tag))) != nil {
				return // Recv reports it
			}
		}
		_ = stream.CloseSend() // never fails
	}()

	answered, committed := map[uint64]bool{}, 0
	for range requests {
		tag, results := receive(t, stream)
		if answered[tag] || len(results) != len(writesOf(tag)) {
			t.Fatalf("request %d got %d results; answered before: %v", tag, len(results), answered[tag])
		}
		answered[tag] = true
		for i, w := range writesOf(tag) {
			if results[i].Outcome == api.Refused {
				continue // it waited too long for a core
			}
			committed++
			if r := d.fake.Records()[results[i].Position-1]; r.ID != w.ID || !bytes.Equal(r.Payload, w.Payload) {
				t.Fatalf("write %d of request %d was stored as %+v", i, tag, r)
			}
		}
	}
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) || committed == 0 || committed != len(d.fake.Records()) {
		t.Errorf("ended with %v, %d writes acknowledged and %d stored", err, committed, len(d.fake.Records()))
	}
}

func TestRefusalOvertakesWritesThatWait(t *testing.T) {
	d := open(t, setup{})
	stream, release := d.openStream(), d.fake.Hold()
	d.accept(stream, 1, servicetest.Writes(1, 1))
	refusal := api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 40, Pace: 1.5}
	d.fake.Answer.Store(&refusal)
	check(t, stream.Send(weirpb.FromWrites(2, servicetest.Writes(1, 1))))
	if tag, results := receive(t, stream); tag != 2 || results[0] != refusal {
		t.Errorf("first came %d %+v", tag, results)
	}
	release()
	if tag, results := receive(t, stream); tag != 1 || results[0].Outcome != api.Committed {
		t.Errorf("then came %d %+v", tag, results)
	}
}

func checkRefused(t *testing.T, results []api.Result, n int, cause *api.Error) {
	t.Helper()
	if len(results) != n || results[0].Message != cause.Message {
		t.Fatalf("got %d results, the first %+v", len(results), results[0])
	}
	for _, r := range results {
		if r.Outcome != api.Refused || r.Reason != cause.Reason || r.RetryAfterMS == 0 {
			t.Fatalf("got %+v", r)
		}
	}
}

func TestStreamBoundsUnansweredWrites(t *testing.T) {
	d := open(t, setup{})
	stream, writes := d.openStream(), servicetest.Writes(api.MaxRequestWrites, 1)
	defer d.fake.Hold()()
	for range maxUnanswered / len(writes) {
		d.accept(stream, 1, writes)
	}
	check(t, stream.Send(weirpb.FromWrites(2, writes[:3])))
	_, results := receive(t, stream)
	checkRefused(t, results, 3, errUnanswered)
}

func TestSpentBudgetRefusesLargeRequestsOnly(t *testing.T) {
	d := open(t, setup{})
	if !d.Budget.Bytes.Take(d.Budget.Bytes.Limit()) {
		t.Fatal("the budget is not whole")
	}
	defer d.Budget.Bytes.Give(d.Budget.Bytes.Limit())
	stream, writes := d.openStream(), servicetest.Writes(1000, 160)
	check(t, stream.Send(weirpb.FromWrites(1, writes)))
	_, results := receive(t, stream)
	checkRefused(t, results, 1000, limits.ErrBytes)
	response, err := d.client().Write(t.Context(), weirpb.FromWrites(1, writes))
	check(t, err)
	checkRefused(t, response.APIResults(), 1000, limits.ErrBytes)
	d.accept(stream, 2, writes[:1])
}

func TestStreamAddsWorkersWhileItsBudgetLastsAndThenRefuses(t *testing.T) {
	var verifying atomic.Int64
	proceed := make(chan struct{})
	d := open(t, setup{onSubmit: func() {
		verifying.Add(1)
		<-proceed
	}})
	workers := runtime.GOMAXPROCS(0) + 3
	stream, writes := d.openStream(), servicetest.Writes(writesPerWorker, 1)
	for n := range workers {
		check(t, stream.Send(weirpb.FromWrites(uint64(n), writes)))
		servicetest.Eventually(t, "another worker submits", func() bool { return verifying.Load() == int64(n+1) })
	}
	// What is left of the budget holds one more request, but no worker for it.
	spent := d.Budget.Bytes.Limit() - d.Budget.Bytes.Used() - int64(submit.Footprint(len(writes))+workerBytes)
	if !d.Budget.Bytes.Take(spent) {
		t.Fatal("the budget is in use")
	}
	defer d.Budget.Bytes.Give(spent)
	check(t, stream.Send(weirpb.FromWrites(uint64(workers), writes)))
	// An answer from the receiver shows that it has queued all that came before.
	check(t, stream.Send(weirpb.FromWrites(1000, servicetest.Writes(api.MaxRequestWrites, 1))))
	receive(t, stream)
	time.Sleep(maxWait)
	close(proceed)

	for {
		if tag, results := receive(t, stream); tag == uint64(workers) {
			checkRefused(t, results, len(writes), errBusy)
			return
		}
	}
}

func TestClientThatDoesNotReadIsCutOff(t *testing.T) {
	t.Parallel()
	d := open(t, setup{})
	d.fake.Answer.Store(&api.Result{Outcome: api.Refused, Reason: api.OverShare})
	stream := d.openStream(grpc.WithStaticStreamWindowSize(64 << 10))
	request := weirpb.FromWrites(1, servicetest.Writes(500, 1))
	go func() {
		for stream.Send(request) == nil {
		}
	}()
	servicetest.Eventually(t, "the call begins", func() bool { return d.Budget.Calls.Used() == 1 })
	time.Sleep(answerPatience)
	servicetest.Eventually(t, "the call is ended", func() bool { return d.Budget.Bytes.Used() == 0 })
	var err error
	for err == nil {
		_, err = stream.Recv()
	}
	if status.Code(err) != codes.Aborted {
		t.Errorf("got %v", err)
	}
}

func TestStreamEndsOnlyOnceAcceptedWritesAreAnswered(t *testing.T) {
	for _, c := range []struct {
		end    func(*testServer, weirpb.Weir_WriteStreamClient) error
		code   codes.Code
		reason api.Reason
	}{
		{func(d *testServer, _ weirpb.Weir_WriteStreamClient) error {
			d.stop()
			return nil
		}, codes.Unavailable, api.NoLeader},
		{func(_ *testServer, stream weirpb.Weir_WriteStreamClient) error {
			return stream.Send(weirpb.FromWrites(2, servicetest.Writes(api.MaxRequestWrites+1, 1)))
		}, codes.InvalidArgument, api.TooLarge},
	} {
		d := open(t, setup{})
		stream, release := d.openStream(), d.fake.Hold()
		d.accept(stream, 1, servicetest.Writes(1, 1))
		check(t, c.end(d, stream))
		time.Sleep(50 * time.Millisecond) // room for a stream that would end too soon
		release()
		if _, results := receive(t, stream); results[0].Outcome != api.Committed {
			t.Errorf("got %+v", results)
		}
		_, err := stream.Recv()
		checkFailure(t, err, c.code, c.reason)
	}
}
