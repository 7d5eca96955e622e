package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// leasing has one shard, which gets a record each 100 ms.
type leasing struct {
	*fake
	// hangs says which saves get no answer, counted from zero.
	hangs         func(n int) bool
	saves, claims int
	renewed       time.Time
	saved         uint64
}

func (l *leasing) lease() (api.Lease, error) {
	l.renewed = time.Now()
	return api.Lease{Consumer: "books", Shards: 1, Epoch: 1, Fence: 1, Cursor: api.Cursor{Log: testLog, Epoch: 1, Position: l.saved}}, nil
}

func (l *leasing) Claim(context.Context, api.Claim) (api.Lease, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.claims++
	return l.lease()
}

func (l *leasing) Save(ctx context.Context, save api.Save) (api.Lease, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.saves++; l.hangs(l.saves - 1) {
		l.mu.Unlock()
		defer l.mu.Lock()
		<-ctx.Done()
		return api.Lease{}, ctx.Err()
	} else if time.Since(l.renewed) > api.LeaseTime {
		return api.Lease{}, client.ErrFenced
	}
	l.saved = save.Cursor.Position
	return l.lease()
}

func (l *leasing) Tail(ctx context.Context, query client.Query, deliver func(api.Page, uint64) error) error {
	for position := query.Cursor.Position + 1; ctx.Err() == nil; position++ {
		time.Sleep(100 * time.Millisecond)
		cursor := api.Cursor{Log: testLog, Epoch: 1, Position: position}
		if err := deliver(api.Page{Records: []api.Record{{Position: position, Cursor: cursor}}, Next: position + 1, Last: position, Cursor: cursor}, 1); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (l *leasing) work(t *testing.T, apply func(context.Context, api.Record) error) {
	c, _ := connect(t, client.Config{Transports: []client.Transport{l}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute+time.Second/20)
	defer cancel()
	err := c.Consume(ctx, client.Worker{Consumer: "books", Apply: func(ctx context.Context, _ api.Lease, page api.Page) (err error) {
		for _, record := range page.Records {
			err = apply(ctx, record)
		}
		return err
	}})
	if ctx.Err() == nil {
		t.Fatal(err)
	}
}

func TestAWorkerKeepsItsLeaseThoughMostSavesHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, last := &leasing{fake: newFake(), hangs: func(n int) bool { return n%3 != 0 }}, uint64(0)
		l.work(t, func(_ context.Context, r api.Record) error {
			if last++; r.Position != last {
				t.Fatalf("record %d came in place of %d", r.Position, last)
			}
			return nil
		})
		if l.claims != 1 || l.saved != last || last < 590 {
			t.Errorf("the worker claimed %d times, applied %d records and saved %d", l.claims, last, l.saved)
		}
	})
}

func TestAPendingPageCountsOnlyThroughDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, done, last := &leasing{fake: newFake(), hangs: func(int) bool { return false }}, func() {}, uint64(0)
		l.work(t, func(ctx context.Context, r api.Record) error {
			if last = r.Position; last == 7 {
				done = func() { client.Done(ctx, r) }
			} else if last == 100 {
				done()
			}
			return client.ErrPending
		})
		if l.saved != 7 || last < 590 {
			t.Errorf("the worker got %d records, and saved %d", last, l.saved)
		}
	})
}
