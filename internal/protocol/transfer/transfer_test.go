package transfer

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/ids"
)

// rig is a Fetcher whose owner always wants one more piece from a, b or c.
type rig struct {
	*Fetcher
	t       *testing.T
	now     time.Time
	asked   []string
	request uint64
	jobs    []func()
	// storeErr is what storing a piece gives.
	storeErr error
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, now: time.Unix(1e9, 0)}
	r.Fetcher = &Fetcher{
		Now: func() time.Time { return r.now }, Random: rand.New(rand.NewPCG(1, 2)),
		Send: func(peer string, _ wire.Lane, m *wire.Message) {
			r.asked, r.request = append(r.asked, peer), m.Fetch.Request
		},
		Go: func(_ host.Worker, work, done func()) { r.jobs = append(r.jobs, work, done) },
	}
	return r
}

// after lets time pass, gives the owner a turn, and checks whom it then asks.
func (r *rig) after(span time.Duration, want ...string) {
	r.t.Helper()
	r.now, r.asked = r.now.Add(span), nil
	if r.Expire(r.now, 0); r.TakeTurn(r.now) {
		r.Ask(r.now, Want{Request: &wire.Fetch{}, Sources: []string{"a", "b", "c"}, Take: func(*wire.Fetched) {
			r.Store(func() error { return r.storeErr }, r.Done)
		}})
	}
	if !slices.Equal(r.asked, want) {
		r.t.Fatalf("it asked %q, want %q", r.asked, want)
	}
}

func (r *rig) answer(peer, failure string) {
	r.OnFetched(peer, &wire.Fetched{Request: r.request, Error: failure})
}

func (r *rig) finishStoring() {
	for _, job := range r.jobs {
		job()
	}
	r.jobs = nil
}

func TestTheNextPieceIsAskedForOnceTheLastIsStored(t *testing.T) {
	r := newRig(t)
	r.after(0, "a")
	r.after(time.Second)
	r.answer("a", "")
	r.after(time.Minute)
	r.finishStoring()
	r.after(0, "a")
}

func TestEveryKindOfFailureMovesOnToAnotherPeer(t *testing.T) {
	r := newRig(t)
	r.after(0, "a")
	r.answer("a", "it is busy")
	r.after(0)
	r.after(pause, "b")

	r.after(timeout + 1)
	r.after(pause, "c")

	r.storeErr = errors.New("a bad checksum")
	r.answer("c", "")
	r.finishStoring()
	if r.Source() != "c" || !errors.Is(r.Trouble(), r.storeErr) {
		t.Fatalf("the trouble is %v, with %s", r.Trouble(), r.Source())
	}
	r.after(pause, "a")
}

func TestAPieceThatNoPeerGivesInTimeGetsLonger(t *testing.T) {
	r := newRig(t)
	r.after(0, "a")
	for _, next := range []string{"b", "c", "a"} {
		r.after(timeout + 1)
		r.after(pause, next)
	}
	for _, took := range []time.Duration{2 * timeout, 2 * timeout, timeout} {
		r.after(took)
		r.answer("a", "")
		r.finishStoring()
		r.after(0, "a")
	}
	r.after(timeout + 1) // the last came in time
	r.after(pause, "b")
}

func TestOnlyTheAwaitedAnswerCounts(t *testing.T) {
	r := newRig(t)
	r.after(0, "a")
	r.answer("b", "")
	r.OnFetched("a", &wire.Fetched{Request: r.request + 1})
	r.OnLinkDown("b")
	r.after(pause)

	r.OnLinkDown("a")
	r.answer("a", "")
	if len(r.jobs) > 0 {
		t.Fatal("it stored a piece that it did not wait for")
	}
	r.after(pause, "a")
}

func TestAServerRefusesAtOnceWhenItIsBusy(t *testing.T) {
	var ends []func()
	s := Server{Go: func(_ host.Worker, _, done func()) { ends = append(ends, done) }}
	refusal := func(at uint64) (why string) {
		request := &wire.Fetch{Piece: wire.Fetch_ENTRIES, At: at}
		s.Serve(Holdings{Index: new(ids.Index), Through: 5}, request, func(f *wire.Fetched) { why = f.Error })
		return why
	}
	if refusal(6) == "" {
		t.Fatal("it serves an entry that may not be committed")
	}
	for range maxServing {
		if why := refusal(5); why != "" {
			t.Fatal(why)
		}
	}
	if why := refusal(5); why != "it is busy" {
		t.Fatalf("one request too many got %q", why)
	}
	if ends[0](); refusal(5) != "" {
		t.Fatal("it stays busy after a read has ended")
	}
}
