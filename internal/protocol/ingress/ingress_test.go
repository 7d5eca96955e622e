package ingress

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// rig is an ingress with an open session, and a leader played by the test.
type rig struct {
	*Ingress
	signer api.Signer
	now    time.Time
	sent   []*wire.Message
	grant  *wire.Grant
	nextID byte
	logged []api.ID
}

func newRig(t testing.TB, ceiling int64) *rig { return newRigWith(t, api.Synthetic, ceiling) }

func newRigWith(t testing.TB, scheme api.Scheme, ceiling int64) *rig {
	signer := api.NewSigner(scheme, [api.KeyBytes]byte{})
	key := signer.PublicKey()
	snapshot, err := state.Found(state.Founding{Found: api.Found{Signatures: scheme}, Members: []*wire.Member{{Name: "a", Voter: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	page, err := state.DecodePage(0, &wire.GatewayPage{Gateways: []*wire.GatewayPage_Gateway{{Name: "shop", Weight: 1, Keys: key[:], Bundles: true}, {Name: "stall", Weight: 1, Keys: key[:]}}})
	if err != nil {
		t.Fatal(err)
	}
	snapshot.Pages = []*state.Page{page}
	r, s := &rig{signer: signer, now: time.Unix(1e9, 0)}, &state.State{}
	s.Restore(snapshot)
	r.Ingress = New(Options{
		State: s, Random: rand.New(rand.NewPCG(1, 2)), Now: func() time.Time { return r.now }, Wake: func() {},
		Send:    func(_ string, _ wire.Lane, m *wire.Message) { r.sent = append(r.sent, m) },
		Refresh: func() bool { return false },
		AreNew: func(heads []record.Head, isNew []bool) {
			for i := range heads {
				isNew[i] = !slices.Contains(r.logged, heads[i].ID)
			}
		},
	})
	r.advance(0)
	r.grant = &wire.Grant{
		Session: r.sent[0].Open.Session, CreditBytes: 1 << 20, ShareBytes: 1 << 20, WriteBytes: 250,
		Ceiling: &wire.Amount{Writes: ceiling, Bytes: 1 << 20},
	}
	r.give()
	return r
}

func (r *rig) advance(by time.Duration) {
	r.now = r.now.Add(by)
	r.Advance(r.now, Situation{Leader: Leader{Name: "a", Term: 1}, Reason: api.NoLeader, Timeout: time.Hour})
}

func (r *rig) give(receipts ...*wire.Receipt) {
	r.grant.Number, r.grant.Receipts = r.grant.Number+1, receipts
	r.OnGrant(r.now, "a", proto.CloneOf(r.grant))
}

// write returns the result, which stays empty until the write is answered.
func (r *rig) write(change func(*api.Write)) *api.Result {
	r.nextID++
	w := api.Write{Gateway: "shop", ID: api.ID{r.nextID}, Payload: []byte("pay")}
	signature := r.signer.Sign(api.AppendSigned(nil, api.LogID{}, w.Gateway, w.ID, w.Payload))
	if w.Signature = signature[:]; change != nil {
		change(&w)
	}
	results, answer := make([]api.Result, 1), new(api.Result)
	r.Submit([]api.Write{w}, results, func() { *answer = results[0] })
	return answer
}

func want(t *testing.T, got *api.Result, outcome api.Outcome, reason api.Reason) {
	t.Helper()
	if got.Outcome != outcome || got.Reason != reason {
		t.Fatalf("got %+v, want %q, %q", got, outcome, reason)
	}
}

func TestATimeoutFreesNoCredit(t *testing.T) {
	r := newRig(t, 1)
	first := r.write(nil)
	r.advance(0)
	r.advance(WriteTimeout)
	want(t, first, api.Unknown, api.TimedOut)
	want(t, r.write(nil), api.Refused, api.OverCapacity)
	r.give(&wire.Receipt{Count: 1, Position: 1})
	want(t, r.write(nil), "", "")
}

func TestInARushTheWaitForACoreDecidesWhoIsRefused(t *testing.T) {
	const turnaround, everybody, nobody = 100 * time.Millisecond, 1e9, 64
	for _, c := range []struct {
		wait             time.Duration
		fairRate, cutUse float32
		least, most      uint32 // refused, of 200
	}{
		{turnaround / 2, 1e6, nobody, 0, 0}, {turnaround, 1e6, nobody, 200, 200},
		{turnaround, 1e6, everybody, 0, 0}, {3 * turnaround, 1e6, everybody, 130, 170},
		{3 * turnaround, 0, everybody, 0, 0},
	} {
		r := newRig(t, 1000)
		r.CoreWait = func() time.Duration { return c.wait }
		r.grant.TurnaroundMicros, r.grant.FairRate, r.grant.CutUse = turnaround.Microseconds(), float64(c.fairRate), c.cutUse
		r.give()
		r.advance(0)
		var refused uint32
		for range 200 {
			if r.write(nil).Reason == api.OverCapacity {
				refused++
			}
		}
		r.sent = nil
		r.advance(time.Second)
		report := r.sent[0].Forward
		if refused < c.least || refused > c.most || report.RefusedRequests != refused || report.CoreWaitMicros != min(c.wait, 2*turnaround).Microseconds() {
			t.Errorf("%+v: %d were refused, and the leader was told of %d, and of %d µs", c, refused, report.RefusedRequests, report.CoreWaitMicros)
		}
	}
}

func TestOutsideARushOnlyAWaitThatLastsRefusesAnything(t *testing.T) {
	r := newRig(t, 1000)
	r.CoreWait = func() time.Duration { return time.Second }
	for step := range 6 {
		r.advance(60 * time.Millisecond)
		refused := 0
		for range 20 {
			if r.write(nil).Reason == api.OverCapacity {
				refused++
			}
		}
		if (refused > 0) != (step >= 4) {
			t.Errorf("%d ms into the wait, %d were refused", 60*step, refused)
		}
	}
}

// On a very slow disk an ingress's credit is a dozen writes, which heavy gateways fill.
func TestALightGatewayMayGoBeyondTheCredit(t *testing.T) {
	for cutUse, wantReason := range map[float32]api.Reason{5_000: "", 500: api.OverCapacity} {
		r := newRig(t, 100)
		for range 8 {
			want(t, r.write(nil), "", "")
		}
		r.advance(0)
		r.grant.CreditBytes, r.grant.ShareBytes, r.grant.FairRate = 500, 500, 2_000
		r.grant.WriteBytes, r.grant.TurnaroundMicros, r.grant.BeyondBytes, r.grant.CutUse = 400, 100_000, 12_000, cutUse
		r.give()
		if got := r.write(nil); got.Reason != wantReason {
			t.Errorf("with the cut at %v bytes, the write got %+v, want the reason %q", cutUse, got, wantReason)
		}
	}
}

func TestADeadSessionLeavesOnlyForwardedWritesInDoubt(t *testing.T) {
	r := newRig(t, 10)
	forwarded := r.write(nil)
	r.advance(0)
	unsent := r.write(nil)
	r.grant.Number++ // a grant is lost
	r.give()
	want(t, forwarded, api.Unknown, api.LeaderLost)
	want(t, unsent, api.Refused, api.NoLeader)
	if status := r.Status(); status.Backlog != 0 || status.Unresolved != 1 {
		t.Fatalf("got %+v", status)
	}
}

func TestOnlyARemovalEndsWhatIsUnresolvedWithoutALeader(t *testing.T) {
	r := newRig(t, 10)
	r.write(nil)
	r.advance(0)
	if r.Advance(r.now, Situation{}); r.Status().Unresolved != 1 {
		t.Errorf("with no leader, got %+v", r.Status())
	}
	if r.Advance(r.now, Situation{Removed: true}); r.Status().Unresolved != 0 {
		t.Errorf("once removed, got %+v", r.Status())
	}
}

func TestWhatAnEarlierSessionLeftCountsAgainstTheCeiling(t *testing.T) {
	r := newRig(t, 5)
	r.grant.Carried = &wire.Amount{Writes: 5}
	r.give()
	want(t, r.write(nil), api.Refused, api.OverCapacity)
}

func TestAForgeryTakesNoCreditAndARefusalChecksNoSignature(t *testing.T) {
	r := newRig(t, 1)
	forge := func(w *api.Write) { w.Signature[0]++ }
	want(t, r.write(forge), api.Invalid, api.BadSignature)
	want(t, r.write(nil), "", "")
	want(t, r.write(forge), api.Refused, api.OverCapacity)
}

func TestAForgedRequestReportsNoStarvation(t *testing.T) {
	r := newRig(t, 1)
	forged := api.Write{Gateway: "shop", ID: api.ID{1}, Signature: make([]byte, api.SignatureBytes)}
	results := make([]api.Result, 2)
	r.Submit([]api.Write{forged, forged}, results, func() {})
	want(t, &results[0], api.Invalid, api.BadSignature)
	want(t, &results[1], api.Refused, api.OverCapacity)
	r.advance(idleReport)
	if report := r.sent[len(r.sent)-1].Forward; report.WantedBytes != 0 || report.StarvedBytes != 0 {
		t.Fatalf("the leader was told %v", report)
	}
}

func TestAGatewayIsUnknownOnlyOnCurrentKnowledge(t *testing.T) {
	r := newRig(t, 1)
	stranger := func(w *api.Write) { w.Gateway = "stranger" }
	want(t, r.write(stranger), api.Refused, api.CatchingUp)
	r.Refresh = func() bool { return true }
	want(t, r.write(stranger), api.Invalid, api.UnknownGateway)
}

// FuzzGrant holds that no grant can panic the ingress, or leave its count wrong.
func FuzzGrant(f *testing.F) {
	seed, err := proto.Marshal(&wire.Grant{Receipts: []*wire.Receipt{{First: 1, Count: 2, Position: 9}}, FairRate: 1000})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		r, grant := newRig(t, 10), &wire.Grant{}
		if proto.Unmarshal(data, grant) != nil {
			return
		}
		answers := []*api.Result{r.write(nil), r.write(nil), r.write(nil)}
		r.advance(0)
		grant.Session, grant.Number, grant.Carried = r.grant.Session, 2, nil
		r.OnGrant(r.now, "a", grant)
		var unanswered int64
		for _, answer := range answers {
			if answer.Outcome == "" {
				unanswered++
			}
		}
		if status := r.Status(); status.Backlog != unanswered {
			t.Fatalf("%d writes are unanswered, and the backlog is %d", unanswered, status.Backlog)
		}
	})
}

// Late retries come back many times. As demand, they would keep new writes to a pace that leaves the disks idle.
func TestAWriteThatNeedsNoDiskIsNoDemand(t *testing.T) {
	for verdict, wantWrites := range map[wire.Receipt_Verdict]int64{
		wire.Receipt_COMMITTED: 3, wire.Receipt_NO_ROOM: 3, wire.Receipt_LOOKUPS_BUSY: 2,
		wire.Receipt_DUPLICATE: 2, wire.Receipt_CONFLICT: 2, wire.Receipt_TOO_OLD: 2, wire.Receipt_RETIRED_KEY: 2,
	} {
		r := newRig(t, 100)
		for i := range uint64(3) {
			r.write(nil)
			r.advance(time.Second)
			if i == 0 {
				r.give(&wire.Receipt{Count: 1, Verdict: verdict, Position: 1})
				r.advance(time.Second) // a report with nothing to take it from
			}
		}
		var wanted, sent int64
		for _, m := range r.sent {
			wanted, sent = wanted+m.Forward.GetWantedBytes(), sent+int64(len(m.Forward.GetRecords()))
		}
		if sent == 0 || wanted != wantWrites*sent/3 {
			t.Errorf("after %v: %d bytes of demand for three writes of %d in all, want that of %d", verdict, wanted, sent, wantWrites)
		}
	}
}

func TestDuplicatesAreDemandWhileTheCoresAreBusy(t *testing.T) {
	r := newRig(t, 100)
	r.CoreWait = func() time.Duration { return 100 * time.Millisecond }
	r.advance(0)
	r.advance(time.Second) // a queue that stands, and not a pause
	wantDemandOfThreeDuplicates(t, r, 3)
}

func TestDuplicatesAreNoDemandAfterABriefWaitForTheCores(t *testing.T) {
	r := newRig(t, 100)
	r.CoreWait = func() time.Duration { return 100 * time.Millisecond }
	r.advance(0)
	r.advance(100 * time.Millisecond)
	r.CoreWait = nil
	wantDemandOfThreeDuplicates(t, r, 1) // the last has yet to be withdrawn
}

func TestDuplicatesAreDemandWhileTheCeilingIsFilling(t *testing.T) {
	wantDemandOfThreeDuplicates(t, newRig(t, 2), 3)
}

func wantDemandOfThreeDuplicates(t *testing.T, r *rig, writes int64) {
	t.Helper()
	for i := range uint64(3) {
		r.write(nil)
		r.advance(time.Millisecond)
		r.advance(time.Millisecond)
		r.give(&wire.Receipt{First: i, Count: 1, Verdict: wire.Receipt_DUPLICATE, Position: 1})
	}
	var wanted, sent int64
	for _, m := range r.sent {
		wanted, sent = wanted+m.Forward.GetWantedBytes(), sent+int64(len(m.Forward.GetRecords()))
	}
	if sent == 0 || wanted != writes*sent/3 {
		t.Errorf("%d bytes of demand for %d that were sent", wanted, sent)
	}
}

func TestAVoidHasNoPayload(t *testing.T) {
	want(t, newRig(t, 1000).writeSigned(func(w *api.Write) { w.Void, w.Payload = true, []byte("pay") }), api.Invalid, api.Malformed)
}

// writeSigned is write with a signature that covers the change.
func (r *rig) writeSigned(change func(*api.Write)) *api.Result {
	return r.write(func(w *api.Write) {
		change(w)
		signature := r.signer.Sign(w.AppendSigned(nil, api.LogID(r.State.Cluster().LogId)))
		w.Signature = signature[:]
	})
}

func TestAnOldOutboxIsRefused(t *testing.T) {
	r := newRig(t, 1000)
	send := func(mark string, source uint32, timeUS int64) *api.Result {
		return r.writeSigned(func(w *api.Write) {
			copy(w.ID[11:], mark)
			w.Outbox = api.OutboxReport{Given: true, Source: source, TimeUS: timeUS}
		})
	}
	const old = "\x0b\x0c"
	want(t, send(old, 7, 0), api.Refused, api.UpgradeNeeded)
	want(t, send(old, 7, 1), "", "") // once it is upgraded

	// Another program's ID has the mark by chance.
	want(t, send("no", 9, 0), "", "")
	want(t, send("no", 11, 0), "", "")
	want(t, send(old, 9, 0), "", "")
	want(t, send(old, 7, 0), api.Refused, api.UpgradeNeeded)
}
