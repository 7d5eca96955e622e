package outbox

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// followEpoch brings the store to the latest epoch that the client has seen. It
// runs between passes, when nothing is claimed.
func (s *sender) followEpoch(ctx context.Context) error {
	for {
		info, err := s.client.Identity(ctx)
		if risen, ok := errors.AsType[*client.EpochError](err); ok {
			if err = s.undoLostCommits(ctx, risen.Now); err == nil {
				continue
			}
		}
		if err != nil || s.store.summary().LogID == info.LogID {
			return err
		}
		return s.store.do(func(t *tx) { t.LogID, t.Epoch = info.LogID, s.client.Epoch() })
	}
}

// undoLostCommits takes back the commits that a recovery did not keep. The new epoch
// is stored last, so that a crash on the way only means doing this again.
func (s *sender) undoLostCommits(ctx context.Context, epoch uint64) error {
	kept, err := s.client.KeptThrough(ctx, s.store.summary().Epoch)
	if err != nil {
		return err
	}
	undone, after := map[State]int{}, min(kept, math.MaxUint64-1)
	err = s.store.repeat(func(t *tx) (more bool) {
		seen := 0
		for position, id := range t.scan(positions, positionBytes(after+1)) {
			if seen++; seen > stepRows {
				return true
			}
			old := t.row(api.ID(id))
			next := old.in(Waiting)
			if old.payloadBytes == 0 {
				next.State = Lost
			}
			t.replace(old, next)
			undone[next.State]++
			after = binary.BigEndian.Uint64(position)
		}
		t.Epoch = epoch
		return false
	})
	if err != nil {
		return err
	}
	s.cfg.Log.Warn("the log has been restored or recovered", "epoch", epoch, "kept_through", kept,
		"sending_again", undone[Waiting], "lost", undone[Lost])
	s.client.AcceptEpoch(epoch)
	return nil
}

// watchLog asks for the log's epoch now and then. It drops old payloads only when
// it has just heard that the log still holds them.
func (s *sender) watchLog(ctx context.Context) {
	old := expiry{sender: s}
	for ctx.Err() == nil {
		info, err := s.client.Info(ctx)
		if errors.As(err, new(*client.EpochError)) {
			notify(s.rewind)
		} else if ctx.Err() == nil {
			s.health.noteContact(err)
		}
		if err == nil && info.LogID != (api.LogID{}) {
			old.run(ctx, info.Epoch)
		}
		// Gateways that started together should not ask together.
		sleep(ctx, time.Duration(float64(s.cfg.CheckEvery)*(0.5+rand.Float64())))
	}
}
