package load

import (
	"bytes"
	"compress/flate"
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/compare/internal/plan"
	"github.com/weirlog/weir/internal/lab/check"
)

type storedRecord struct {
	id    ID
	body  [BodyBytes]byte
	place uint64
}

// fakeTarget is an honest log, until a test spoils what it stored.
type fakeTarget struct {
	// refuse says which attempts, counted from 1, are turned away.
	refuse func(attempt int) bool
	delay  time.Duration

	mu                       sync.Mutex
	log                      []storedRecord
	refused                  []ID
	attempts, inFlight, peak int
}

func (f *fakeTarget) Write(_ context.Context, writes []Write) (err error) {
	f.mu.Lock()
	f.inFlight++
	f.peak = max(f.peak, f.inFlight)
	f.mu.Unlock()
	time.Sleep(f.delay)

	f.mu.Lock()
	defer f.mu.Unlock()
	f.inFlight--
	for i := range writes {
		w := &writes[i]
		if f.attempts++; f.refuse != nil && f.refuse(f.attempts) {
			w.Outcome, err = Refused, errors.New("full")
			f.refused = append(f.refused, w.ID)
			continue
		}
		w.Outcome, w.Place = Committed, uint64(len(f.log)+1)
		f.log = append(f.log, storedRecord{w.ID, w.ID.Body(), w.Place})
	}
	return err
}

func (f *fakeTarget) ReadBack(_ context.Context, _ ID, visit Visitor) error {
	for _, r := range f.log {
		visit(r.id, r.body[:], r.place)
	}
	return nil
}

func (*fakeTarget) BodyBytes() int { return BodyBytes }
func (*fakeTarget) Close()         {}

// simulate runs a load under a simulated clock.
func simulate(t *testing.T, target *fakeTarget, load plan.Load) (d *Driver, m Measure) {
	synctest.Test(t, func(t *testing.T) {
		d = NewDriver(target)
		var err error
		if m, err = d.Run(t.Context(), load); err != nil {
			t.Fatal(err)
		}
	})
	return d, m
}

func TestTheCheckFindsEveryKindOfFault(t *testing.T) {
	add := func(f *fakeTarget, id ID) { f.log = append(f.log, storedRecord{id, id.Body(), 99}) }
	for name, test := range map[string]struct {
		spoil  func(*fakeTarget)
		stored int64
		want   check.Kind
	}{
		"none":       {func(*fakeTarget) {}, 9, ""},
		"missing":    {func(f *fakeTarget) { f.log = f.log[1:] }, 8, check.LostWrite},
		"misplaced":  {func(f *fakeTarget) { f.log[3].place++ }, 9, check.WrongPosition},
		"altered":    {func(f *fakeTarget) { f.log[3].body[BodyBytes-1] ^= 1 }, 9, check.ChangedBytes},
		"repeated":   {func(f *fakeTarget) { add(f, f.log[0].id) }, 10, check.Duplicate},
		"refused":    {func(f *fakeTarget) { add(f, f.refused[0]) }, 10, check.CommittedRefusal},
		"never sent": {func(f *fakeTarget) { add(f, f.log[0].id.WithNumber(10)) }, 10, check.NeverSent},
	} {
		t.Run(name, func(t *testing.T) {
			target := &fakeTarget{refuse: func(attempt int) bool { return attempt == 5 }}
			d, _ := simulate(t, target, plan.Load{Batch: 1, Rate: 10, For: time.Second})
			test.spoil(target)
			got, err := d.answers.check(t.Context(), target)
			kind, _, _ := strings.Cut(strings.Join(got.Violations, ""), ":")
			if err != nil || got.Stored != test.stored || got.Late != 0 || len(got.Violations) > 1 || check.Kind(kind) != test.want {
				t.Errorf("got %+v, %v; want %+v", got, err, test.want)
			}
		})
	}
}

func TestAClosedLoopKeepsItsWindowAndSkipsTheWarmUp(t *testing.T) {
	target := &fakeTarget{delay: 10 * time.Millisecond}
	_, m := simulate(t, target, plan.Load{Batch: 5, Window: 4, Warm: time.Second, For: time.Second})
	if m.Goodput() != 2000 || m.P99 != target.delay || target.peak != 4 {
		t.Errorf("got %+v with %d in flight", m, target.peak)
	}
}

func TestAClosedLoopCountsARefusalInTheWait(t *testing.T) {
	target := &fakeTarget{delay: 10 * time.Millisecond, refuse: func(attempt int) bool { return attempt%2 == 1 }}
	_, m := simulate(t, target, plan.Load{Batch: 1, Window: 1, For: time.Second})
	if m.P50 != 2*target.delay+retryPause || m.Refused == 0 || target.log[0].id != target.refused[0] {
		t.Errorf("got %+v", m)
	}
}

func TestAnOpenLoopDropsWhatItsWindowCannotHold(t *testing.T) {
	target := &fakeTarget{delay: 95 * time.Millisecond}
	_, m := simulate(t, target, plan.Load{Batch: 1, Rate: 100, Window: 2, Warm: time.Second, For: time.Second})
	if m.Committed != 20 || m.Dropped != 80 || target.peak != 2 {
		t.Errorf("got %+v with %d in flight", m, target.peak)
	}
}

func TestAnOpenLoopGivesNoCreditForALateAnswer(t *testing.T) {
	target := &fakeTarget{delay: openTimeout + time.Millisecond}
	_, m := simulate(t, target, plan.Load{Batch: 1, Rate: 100, Warm: 2 * time.Second, For: time.Second})
	if m.Committed != 0 || m.Unknown != 100 {
		t.Errorf("got %+v", m)
	}
}

func TestBodiesDoNotCompress(t *testing.T) {
	const records = 1000
	var packed bytes.Buffer
	w, err := flate.NewWriter(&packed, flate.BestCompression)
	if err != nil {
		t.Fatal(err)
	}
	for n := range uint64(records) {
		body := ID{1}.WithNumber(n).Body()
		if _, err := w.Write(body[:]); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil || packed.Len() < records*BodyBytes {
		t.Errorf("%d bytes became %d (%v)", records*BodyBytes, packed.Len(), err)
	}
}
