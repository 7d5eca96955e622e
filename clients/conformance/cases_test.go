//go:build extras

package conformance

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

const (
	// fullRequest is the most writes that a client puts in one request.
	fullRequest = 64
	// burst is how many writes of a batch it sends at once, before any is answered.
	burst = 256
)

// narrow has so small a bound that one full request passes a validator's part of it.
var narrow = cluster.Options{Bound: api.Bound{MaxBacklog: 90}}

var cases = []struct {
	name    string
	cluster cluster.Options
	run     func(*fixture)
}{
	{name: "writes come back whole and signed", run: roundTrip},
	{name: "reads by range and by ID", run: reads},
	{name: "duplicates and conflicts", run: duplicates},
	{name: "a transfer is named by its reference and its time", cluster: single, run: derivedIDs},
	{name: "of a payload and its void, the first wins", cluster: single, run: func(f *fixture) { voids(f, request{}) }},
	{name: "a void stops the copy that a proxy has held back", cluster: single, run: voidStopsAHiddenCopy},
	{name: "a void waits for an upgrade, and holds up no other write", cluster: single, run: voidWaitsForAnUpgrade},
	{name: "a gateway bundles while it is allowed to", cluster: single, run: bundlesByItself},
	{name: "repeats among bundled writes are paid once and upset no order", run: repeatsAmongNewWrites},
	{name: "writes go singly where a bundle is invalid", cluster: single, run: bundlesAtAnEdgeThatKnowsNone},
	{name: "an entry's legs commit all or nothing", run: overHTTP(allOrNothing)},
	{name: "legs stay together through a pace, lost answers and busy lookups", cluster: single, run: legsOutlastSetbacks},
	{name: "a signed order outlasts repeats", run: overHTTP(signedOrderAmongRepeats)},
	{name: "a signed order is not given up for want of bundles", cluster: single, run: signedOrderIsNeverGivenUp},
	{name: "a proxy cannot change a signed order", cluster: single, run: signedOrderThroughAProxyThatChangesIt},
	{name: "entries with legs keep their order among others", run: legsInOrder},
	{name: "a reader checks a bundled record", cluster: single, run: readersCheckBundles},
	{name: "overdue payments expire, and late repeats get their answers", run: overHTTP(overduePaymentsExpire)},
	{name: "a payment expires while its gateway may send nothing", cluster: single, run: expiryNeedsNoShare},
	{name: "invalid writes fail alone", run: invalidWrites},
	{name: "a rotated key", run: rotatedKey},
	{name: "a version below the key in its file counts", cluster: single, run: labelBelowTheKey},
	{name: "a refusal pauses the gateway", cluster: narrow, run: refusals},
	{name: "a large outbox is not sent at once", run: ramp},
	{name: "a pace is kept", run: pacing},
	{name: "conflicts end a probe and lift a pace", cluster: single, run: conflictsAfterAPace},
	{name: "a large write's pace is not charged for its whole group", cluster: single, run: paceOfALargeWrite},
	{name: "a busy lookup holds back only its write", cluster: single, run: busyLookup},
	{name: "a lost answer is retried under its ID", run: lostAnswer},
	{name: "an earlier unknown is remembered", run: earlierUnknown},
	{name: "writes outlast the leader", cluster: narrow, run: leaderKilled},
	{name: "any endpoint will do", run: failover},
	{name: "full requests spread over the validators", run: spread},
	{name: "a tail from the oldest record skips no later trim", cluster: single, run: tailKeepsItsStart},
	{name: "an open tail holds up no other call", cluster: single, run: tailHoldsUpNothing},
	{name: "a tail resumes", run: tailResumes},
	{name: "a tail leaves a validator that is cut off", cluster: cluster.Options{Lab: true}, run: tailCutOff},
	{name: "a new epoch stops a gateway", cluster: single, run: newEpoch},
	{name: "a commit in another epoch is not believed", cluster: single, run: commitInAnotherEpoch},
	{name: "a write sent again after a recovery is really sent", cluster: single, run: resendAfterRecovery},
	{name: "a reader that resumes after a recovery is stopped", cluster: single, run: readerAfterRecovery},
	{name: "a writer with no epoch hears of any recovery", cluster: single, run: writerWithNoEpoch},
	{name: "a running write keeps its epoch", cluster: single, run: runningWriteKeepsItsEpoch},
	{name: "a running tail keeps its epoch", cluster: single, run: runningTailKeepsItsEpoch},
	{name: "an ordered call keeps the epoch of the one before", cluster: single, run: orderKeepsItsEpoch},
	{name: "a cursor is refused under a filter whose records it has passed", cluster: single, run: cursorsOfFilters},
	{name: "every record has a cursor, which is of one log", cluster: single, run: cursors},
	{name: "no other call lets a reader past reused positions", cluster: single, run: noOtherCallSpeaksForAReader},
	{name: "a reader hears of a restore that was given up", cluster: single, run: abandonedRestore},
	{name: "a writer follows a restore that is given up", cluster: trusting, run: overHTTP(writerAfterAnAbandonedRestore)},
	{name: "a writer goes back to no epoch while its own may return", cluster: single, run: writerWaitsForItsEpoch},
	{name: "a position is sent with its epoch", cluster: single, run: positionsNameTheirEpoch},
	{name: "a tail's pages tell where the log ends", cluster: single, run: overHTTP(pagesTellTheEnd)},
	{name: "an undated record is not left out unasked", cluster: single, run: overHTTP(undatedRecords)},
	{name: "a stray validator's epoch moves no writer", cluster: single, run: strayEpochs},
	{name: "a writer that accepts an ended epoch is told of the next", cluster: single, run: writerAcceptsAnEpochThatHasEnded},
	{name: "many tasks share a client through recoveries", cluster: single, run: crowdThroughRecoveries},
	{name: "short calls leave a silent endpoint", cluster: single, run: shortCallsFailOver},
	{name: "a tail waits for a record that keeps arriving", cluster: single, run: tailOnAThinLine},
	{name: "an ID from the caller may have been sent", cluster: single, run: suppliedID},
	{name: "an address passes to a stranger", cluster: single, run: addressPasses},
	{name: "order outlasts overtaking and loss", run: orderThroughOvertaking},
	{name: "order outlasts refusals and the leader", cluster: narrow, run: orderThroughRefusalsAndALeaderChange},
	{name: "order wastes no turn at a slow pace", cluster: single, run: orderAtASlowPace},
	{name: "order ends at an invalid write", cluster: single, run: orderEndsAtAnInvalidWrite},
	{name: "a proxy's word settles nothing", cluster: single, run: proxysWordSettlesNothing},
	{name: "a recovery shows behind a proxy that drops headers", cluster: single, run: recoveryBehindAProxyThatDropsHeaders},
	{name: "requests shrink to a proxy's limit", cluster: single, run: proxyWithASizeLimit},
	{name: "order commits nothing after an unseen recovery", cluster: single, run: orderAfterARecovery},
	{name: "a gateway looks up its own writes", run: ownLookups},
	{name: "it talks only to whom it expects", run: strangers},
}

func roundTrip(f *fixture) {
	entries := append(transfers(1200),
		entry{Payload: []byte{}},
		entry{Payload: []byte("\x00\xff\"\n<é>")},
		entry{Payload: bytes.Repeat([]byte{0xfb}, api.MaxPayloadBytes)})
	entries = f.open(request{}).write(entries...)

	for i, e := range entries {
		if e.ID.Version() != 7 || e.ID.Variant() != uuid.RFC4122 || i > 0 && bytes.Compare(entries[i-1].ID[:], e.ID[:]) >= 0 {
			f.Fatalf("ID %d, %s, is not the next of a rising run of UUIDv7s", i, e.ID)
		}
	}
	public := [api.KeyBytes]byte(f.key.PublicKey())
	for _, r := range f.wantLog(entries) {
		if !api.Verify(api.Ed25519, &public, api.AppendSigned(nil, f.cluster.LogID(), r.Gateway, r.ID, r.Payload), r.Signature) {
			f.Fatalf("the signature read at position %d does not verify", r.Position)
		}
	}
}

func reads(f *fixture) {
	s := f.open(request{})
	if page := s.want(none, request{Op: opRead}); len(page.Records) != 0 || page.Last != 0 {
		f.Fatalf("an empty log reads as %+v", page)
	}
	entries := s.write(transfers(10)...)

	page := s.want(none, request{Op: opRead, From: 4, Limit: 3, MinPosition: 10})
	if len(page.Records) != 3 || page.Records[0].Position != 4 || page.Next != 7 || page.Last != 10 {
		f.Fatalf("three records from position 4 read as %+v", page)
	}
	e := entries[6]
	if r := s.want(none, request{Op: opLookup, ID: e.ID}).Records[0]; r.Position != e.Result.Position || !bytes.Equal(r.Payload, e.Payload) {
		f.Fatalf("looked up %+v, want %+v", r, e)
	}
	s.want(failure(api.NotFound), request{Op: opLookup, ID: uuid.New()})
	mistyped := f.open(request{KeyFile: f.save(client.Key{Gateway: "shop-71", Secret: f.key.Secret})})
	mistyped.want(failure(api.UnknownGateway), request{Op: opLookup, ID: e.ID})
}

func duplicates(f *fixture) {
	first := f.open(request{}).write(transfers(1)...)
	original := first[0]

	s := f.open(request{})
	if again := s.write(original)[0]; !again.Result.Duplicate || again.Result.Position != original.Result.Position {
		f.Fatalf("the retry got %+v after %+v", again.Result, original.Result)
	}
	clash := s.want(uncommitted, request{Op: opWrite, Entries: []entry{{ID: original.ID, Payload: []byte("other")}}}).Entries[0]
	f.wantResult(clash, api.Invalid, api.Conflict)
	if original.Result.Duplicate || clash.Result.Position != original.Result.Position {
		f.Fatalf("the conflict got %+v after %+v", clash.Result, original.Result)
	}
	f.wantLog(first)
}

func invalidWrites(f *fixture) {
	entries := append(transfers(2), entry{Payload: make([]byte, api.MaxPayloadBytes+1)})
	entries = f.open(request{}).want(uncommitted, request{Op: opWrite, Entries: entries}).Entries
	f.wantResult(entries[2], api.Invalid, api.TooLarge)

	for reason, key := range map[api.Reason]client.Key{
		api.BadSignature:   {Gateway: gatewayName, Secret: client.GenerateKey().Secret},
		api.UnknownGateway: {Gateway: "nobody", Secret: f.key.Secret},
		api.UnknownKey:     {Gateway: gatewayName, Secret: f.key.Secret, Version: 9},
	} {
		answer := f.open(request{KeyFile: f.save(key)}).want(uncommitted, request{Op: opWrite, Entries: transfers(1)})
		f.wantResult(answer.Entries[0], api.Invalid, reason)
	}
	f.wantLog(entries[:2])
}

func rotatedKey(f *fixture) {
	key := client.GenerateKey()
	result := f.command(api.Command{RotateGateway: &api.RotateGateway{Name: gatewayName, PublicKey: key.PublicKey()}})
	key.Gateway, key.Version = gatewayName, result.KeyVersion

	answer := f.open(request{}).want(uncommitted, request{Op: opWrite, Entries: transfers(1)})
	f.wantResult(answer.Entries[0], api.Invalid, api.RetiredKey)
	if records := f.wantLog(f.open(request{KeyFile: f.save(key)}).write(transfers(1)...)); records[0].KeyVersion != 2 {
		f.Fatalf("the record names key %d, want 2", records[0].KeyVersion)
	}
}

func refusals(f *fixture) {
	tap := f.tap(0, edits{})
	f.wantLog(f.open(tap.only()).write(transfers(fullRequest)...))

	seen := tap.seen()
	var hintMS int64
	for _, result := range seen[0].results {
		hintMS = max(hintMS, result.RetryAfterMS)
	}
	if len(seen[0].results) != fullRequest || hintMS == 0 {
		f.Fatalf("the first request held %d writes and got a hint of %d ms", len(seen[0].results), hintMS)
	}
	for _, later := range seen[1:] {
		if waited := later.arrived.Sub(seen[0].answered); waited.Milliseconds() < hintMS {
			f.Fatalf("it came back after %v, having been told %d ms", waited, hintMS)
		}
	}
	if !slices.ContainsFunc(seen, func(e exchange) bool { return len(e.results) == 1 }) {
		f.Fatal("it did not come back with a single write")
	}
}

func ramp(f *fixture) {
	var holdAnswers sync.Once
	tap := f.tap(0, edits{response: func(response *http.Response) error {
		if response.Request.URL.Path == api.PathWrites {
			holdAnswers.Do(func() { time.Sleep(500 * time.Millisecond) })
		}
		return nil
	}})
	f.wantLog(f.open(tap.only()).write(transfers(8 * burst)...))

	seen, early := tap.seen(), 0
	for _, e := range seen {
		if e.arrived.Before(seen[0].answered) {
			early += len(e.results)
		}
	}
	// While nothing is answered, one more write may follow each second.
	if early > burst+int(seen[0].answered.Sub(seen[0].arrived)/time.Second)+1 {
		f.Fatalf("it sent %d writes before the first answer, want about %d", early, burst)
	}
}

// The tap sets the hints here, because the cluster's own vary from run to run.
func pacing(f *fixture) {
	const writes, pace, hint = 30, 50, 100 * time.Millisecond
	tap := f.tap(0, edits{results: func(n int, results []api.Result) error {
		for i := range results {
			if n == 0 {
				results[i] = api.Result{Outcome: api.Unknown, Reason: api.TimedOut, RetryAfterMS: hint.Milliseconds()}
			}
			results[i].Pace = pace
		}
		return nil
	}})
	f.wantLog(f.open(tap.only()).write(transfers(writes)...))

	seen := tap.seen()
	last := slices.MaxFunc(seen, func(a, b exchange) int { return a.arrived.Compare(b.arrived) })
	// No gap is under half of the mean.
	if took, least := last.arrived.Sub(seen[0].answered), hint+(writes-1)*time.Second/pace/2; took < least {
		f.Fatalf("%d writes at %d a second took %v, want at least %v", writes, pace, took, least)
	}
	if slices.ContainsFunc(seen[1:], func(e exchange) bool { return len(e.results) != 1 }) {
		f.Fatal("it sent writes in groups at a slow pace")
	}
}

func busyLookup(f *fixture) {
	const hint = 100 * time.Millisecond
	// The first write is refused for longer than the test lasts, and the third twice.
	tap := f.tap(0, edits{results: func(n int, results []api.Result) error {
		if wait := map[int]time.Duration{0: patience, 2: hint, 3: hint}[n]; wait > 0 {
			results[0] = api.Result{Outcome: api.Refused, Reason: api.LookupsBusy, RetryAfterMS: wait.Milliseconds()}
		}
		return nil
	}})
	s := f.open(tap.only())
	held := s.want(uncommitted, request{Op: opTryWrite, Entries: transfers(1)}).Entries[0]
	f.wantResult(held, api.Refused, api.LookupsBusy)
	s.want(none, request{Op: opTryWrite, Entries: transfers(1)})

	s.write(transfers(1)...)
	seen := tap.seen()
	for i, least := range map[int]time.Duration{3: hint, 4: 2 * hint} {
		if waited := seen[i].arrived.Sub(seen[i-1].answered); waited < least {
			f.Fatalf("request %d came after %v, want at least %v", i, waited, least)
		}
	}
}

func loseFirstAnswer(n int, _ []api.Result) error {
	if n == 0 {
		return errors.New("lost")
	}
	return nil
}

func lostAnswer(f *fixture) {
	entries := f.open(f.tap(0, edits{results: loseFirstAnswer}).only()).write(transfers(5)...)
	if slices.ContainsFunc(entries, func(e entry) bool { return !e.Result.Duplicate }) {
		f.Fatalf("not every retry was a duplicate: %+v", entries)
	}
	f.wantLog(entries)
}

func earlierUnknown(f *fixture) {
	tap := f.tap(0, edits{results: func(n int, results []api.Result) error {
		for i := range results {
			results[i] = api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: patience.Milliseconds()}
		}
		return loseFirstAnswer(n, results)
	}})
	s := f.open(tap.only())
	const untilTheSecondAnswer = 3 * time.Second
	doubted := s.want(uncommitted, request{Op: opWrite, Entries: transfers(1), DeadlineMS: untilTheSecondAnswer.Milliseconds()}).Entries[0]
	f.wantResult(doubted, api.Unknown, api.OverShare)

	sent := len(tap.seen())
	held := s.want(uncommitted, request{Op: opTryWrite, Entries: append(transfers(1), doubted)}).Entries
	f.wantResult(held[0], api.Refused, client.Paused)
	f.wantResult(held[1], api.Unknown, client.Paused)
	if held[0].InDoubt || held[0].Result.RetryAfterMS == 0 || len(tap.seen()) != sent {
		f.Fatalf("during a pause a write ended as %+v, after %d more requests", held[0], len(tap.seen())-sent)
	}
	f.wantLog(f.open(request{}).write(doubted))
}

func leaderKilled(f *fixture) {
	const writes = 2000
	leader := f.leader()
	finish := f.open(request{}).start(request{Op: opWrite, Entries: transfers(writes)})
	var status api.Status
	f.await("some writes have committed", func() bool {
		status, _ = f.cluster.Status(f.Context(), leader)
		return status.LastPosition > 0
	})
	must(f.T, f.cluster.Kill(leader))
	if status.LastPosition == writes {
		f.Fatal("the writes were over before the leader died")
	}
	f.wantLog(finish(none).Entries)
}

// Whichever validator the client is using, it is killed in one of the rounds.
func failover(f *fixture) {
	s := f.open(request{})
	entries := s.write(transfers(1)...)
	for i := range f.cluster.Size() {
		must(f.T, f.cluster.Kill(i))
		entries = append(entries, s.write(transfers(1)...)...)
		f.wantRecords(s.want(none, request{Op: opRead}).Records, entries)
		must(f.T, f.cluster.Restart(i))
		must(f.T, f.cluster.WaitReady(f.Context()))
	}
	must(f.T, f.cluster.Kill(0, 1, 2))
	f.open(request{}).want(unreachable, request{Op: opRead})
	unsent := f.open(request{}).want(uncommitted, request{Op: opTryWrite, Entries: transfers(1)})
	f.wantResult(unsent.Entries[0], api.Refused, client.Unreachable)
}

// A client rightly spares a validator whose probes were 4 ms slower, as any may be on a crowded machine. So several get a try.
// One must do it in each of three rounds, which a client that picks at random almost never would.
func spread(f *fixture) {
	accepted := make([]uint64, f.cluster.Size())
	for range 10 {
		s, used := f.open(request{}), 0
		const rounds = 3
		for range rounds {
			for range accepted {
				s.write(transfers(fullRequest)...)
			}
			for i, before := range accepted {
				status, err := f.cluster.Status(f.Context(), i)
				must(f.T, err)
				if accepted[i] = status.Ingress.Accepted; accepted[i] > before {
					used++
				}
			}
		}
		if used == rounds*len(accepted) {
			return
		}
	}
	f.Fatalf("no client wrote to every validator in each round, and they took %v", accepted)
}

func tailResumes(f *fixture) {
	const each = 50
	writer := f.open(request{})
	entries := writer.write(transfers(each)...)
	finish := f.open(request{}).start(request{Op: opTail, Limit: each * (1 + f.cluster.Size())})
	for i := range f.cluster.Size() {
		must(f.T, f.cluster.Kill(i))
		must(f.T, f.cluster.Restart(i))
		must(f.T, f.cluster.WaitReady(f.Context()))
		entries = append(entries, writer.write(transfers(each)...)...)
	}
	f.wantRecords(finish(none).Records, entries)

	if r := writer.want(none, request{Op: opTail, From: 77, Limit: 1}).Records[0]; r.Position != 77 {
		f.Fatalf("a tail from position 77 began at %d", r.Position)
	}
}

func tailCutOff(f *fixture) {
	cutOff := (f.leader() + 1) % f.cluster.Size()
	rest := (cutOff + 1) % f.cluster.Size()
	// The second tap stays shut until the tail has settled on the first.
	first := f.tap(cutOff, edits{})
	second := f.tap(rest, edits{response: func(*http.Response) error {
		if !first.tailing() {
			return errors.New("shut")
		}
		return nil
	}})
	reader := f.open(request{Endpoints: []string{first.url, second.url}, CAFile: first.caFile, TimeoutMS: 2000})
	finish := reader.start(request{Op: opTail, From: 1, Limit: 3})
	f.await("the tail has begun", first.tailing)

	must(f.T, f.cluster.Isolate(f.Context(), []int{cutOff}, false))
	entries := f.open(request{Endpoints: []string{f.cluster.URL(rest)}}).write(transfers(3)...)
	f.wantRecords(finish(none).Records, entries)
}

func newEpoch(f *fixture) {
	var sent atomic.Int64
	tap := f.tap(0, edits{request: func(r *http.Request) {
		if r.URL.Path == api.PathWrites {
			sent.Add(1)
		}
	}})
	writer, looker := f.open(tap.only()), f.open(tap.only())
	entries := writer.write(transfers(1)...)
	looker.want(none, request{Op: opLookupOwn, ID: entries[0].ID})
	f.saveLog()()

	// Each client first hears of the recovery by its own kind of call, and then remembers it.
	looker.want(epochChanged, request{Op: opLookupOwn, ID: uuid.New()})
	looker.want(none, request{Op: opLookup, ID: entries[0].ID}) // which assumes nothing
	rise := writer.want(epochChanged, request{Op: opWrite, Entries: transfers(1)})
	before := sent.Load()
	held := writer.want(epochChanged, request{Op: opWrite, Entries: transfers(1)}).Entries[0]
	f.wantResult(held, api.Refused, client.Paused)
	if sent.Load() != before {
		f.Fatal("a write was sent after the client had heard of the recovery")
	}
	f.wantLog(entries)

	writer.want(none, request{Op: opAcceptEpoch, Epoch: rise.Epoch})
	f.wantLog(append(entries, writer.write(held, rise.Entries[0])...))
}

// The tap changes the epoch that an answer states, as if a stray cluster stood behind the same proxy.
func commitInAnotherEpoch(f *fixture) {
	var epoch atomic.Uint64
	epoch.Store(1)
	tap := f.tap(0, edits{response: func(response *http.Response) error {
		response.Header.Set(api.HeaderEpoch, strconv.FormatUint(epoch.Load(), 10))
		return nil
	}})
	writer := f.open(tap.only())
	entries := writer.write(transfers(1)...)

	epoch.Store(2)
	doubted := writer.want(uncommitted, request{Op: opTryWrite, Entries: transfers(1)}).Entries[0]
	f.wantResult(doubted, api.Unknown, client.NoAnswer)
	epoch.Store(1)
	f.wantLog(append(entries, writer.write(doubted)...))
}

func strangers(f *fixture) {
	elsewhere := f.open(request{LogID: uuid.New()})
	elsewhere.want(wrongLog, request{Op: opWrite, Entries: transfers(1)})
	elsewhere.want(wrongLog, request{Op: opTail, Limit: 1})

	f.open(request{Endpoints: []string{f.tap(0, edits{}).url}}).want(unreachable, request{Op: opRead})

	outsider := f.open(request{Token: "not-the-token"})
	for _, op := range []op{opRead, opLookup, opTail} {
		outsider.want(failure(api.Unauthorized), request{Op: op, ID: uuid.New(), Limit: 1})
	}
	f.wantLog(outsider.write(transfers(1)...))
}
