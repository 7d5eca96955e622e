package validator

import (
	"context"
	"errors"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/protocol/leader"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/packedtail"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/validator/confirm"
)

const readWait = confirm.ReadWait

func (v *Service) Await(ctx context.Context, minPosition uint64) error {
	return v.gate.Await(ctx, minPosition)
}

func (v *Service) lookupInLog(ctx context.Context, gateway string, id api.ID, minPosition uint64) (api.Record, error) {
	if minPosition != 0 {
		if err := v.Await(ctx, minPosition); err != nil {
			return api.Record{}, err
		}
		// Like not_found, too_old says where the write is not, which takes current knowledge.
		found, ok, err := v.find(ctx, gateway, id)
		if failure, failed := errors.AsType[*api.Error](err); ok || failed && failure.Reason != api.TooOld {
			return found, err
		}
	}
	s, err := v.gate.Log(ctx)
	if err != nil {
		return api.Record{}, err
	}
	return v.lookupCurrent(ctx, s, gateway, id, func() {})
}

// lookupCurrent calls hasRead once it needs the disk no more.
func (v *Service) lookupCurrent(ctx context.Context, s confirm.Log, gateway string, id api.ID, hasRead func()) (api.Record, error) {
	found, ok, err := v.find(ctx, gateway, id)
	hasRead()
	if api.ReasonOf(err) == api.TooOld {
		if err = v.bar(ctx, s, record.Key{Gateway: s.Gateways.ByName(gateway).Number, ID: id}); err == nil {
			found, ok, err = v.find(ctx, gateway, id)
		}
	}
	switch {
	case ok || err != nil:
		return found, err
	case s.Gateways.ByName(gateway) == nil:
		return found, reader.ErrUnknownGateway
	}
	return found, api.Errorf(api.NotFound, "no write with this gateway and ID has committed so far; an attempt whose "+
		"outcome was unknown still may, so send it again under this ID for a final answer")
}

// bar makes too_old final. The leader's index may still know the ID to be new, or it may have just committed.
func (v *Service) bar(ctx context.Context, s confirm.Log, key record.Key) error {
	if state.MayBeLost(s.Cluster().GetLostIds(), key) { // it is final already, and a limit in the future would stop the gateway
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	if v.finding.bars.Acquire(ctx, 1) != nil {
		return errLookupsBusy
	}
	defer v.finding.bars.Release(1)
	if err, ok := call.Ask(ctx, v.gate.Loop, func(answer func(error)) { v.node.Bar(key, answer) }); api.ReasonOf(err) == api.LookupsBusy {
		return err
	} else if !ok || err != nil {
		return leader.ErrNotBarred
	}
	return v.Await(ctx, 0)
}

// End reads the position first, so that the term and the epoch are no older than its record.
func (v *Service) End() api.Cursor {
	last, _ := v.Applied()
	return v.node.State.CursorAt(last, v.node.CommittedBy())
}

// Scan checks before each piece, since a tail may take days over the history.
func (v *Service) Scan(from uint64, limit int, filter api.Filter, visit func(*api.Record)) (api.Page, error) {
	if err := v.gate.MayRead(); err != nil {
		return api.Page{}, err
	}
	return v.Reader.Scan(from, limit, filter, visit)
}

func (v *Service) ScanPacked(from uint64, form packedtail.Form, take func(*reader.Packed) bool) uint64 {
	if v.gate.MayRead() != nil {
		return 0
	}
	return v.Reader.ScanPacked(from, form, take)
}
