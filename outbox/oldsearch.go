package outbox

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/oldids"
)

// A search looks between the last searchedSpans runs of the folder's own records, in its last searchedChunks.
const searchedSpans, searchedChunks = 256, 64

// span is a run of positions that all hold this folder's transfers.
type span struct{ first, last uint64 }

// latestSpans returns those of the newest commits.
func (t *tx) latestSpans() (own []span) {
	chunks := 0
	for _, c := range slices.Backward(t.chunks.list) {
		if c.Committed == 0 || !c.First.inherited() {
			continue
		}
		chunks++
		for _, r := range slices.Backward(slices.Collect(t.open(c).all())) {
			switch last := len(own) - 1; {
			case r.position() == 0 || !r.key().inherited():
			case len(own) > searchedSpans || chunks > searchedChunks:
				return own
			case last >= 0 && own[last].first == r.position()+1:
				own[last].first--
			default:
				own = append(own, span{r.position(), r.position()})
			}
		}
	}
	return own
}

// search asks for the IDs that outboxes of release 0.4.0 gave after a time.
type search struct {
	after time.Time
	tag   uint32 // of the only folder that counts, unless it is zero
	// It covers the positions from the first to just before the second, or to the end if that is zero.
	from, until uint64
	// passTrimmed has it go on past what the log has trimmed, as if that held none.
	passTrimmed bool
	// known, if it is set, picks IDs to leave out.
	known func(api.ID) bool
}

// eachStranger visits the IDs that have no row here, for as long as visit asks for more. It reports whether it has seen all.
func (s *sender) eachStranger(ctx context.Context, q search, visit func(api.ID) (more bool, err error)) (all bool, err error) {
	var own []span // which need no asking
	for after, from := q.after, q.from; ; {
		answer, err := s.gateway.FindLater(ctx, oldids.Question(after, q.tag, s.level.Load()), from, oldids.Question(after, q.tag, voidLevel))
		switch cause, _ := errors.AsType[*api.Error](err); {
		case client.HasReason(err, api.NotFound), q.until != 0 && answer.Position >= q.until:
			return true, nil
		case cause != nil && cause.Reason == api.Trimmed:
			if !q.passTrimmed {
				return false, nil
			}
			from = max(cause.FirstPosition, from+1)
			continue
		case err != nil:
			return false, err
		}
		key, stranger := rowKey(withVersion(answer.ID, 7)), oldids.HasMagic(answer.ID)
		err = s.store.do(func(t *tx) {
			if _, stored := t.locate(key); stored != nil {
				if stranger = false; own == nil {
					own = t.latestSpans()
				}
			}
		})
		if err != nil {
			return false, err
		}
		if stranger && (q.known == nil || !q.known(answer.ID)) {
			if more, err := visit(answer.ID); err != nil || !more {
				return false, err
			}
		}
		if answer.Trimmed && key.issued().After(after) { // it may stand for any that were earlier, and hide later ones
			after = key.issued()
			continue
		}
		from = max(from, answer.Position) + 1
		if i := slices.IndexFunc(own, func(s span) bool { return s.first <= from && from <= s.last }); i >= 0 {
			from = own[i].last + 1
		}
	}
}

// noStranger reports whether the log shows that all the IDs of a search have rows here.
func (s *sender) noStranger(ctx context.Context, q search) (bool, error) {
	return s.eachStranger(ctx, q, func(api.ID) (bool, error) { return false, nil })
}

// oldPayment is what another folder has paid under an old ID. Only its payload can tell which transfer that was.
type oldPayment struct {
	id     api.ID
	digest digest
	// at is when its outbox accepted it, or when it committed if that seems earlier.
	at time.Time
}

// eachOldPayment is eachStranger, with what each has paid.
func (s *sender) eachOldPayment(ctx context.Context, q search, visit func(oldPayment) (more bool, err error)) (all bool, err error) {
	return s.eachStranger(ctx, q, func(id api.ID) (bool, error) {
		switch record, err := s.gateway.Lookup(ctx, id); {
		case client.HasReason(err, api.TooOld), err == nil && record.Trimmed:
			return q.passTrimmed, nil
		case err != nil || record.Void:
			return true, err
		default:
			return visit(oldPayment{id, digestOf(record.Payload), earliest(rowKey(withVersion(id, 7)).issued(), record.Time.Time)})
		}
	})
}

func earliest(moments ...time.Time) time.Time { return slices.MinFunc(moments, time.Time.Compare) }
