package validator

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/weirlog/weir/api"
)

// findsAtOnce bounds the lookups that read the log, since each holds a batch meanwhile.
const findsAtOnce = 32

// barsAtOnce leaves most of a validator's commands to operators.
const barsAtOnce = 4

// finding is their places. The zero value is ready.
type finding struct {
	once         sync.Once
	places, bars *semaphore.Weighted
}

// inTurn runs read, unless it finds no place for as long as a read may wait.
func (f *finding) inTurn(ctx context.Context, read func()) error {
	f.once.Do(func() { f.places, f.bars = semaphore.NewWeighted(findsAtOnce), semaphore.NewWeighted(barsAtOnce) })
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	if f.places.Acquire(ctx, 1) != nil {
		return errLookupsBusy
	}
	defer f.places.Release(1)
	read()
	return nil
}

func (v *Service) find(ctx context.Context, gateway string, id api.ID) (found api.Record, ok bool, err error) {
	if busy := v.finding.inTurn(ctx, func() { found, ok, err = v.Reader.Lookup(gateway, id) }); busy != nil {
		return found, false, busy
	}
	return found, ok, err
}
