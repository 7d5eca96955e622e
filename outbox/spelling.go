package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// A gateway has one spelling, which check-ins tell. The outbox sends only rows that it has screened by that, and states
// it with each write. So validators reject an outbox that has yet to hear of a change. See journal/one-spelling-for-a-gateway.md.

const (
	usualSpelling api.Spelling = 0
	// spelledLead is how far ahead a caller's clock may have dated a payment that came before a declaration.
	spelledLead = 10 * time.Minute
)

var errAwaitsSpelling = errors.New("transfers wait until the gateway's spelling is declared")

// spelling is what a folder knows of its gateway's.
type spelling struct {
	// Declared stays if a restore takes it from the log, which then rejects this outbox until it is declared again.
	Declared api.StatedSpelling `json:"declared,omitempty"`
	// At is when it was declared, in Unix milliseconds.
	At int64 `json:"at,omitempty"`
	// Enforced means that new rows must have it. Until then the folder takes any spelling, and sends nothing.
	Enforced bool `json:"enforced,omitempty"`
	// Screened means that the earlier rows have it too, or will not be sent.
	Screened bool `json:"screened,omitempty"`
}

func (s spelling) fits(reference string) bool {
	return s.Declared.Spelling().Respell(reference) == reference
}

func (s spelling) check(reference string) error {
	if !s.Enforced {
		return nil
	}
	return s.Declared.Spelling().Check(reference)
}

// recheck refuses a name that was checked against an earlier spelling, and would get past the screening.
func (s spelling) recheck(checked spelling, old *row, name Name) error {
	if checked.Screened = s.Screened; checked == s || old.State != none && old.State != Lost || s.check(name.Reference) == nil {
		return nil
	}
	return api.Errorf(Unconfirmed, "the outbox has just learned the gateway's spelling; repeat the request")
}

// predates reports whether a name may have been paid in another spelling, before this one was declared.
func (s spelling) predates(name Name) bool {
	return s.Declared != 0 && s.Declared.Spelling()&api.AnySpelling == 0 &&
		name.Created.Before(time.UnixMilli(s.At).Add(spelledLead)) && hasSpellings(name.Reference)
}

// earlier lists the other spellings in which a row may have been paid. One that is Lost may have sat out any declaration.
func (s spelling) earlier(name Name, state State) (references []string) {
	if state != Lost && !s.predates(name) {
		return nil
	}
	for way := range api.AnySpelling {
		if other := way.Respell(name.Reference); other != name.Reference && !slices.Contains(references, other) {
			references = append(references, other)
		}
	}
	return references
}

// revives reports whether a Lost row may wait again.
func (s spelling) revives(r *row) bool {
	return !record(r.appendHead(nil)).needsSpelling() || s.Screened && s.fits(r.Reference)
}

// needsSpelling is false if a row's ID is not derived, or if it only makes good an answer that its caller has had.
func (r record) needsSpelling() bool {
	return !r.key().inherited() && !r.has(wasPaidBit|wasCancelledBit|wasTooOldBit)
}

// learnSpelling takes a check-in's answer. If none is declared, pending rows may yet show that one should be.
func (s *sender) learnSpelling(declared api.StatedSpelling, at int64) error {
	next := func(held *summary) spelling {
		unsent := held.Waiting+held.Cancelling+held.Lost > 0
		if declared != 0 && (declared != held.Spelling.Declared || at > held.Spelling.At) || !held.Spelling.Enforced && !unsent {
			return spelling{Declared: declared, At: at, Enforced: true, Screened: !unsent}
		}
		return held.Spelling
	}
	held := s.store.summary()
	if next(held) == held.Spelling {
		return nil
	}
	err := s.store.do(func(t *tx) { t.Spelling = next(&t.summary) })
	if declared != 0 {
		pause.Wake(s.newEpoch) // which ends the sending under the last one
	}
	return err
}

// followSpelling screens the rows if that is due. Nothing is being sent meanwhile.
func (s *sender) followSpelling(ctx context.Context) error {
	for heard := false; ; heard = true {
		was := s.store.summary().Spelling
		if was.Screened {
			s.gateway.StateSpelling(was.Declared.Spelling().Stated())
			return nil
		}
		if !heard {
			if err := s.checkIn(ctx); disowns(err) {
				return errors.Join(err, s.store.do(func(t *tx) { t.Binding.Disowned = true }))
			} else if err != nil {
				return err
			}
			continue
		}
		// Rows may come in any spelling until it is enforced, so that takes a second round.
		failure := s.screen(ctx, was)
		err := s.store.do(func(t *tx) {
			if t.Spelling == was && failure == nil {
				t.Spelling.Enforced, t.Spelling.Screened = true, was.Enforced
			} else if t.Spelling == was && errors.Is(failure, errAwaitsSpelling) {
				t.Spelling.Enforced = false
			}
		})
		if err := errors.Join(failure, err); err != nil {
			return err
		}
	}
}

// screen keeps every row from being sent that could be a second spelling of a name, and revives those that no longer could.
func (s *sender) screen(ctx context.Context, by spelling) error {
	sendable := unsettled(func(r record) bool {
		return r.needsSpelling() && (r.state().Pending() || r.state() == Lost && r.payloadBytes() > 0)
	})
	return s.revise(ctx, func(t *tx, after rowKey) []row {
		rows := sendable(t, after)
		if len(rows) == 0 {
			return nil
		}
		last := rows[len(rows)-1] // which is always judged, so that each step is short
		return append(slices.DeleteFunc(rows[:len(rows)-1], func(r row) bool {
			return r.State != Lost && by.fits(r.Reference)
		}), last)
	}, func(ctx context.Context, r row) (event, error) { return s.judgeSpelling(ctx, by, r) })
}

// judgeSpelling fails at an unusual spelling if none is declared, since only the operator can tell whether that is the gateway's or a database's.
func (s *sender) judgeSpelling(ctx context.Context, by spelling, r row) (event, error) {
	kind := onMisspelled
	if by.fits(r.Reference) {
		if other, err := s.findAny(ctx, by, r.Name, r.State); err != nil || other == "" {
			return event{kind: onReadable}, err
		}
		kind = onRespelled
	}
	if v, err := s.lookUp(ctx, &r); err != nil || v.state != "" {
		return v.event(), err
	} else if by.Declared == 0 {
		return event{}, fmt.Errorf("%w, since %+q lacks the usual one; once the log is at level 6, run `weir gateway spelling %s SPELLING` "+
			"with the gateway's own, which may be usual", errAwaitsSpelling, r.Reference, s.cfg.Key.Gateway)
	}
	return event{kind: kind}, nil
}

// dropRespelled comes before any sending. It returns the rows but for those that the log holds under another spelling, or their own.
func (s *sender) dropRespelled(ctx context.Context, takenRows []*takenRow) ([]*takenRow, error) {
	by := s.store.summary().Spelling
	var doubtful []row
	for i := 0; i < len(takenRows) && by.Declared != 0; i++ {
		if r := &takenRows[i].row; by.predates(r.Name) && record(r.appendHead(nil)).needsSpelling() {
			doubtful = append(doubtful, *r)
		}
	}
	var dropped sync.Map
	source := func(t *tx, after rowKey) (rows []row) {
		for _, r := range doubtful {
			if _, stored := t.locate(r.key); later(r.key, after) && stored != nil && stored.state().Pending() {
				rows = append(rows, stored.row())
			}
		}
		return rows
	}
	for len(doubtful) > 0 {
		err := s.revise(ctx, source, func(ctx context.Context, r row) (event, error) {
			e, err := s.judgeSpelling(ctx, by, r)
			if err == nil && e.kind != onReadable {
				dropped.Store(r.key, true)
			}
			return e, err
		})
		if err == nil {
			return slices.DeleteFunc(takenRows, func(c *takenRow) bool { _, gone := dropped.Load(c.row.key); return gone }), nil
		} else if endsEpoch(err) || disowns(err) || client.HasReason(err, Stopped) || !pause.For(ctx, retryAfterError) {
			return nil, err
		}
	}
	return takenRows, nil
}

// findAny returns one of some spellings of a name that the log holds, or "". Before a declaration, one that it may have
// forgotten counts too: the IDs share only their millisecond, so the name's own need not be too old.
func (s *sender) findAny(ctx context.Context, by spelling, name Name, state State) (string, error) {
	references := by.earlier(name, state)
	held := make([]string, len(references))
	lookups, ctx := errgroup.WithContext(ctx)
	for i, reference := range references {
		lookups.Go(func() error {
			v, err := s.lookUp(ctx, &row{Transfer: Transfer{Name: Name{reference, name.Created}}})
			if v.position != 0 || v.state == TooOld && by.predates(name) {
				held[i] = reference
			}
			return err
		})
	}
	err := lookups.Wait()
	return cmp.Or(held...), err
}

// checkName is Name.complete. It also refuses what may be a second spelling of a name, unless the outbox or the log
// holds that very one. Otherwise a payment could be made again, or be called unknown or cancelled.
// It returns the spelling that it has gone by.
func (o *Outbox) checkName(name Name, final bool) (Name, spelling, error) {
	name, err := name.complete()
	by := o.store.summary().Spelling
	if err != nil {
		return name, by, err
	}
	if !by.Enforced && hasSpellings(name.Reference) {
		<-o.sender.starting.Done() // a refusal is better than a Lost row
		by = o.store.summary().Spelling
	}
	if by.check(name.Reference) != nil {
		if err := o.refuseSpelling(name, final); err != nil {
			return name, by, err
		}
		if now := o.store.summary().Spelling; now.check(name.Reference) == nil {
			by = now
		}
	}
	if by.predates(name) {
		err = o.refuseRespelled(name, by, final)
	}
	return name, by, err
}

// refuseRespelled is for a name that the log holds only in another spelling. A new one is stored even in an outage, and left to dropRespelled.
func (o *Outbox) refuseRespelled(name Name, by spelling, final bool) error {
	state, err := o.stateOf(name)
	if err != nil || state != Lost && (state != none || final) {
		return err
	}
	ctx, giveUp := context.WithTimeout(context.Background(), askLogFor)
	defer giveUp()
	var other string
	if err = o.lookups.Acquire(ctx, 1); err == nil {
		other, err = o.sender.findAny(ctx, by, name, none)
		o.lookups.Release(1)
	}
	if err != nil {
		return api.Errorf(Unconfirmed, "reference %q is from before the gateway's spelling was declared, and the log has not said whether it has another: %v", name.Reference, err)
	} else if other == "" {
		return nil
	} else if _, err := o.askLog(name, content{}); !client.HasReason(err, api.NotFound) {
		return err
	}
	return api.FieldErrorf(api.Malformed, "reference", "the log may have taken %+q as %+q before the gateway's spelling was declared, "+
		"so it could be a second transfer; ask under that spelling", name.Reference, other)
}

// hasSpellings reports whether some spelling would refuse a reference.
func hasSpellings(reference string) bool {
	return usualSpelling.Respell(reference) != reference || (api.BracedUUIDs|api.SmallULIDs).Respell(reference) != reference
}

func (o *Outbox) stateOf(name Name) (State, error) {
	transfer, err := o.ask(name, func(_ *tx, r row) (row, error) { return r, nil })
	return transfer.State, err
}

// refuseSpelling returns nil if the outbox or the log has an answer for a name, or if its spelling has just been declared.
// A caller may act on a final refusal, so that drops the payload which a later declaration would send.
func (o *Outbox) refuseSpelling(name Name, final bool) error {
	if state, err := o.stateOf(name); err != nil || state != none && state != Lost {
		return err
	}
	if _, err := o.askLog(name, content{}); !client.HasReason(err, api.NotFound) {
		return err
	}
	ctx, giveUp := context.WithTimeout(context.Background(), askLogFor)
	defer giveUp()
	if o.lookups.Acquire(ctx, 1) == nil {
		defer o.lookups.Release(1)
		_ = o.sender.checkIn(ctx) // or else the last answer stands
	}
	_, err := o.ask(name, func(t *tx, r row) (row, error) {
		if r.State != none && r.State != Lost {
			return r, nil
		}
		refusal := t.Spelling.check(name.Reference)
		if refusal != nil && final && r.State == Lost && record(r.appendHead(nil)).needsSpelling() {
			t.step(r, event{kind: onRespelled})
		}
		return r, refusal
	})
	return err
}
