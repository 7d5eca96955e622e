package edge

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/frontend/submit"
)

var theEpoch = fmt.Sprint(servicetest.Epoch)

func TestEachWriteKeepsItsAnswerOrderReportAndEpoch(t *testing.T) {
	t.Parallel()
	const callers, each = 30, 40
	v := startValidator(t)
	e := startEdge(t, v)
	type sent struct {
		api.Write
		order *api.Order
		among int
	}
	var all sync.Map
	var running sync.WaitGroup
	for seed := range uint64(callers) {
		running.Go(func() {
			c, random := e.dial(), rand.New(rand.NewPCG(seed, 0))
			for range each {
				var batch api.Batch
				for range 1 + random.IntN(2)*random.IntN(9) {
					batch.Writes = append(batch.Writes, newWrite([]string{"refused", "a", "bb"}[random.IntN(3)]))
				}
				if random.IntN(8) == 0 {
					batch.Order = &api.Order{Sequence: api.ID{1}, Offset: random.Uint32(), Epoch: servicetest.Epoch}
				}
				batch.Writes[0].Outbox = api.OutboxReport{Given: true, Waiting: random.Uint32N(9), Source: 3, TimeUS: random.Int64N(8)}
				headers, named := []string{api.HeaderOutbox, string(batch.Writes[0].Outbox.AppendHeader(nil))}, uint64(0)
				if random.IntN(2) == 0 || batch.Order != nil {
					headers, named = append(headers, api.HeaderEpoch, theEpoch), servicetest.Epoch
				}
				for _, w := range batch.Writes {
					w.Epoch = named
					all.Store(w.ID, sent{w, batch.Order, len(batch.Writes)})
				}
				var epoch string
				answer := api.BatchResult{Results: make([]api.Result, 1)}
				// On crowded cores a queue rightly refuses a request that has waited too long. Had that arrived all the same, its repeat would be seen twice.
				eventually(t, "a request is taken", func() bool {
					began := time.Now()
					if len(batch.Writes) == 1 && batch.Order == nil {
						answer.Results[0], epoch = decode[api.Result](c, api.PathWrite, batch.Writes[0], headers...)
					} else {
						answer, epoch = decode[api.BatchResult](c, api.PathWrites, batch, headers...)
					}
					return time.Since(began) < queueWait && answer.Results[0].Message != clogged.Message || // the edge goes by its oldest request
						slices.ContainsFunc(answer.Results, func(r api.Result) bool { return r.Outcome != api.Refused || r.Reason != api.OverCapacity })
				})
				for i, w := range batch.Writes {
					r := answer.Results[i]
					refused := string(w.Payload) == "refused" && r == api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 70, Pace: 2.5}
					if epoch != theEpoch || !refused && (r.Outcome != api.Committed || v.Records()[r.Position-1].ID != w.ID) {
						t.Errorf("%q got %+v in epoch %q", w.Payload, r, epoch)
					}
				}
			}
		})
	}
	running.Wait()
	for _, r := range v.seen() {
		for _, got := range r.Writes {
			value, once := all.LoadAndDelete(got.ID)
			want, _ := value.(sent)
			alone := want.order != nil || want.Outbox.Given && want.Outbox.TimeUS == 0
			if !once || got.Outbox != want.Outbox || got.Epoch != want.Epoch || fmt.Sprint(r.Order) != fmt.Sprint(want.order) || alone && len(r.Writes) != want.among {
				t.Fatalf("%+v arrived as %+v, among %d, in the order %v", want, got, len(r.Writes), r.Order)
			}
		}
	}
	if len(v.seen()) >= callers*each {
		t.Error("no two requests shared a message")
	}
}

func TestRefusalsDoNotWaitForCommitsAndAStopAnswersThose(t *testing.T) {
	t.Parallel()
	v := startValidator(t)
	e, release := startEdge(t, v), v.Hold()
	stream, err := e.grpc().WriteInParts(t.Context())
	check(t, err)
	writes := weirpb.FromWrites(0, []api.Write{newWrite("a"), newWrite("refused")}).GetWrites()
	check(t, stream.Send(&weirpb.StreamedWriteRequest{Tag: 5, Writes: writes}))
	want := func(first uint32, outcome api.Outcome, last bool) {
		t.Helper()
		part, err := stream.Recv()
		check(t, err)
		if runs := part.GetRuns(); part.GetTag() != 5 || part.GetEpoch() != servicetest.Epoch || part.GetLast() != last ||
			len(runs) != 1 || runs[0].GetFirst() != first || runs[0].GetResult().GetOutcome().API() != outcome {
			t.Fatalf("the part is %v", part)
		}
	}
	want(1, api.Refused, false)
	single, c := make(chan api.Result), e.dial()
	go func() { single <- c.write(newWrite("b")) }()
	eventually(t, "both are accepted", func() bool { return len(v.Records()) == 2 })
	parts := e.dial().begin(api.PathWrites, api.Batch{Writes: []api.Write{newWrite("c"), newWrite("refused")}}, "Accept", api.TypeParts)
	defer parts.Body.Close()
	var part api.Part
	if check(t, json.NewDecoder(parts.Body).Decode(&part)); part.Last || len(part.Runs) != 1 || part.Runs[0].First != 1 || parts.Header.Get(api.HeaderEpoch) != theEpoch {
		t.Errorf("over HTTP the first part is %+v, with %v", part, parts.Header)
	}
	time.AfterFunc(100*time.Millisecond, release)
	e.stop()
	if want(0, api.Committed, true); (<-single).Outcome != api.Committed {
		t.Error("the single write did not commit")
	}
}

func TestARefusalDoesNotWaitForAnotherGatewaysCommit(t *testing.T) {
	f := newForwarder(new(metrics.Edge), nil)
	var answered []int
	for i := range 2 {
		b := submit.New(1)
		*b.Add(), b.From = newWrite("a"), &limits.Conn{Conn: new(net.TCPConn)}
		b.Submit(submit.ToEdge(edge{forwarder: f}), new(metrics.Histogram), func() { answered = append(answered, i) })
	}
	if f.answer(f.gathering[0], 1, []api.Result{{}, clogged}); !slices.Equal(answered, []int{1}) {
		t.Errorf("the first part answered %v", answered)
	}
}

func TestACommitDoesNotWaitForAnotherGatewaysSlowWrite(t *testing.T) {
	t.Parallel()
	v := startValidator(t)
	e := startEdge(t, v)
	var slow sync.WaitGroup
	quick := e.dial()
	eventually(t, "a slow write shares a message", func() bool {
		c := e.dial()
		slow.Go(func() {
			if got := c.write(newWrite("slow")); got.Outcome == api.Refused {
				t.Errorf("the slow write got %+v", got)
			}
		})
		answer, _ := decode[api.BatchResult](quick, api.PathWrites, api.Batch{Writes: []api.Write{newWrite("a"), newWrite("refused")}})
		if got := answer.Results; got[0].Outcome != api.Committed || got[1].Outcome != api.Refused {
			t.Fatalf("the quick writes got %+v", got)
		}
		return slices.ContainsFunc(v.seen(), func(r service.Request) bool { return len(r.Writes) > 2 })
	})
	close(v.lookedUp)
	slow.Wait()
}

func TestOnlyAValidatorJudgesTheEpoch(t *testing.T) {
	t.Parallel()
	c := startEdge(t, startValidator(t)).dial()
	if got, epoch := decode[api.Result](c, api.PathWrite, newWrite("a"), api.HeaderEpoch, "6"); got.Reason != api.WrongEpoch || epoch != theEpoch {
		t.Errorf("another epoch got %+v, and %q", got, epoch)
	}
	if got, epoch := decode[api.Result](c, api.PathWrite, newWrite("a"), api.HeaderLog, api.LogID{1}.String()); got.Reason != api.WrongLog || epoch != "" {
		t.Errorf("another log got %+v, and %q", got, epoch)
	}
}

func TestASilentValidatorIsLeftAndNothingIsSentTwiceOrRefusedFalsely(t *testing.T) {
	t.Parallel()
	first, second := startValidator(t), startValidator(t)
	first.listed.Store(&[]api.Member{first.Member, second.Member})
	c, outcomes := startEdge(t, first).dial(), map[api.ID]api.Outcome{}
	write := func() api.Outcome {
		w := newWrite("a")
		got := c.write(w)
		if outcomes[w.ID] = got.Outcome; got.Outcome == api.Refused && got.RetryAfterMS == 0 {
			t.Errorf("%+v has no hint", got)
		}
		return got.Outcome
	}
	// The first to be reached gets writes even if it then counts as far, and its silence would then cost none.
	eventually(t, "they take turns", func() bool { return takeTurns(first, second, func() { write() }) })
	thawFirst := first.freeze(t)
	eventually(t, "a write is given up", func() bool { return write() == api.Unknown })
	for range 20 {
		if got := write(); got != api.Committed {
			t.Errorf("beside a silent validator, a write was %s", got)
		}
	}
	thawSecond := second.freeze(t)
	eventually(t, "the edge refuses", func() bool { return write() == api.Refused && !c.ready() })
	thawFirst()
	thawSecond()
	eventually(t, "writes commit again", func() bool { return write() == api.Committed })
	for _, r := range slices.Concat(first.Records(), second.Records()) {
		if got := outcomes[r.ID]; got != api.Committed && got != api.Unknown {
			t.Errorf("the log holds a write that was %q", got)
		}
		delete(outcomes, r.ID)
	}
}

func TestAValidatorThatReadsNothingGetsWritesRefusedAndNotQueued(t *testing.T) {
	v := startValidator(t)
	e := startEdge(t, v)
	thaw := v.freeze(t)
	var refused sync.Map
	var running sync.WaitGroup
	for _, w := range newWrites(60, strings.Repeat("x", 200<<10)) { // three times the stream's window
		running.Go(func() {
			if got := e.dial().write(w); got.Outcome == api.Refused {
				refused.Store(w.ID, got)
			}
		})
	}
	running.Wait()
	thaw()
	c, count := e.dial(), 0
	eventually(t, "writes commit again", func() bool { return c.write(newWrite("a")).Outcome == api.Committed })
	for id := range refused.Range {
		if count++; slices.ContainsFunc(v.Records(), func(r api.Record) bool { return r.ID == id }) {
			t.Error("a refused write has committed")
		}
	}
	if count == 0 {
		t.Error("none was refused")
	}
}

func TestTheLargestRequestsEndNoStream(t *testing.T) {
	t.Parallel()
	weir := startEdge(t, startValidator(t)).grpc()
	for count, want := range map[int]api.Reason{17: "", 1: api.TooLarge} {
		request := weirpb.FromWrites(0, newWrites(count, strings.Repeat("x", api.MaxRequestBytes/count-200)))
		request.Writes[0].Payload = append(request.Writes[0].Payload, make([]byte, api.MaxRequestBytes-proto.Size(request))...)
		answer, err := weir.Write(t.Context(), request)
		check(t, err)
		if got := answer.APIResults(); len(got) != count || slices.ContainsFunc(got, func(r api.Result) bool { return r.Reason != want }) {
			t.Errorf("%d writes got %+v", count, got)
		}
	}
}

func TestAForgerIsHeldBackAndAGatewayWithItsNameAndAddressIsNot(t *testing.T) {
	t.Parallel()
	const address = "203.0.113.7"
	v := startValidator(t)
	e := startEdge(t, v)
	untilHeld := func(c *caller) (passed int) {
		for ; ; passed++ {
			if got := c.write(newWrite("forged")); got.Message == errHeld.Message {
				return passed
			} else if got.Outcome != api.Invalid || passed > 100 {
				t.Fatalf("forgery %d got %+v", passed, got)
			}
		}
	}
	earlier := e.dialFrom(address)
	for i := range 10 { // a flood from elsewhere
		decode[api.BatchResult](e.dialFrom(fmt.Sprint("198.51.100.", i)), api.PathWrites, api.Batch{Writes: newWrites(1000, "forged")})
	}
	first, second, elsewhere := untilHeld(e.dialFrom(address)), untilHeld(e.dialFrom(address)), untilHeld(e.dialFrom("203.0.113.8"))
	if second >= first || elsewhere != first {
		t.Errorf("it passed %d forgeries, then %d from the same address, and %d from another", first, second, elsewhere)
	}
	decode[api.BatchResult](e.dialFrom(address), api.PathWrites, api.Batch{Writes: newWrites(1000, "forged")}) // the debt may have been on the line
	before := v.forgeries.Load()
	decode[api.BatchResult](e.dialFrom(address), api.PathWrites, api.Batch{Writes: newWrites(1000, "forged")})
	if got := v.forgeries.Load() - before; got != sampleWrites {
		t.Errorf("a new connection's batch cost %d checks", got)
	}
	mixed, _ := decode[api.BatchResult](e.dialFrom(address), api.PathWrites, api.Batch{Writes: append(newWrites(sampleWrites, "refused"), newWrite("a"))})
	if got := mixed.Results[sampleWrites]; got.Outcome != api.Committed {
		t.Errorf("after a sample that was refused, a genuine write got %+v", got)
	}
	for _, c := range []*caller{earlier, e.dialFrom(address)} {
		batch := api.Batch{Writes: newWrites(100, "a"), Order: &api.Order{Sequence: api.ID{1}, Offset: 5}}
		answer, _ := decode[api.BatchResult](c, api.PathWrites, batch)
		for i, r := range append(answer.Results, c.write(newWrite("a"))) {
			if r.Outcome != api.Committed || r.Position != answer.Results[0].Position+uint64(i) {
				t.Fatalf("genuine write %d got %+v", i, r)
			}
		}
		if rest := v.seen()[len(v.seen())-2]; rest.Order.Offset != 5+sampleWrites {
			t.Errorf("the rest of the sampled request had the order %+v", rest.Order)
		}
	}
}

func TestReadsPassThroughWithTheirTokens(t *testing.T) {
	t.Parallel()
	v := startValidator(t)
	v.Commit(servicetest.Writes(500, 100))
	e := startEdge(t, v)
	c, token := e.dial(), []string{"authorization", "Bearer " + servicetest.ReadToken}
	if page, epoch := decode[api.Page](c, api.PathRecords+"?limit=400", nil, token...); len(page.Records) != 400 || epoch != theEpoch {
		t.Errorf("the page has %d records of epoch %q", len(page.Records), epoch)
	}
	if failure, _ := decode[api.Error](c, api.PathRecords, nil); failure.Reason != api.Unauthorized {
		t.Errorf("no token got %+v", failure)
	}
	if record, _ := decode[api.Record](c, api.PathOwnLookup, api.OwnLookup{Gateway: "shop-17", ID: v.Records()[6].ID}); record.Position != 7 {
		t.Errorf("a lookup got %+v", record)
	}
	for _, path := range []string{api.PathMembers, "/debug/pprof/heap", "/v1/../members"} {
		if got := c.status(path); got != http.StatusNotFound {
			t.Errorf("%s got %d", path, got)
		}
	}

	weir, authorized := e.grpc(), metadata.AppendToOutgoingContext(t.Context(), token...)
	var trailer metadata.MD
	_, err := weir.Read(t.Context(), &weirpb.ReadRequest{}, grpc.Trailer(&trailer))
	if api.ReasonOf(weirpb.APIError(err)) != api.Unauthorized || !slices.Equal(trailer.Get(api.HeaderEpoch), []string{theEpoch}) {
		t.Errorf("no token got %v, and %v", err, trailer)
	}
	pages, err := weir.Tail(authorized, &weirpb.TailRequest{From: 501, Epoch: servicetest.Epoch})
	check(t, err)
	tail := c.begin(api.PathTail+"?from=501&epoch="+theEpoch, nil, token...)
	defer tail.Body.Close()
	defer e.stop() // which must end both tails
	for range testLimits.Readers {
		e.dial().begin(api.PathTail, nil, token...) //nolint:bodyclose // its connection is closed
	}
	if page, info := e.dial().status(api.PathRecords), e.dial().status(api.PathInfo); page != http.StatusTooManyRequests || info != http.StatusOK {
		t.Errorf("beside the most tails, a page got %d and a writer's first question %d", page, info)
	}
	save := api.Save{Consumer: "books", Epoch: servicetest.Epoch, Fence: 1}
	if failure, _ := decode[api.Error](e.dial(), api.PathSave, save, token...); failure.Reason != api.Fenced {
		t.Errorf("beside the most tails, a consumer's save got %+v", failure)
	}
	v.Append(newWrite("late"))
	for lines, line := bufio.NewReader(tail.Body), ""; !strings.Contains(line, `"position":501`); check(t, err) {
		line, err = lines.ReadString('\n')
	}
	for page := new(weirpb.Page); len(page.GetRecords()) == 0; check(t, err) {
		page, err = pages.Recv()
	}
}
