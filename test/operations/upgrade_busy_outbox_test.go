//go:build extras

package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/outboxhttp"
)

// insist repeats a request until it gets an answer other than 503, and returns that status.
func (o *oldOutbox) insist(method string, name outbox.Name) int {
	for ctx := o.site.t.Context(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		request, _ := http.NewRequestWithContext(ctx, method, "http://"+o.listen+"/v1/outbox/"+name.Reference, strings.NewReader(name.Reference))
		request.Header.Set("Authorization", "Bearer "+o.token)
		request.Header.Set(outboxhttp.HeaderCreated, name.Created.Format(time.RFC3339Nano))
		if response, err := http.DefaultClient.Do(request); err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
				return response.StatusCode
			}
		}
	}
	return 0
}

// sales is what one till has put, in order, and the status with which each of its cancellations was answered.
type sales struct {
	names     []outbox.Name
	cancelled map[string]int
	gone      map[string]bool // those that got 410
	// sinceStop has the first answer to each that the old outbox had not answered.
	sinceStop map[string]int
}

// sell puts new transfers and repeats earlier ones, and cancels one in ten. It cuts its times only once the upgrade is near.
func (o *oldOutbox) sell(ctx context.Context, till int, near, stopped *atomic.Bool) sales {
	sold := sales{cancelled: map[string]int{}, gone: map[string]bool{}, sinceStop: map[string]int{}}
	for n := 0; ctx.Err() == nil; n++ {
		name := outbox.Name{Reference: fmt.Sprintf("till%d-%d", till, n), Created: time.Now()}
		if near.Load() {
			name.Created = name.Created.Truncate(time.Millisecond)
		}
		time.Sleep(time.Duration(10+5*till) * time.Millisecond) // so that the tills' times cross
		sold.names = append(sold.names, name)
		for i, name := range []outbox.Name{name, sold.names[n/2]} {
			status := o.insist(http.MethodPut, name)
			if i == 0 && stopped.Load() {
				sold.sinceStop[name.Reference] = status
			}
			if status == http.StatusGone {
				sold.gone[name.Reference] = true
			} else if status > http.StatusAccepted && sold.cancelled[name.Reference] == 0 {
				o.site.t.Errorf("%s got the status %d", name.Reference, status)
			}
		}
		if n%10 == 9 && till == 0 {
			sold.cancelled[name.Reference] = o.insist(http.MethodDelete, name)
		}
	}
	return sold
}

// repeatElsewhere puts the names to an empty outbox of this release, and waits for that to settle them.
// It returns the references that were called cancelled.
func (o *oldOutbox) repeatElsewhere(names []outbox.Name) (cancelled *sync.Map) {
	s := o.site
	box, err := outbox.Open(outbox.Config{Dir: s.t.TempDir(), Init: true, Key: o.config.Key, Cluster: s.config(), Log: slog.New(slog.DiscardHandler)})
	s.must(err)
	defer func() { s.must(box.Close()) }()
	takesVoids := s.status(0).Format != nil && s.status(0).Format.Level >= 4
	callers, ctx := errgroup.WithContext(s.context())
	callers.SetLimit(8)
	cancelled = new(sync.Map)
	for _, name := range names {
		callers.Go(func() error {
			transfer, err := box.Put(name, []byte(name.Reference))
			for ; err == nil && transfer.State == outbox.Waiting && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				transfer, err = box.Get(name)
			}
			if err == nil && transfer.State == outbox.Cancelling && !takesVoids { // it has been given up
				return nil
			} else if err == nil {
				transfer, err = box.Wait(ctx, name)
			}
			if transfer.State.Pending() || err != nil && !client.HasReason(err, api.TooOld) && !client.HasReason(err, outbox.WasCancelled) {
				return fmt.Errorf("a repeat has ended as %+v: %w", transfer, err)
			} else if transfer.State == outbox.Cancelled || client.HasReason(err, outbox.WasCancelled) {
				cancelled.Store(name.Reference, true)
			}
			return nil
		})
	}
	s.must(callers.Wait())
	return cancelled
}

func (s *oldSite) upgradeValidators(current string) {
	s.install(current)
	for _, i := range upTo(s.Size()) {
		s.must(s.Stop(s.context(), i))
		s.must(s.Restart(i))
		s.awaitVoters(upTo(s.Size())...)
	}
	s.weir("upgrade", "finish")
}

func TestAnOutboxThatIsUpgradedFirstAndUnderLoadLosesAndDoublesNothing(t *testing.T) {
	s, current := startOld(t), clustertest.Binary(t)
	o, tills := s.newOldOutbox("till", true), make([]sales, 12)
	o.start()
	ctx, closeTills := context.WithCancel(t.Context())
	var open sync.WaitGroup
	var near, stopped atomic.Bool
	defer open.Wait()
	defer closeTills()
	for till := range tills {
		open.Go(func() { tills[till] = o.sell(ctx, till, &near, &stopped) })
	}
	stop := s.overload()
	o.await("a cancellation", func(status outbox.Status) bool { o.refill(); return status.Cancelled > 1 && status.Committed > 20 })
	before := o.status()
	near.Store(true)
	o.kill()
	stopped.Store(true)
	o.startAs(current)
	upgraded := time.Now()
	if got := o.status(); before.Waiting < 500 || got.Cancelling < before.Cancelled {
		t.Fatalf("the status was %+v, and is now %+v", before, got)
	}
	stop()
	t.Logf("it was upgraded with %d transfers waiting, %d committed and %d cancelled", before.Waiting, before.Committed, before.Cancelled)
	o.await("derived IDs to commit", func(status outbox.Status) bool { return status.Committed > before.Committed+before.Waiting+500 })
	var earliest []outbox.Name
	for _, transfer := range o.transfers[:50] {
		earliest = append(earliest, transferNamed(transfer.Reference))
	}
	o.repeatElsewhere(earliest)

	s.upgradeValidators(current)
	closeTills()
	open.Wait()
	left, began := o.status().Waiting, time.Now()
	end := o.await("an empty outbox", func(status outbox.Status) bool { return status.Waiting+status.Cancelling == 0 })
	t.Logf("its last %d drained in %v", left, time.Since(began))
	repeated := slices.Concat(earliest, tills[0].names, tills[len(tills)-1].names)
	cancelled := o.repeatElsewhere(repeated)

	paidAt, voids := map[string]uint64{}, map[api.ID]bool{}
	for line := range strings.Lines(s.weir("read", "--json", "--gateway", o.config.Key.Gateway)) {
		var r api.Record
		if s.must(json.Unmarshal([]byte(line), &r)); r.Void {
			voids[r.ID] = true
		} else if first := paidAt[string(r.Payload)]; first != 0 {
			t.Fatalf("%s is at positions %d and %d", r.Payload, first, r.Position)
		} else {
			paidAt[string(r.Payload)] = r.Position
		}
	}
	voided := maps.Clone(voids)
	for _, name := range repeated { // the other outbox has turned these down, and may not have found their payments among so many
		if id, _ := api.DeriveID(name.Reference, name.Created); !name.Created.After(upgraded) && paidAt[name.Reference] != 0 {
			delete(voids, id)
		}
		if _, said := cancelled.Load(name.Reference); said && paidAt[name.Reference] != 0 {
			t.Errorf("%s is paid, and its repeat was called cancelled", name.Reference)
		}
	}
	// Otherwise only a name from before the upgrade that is not paid may have a void under its derived ID.
	excuseVoid := func(name outbox.Name) {
		if id, _ := api.DeriveID(name.Reference, name.Created); !name.Created.After(upgraded) && paidAt[name.Reference] == 0 {
			delete(voids, id)
		}
	}
	var unpaid, tooOld int64
	for _, sold := range tills {
		var previous uint64
		missed := false // a till may have created one sale before the upgrade, and put it only afterwards
		for _, name := range sold.names {
			at, status, first := paidAt[name.Reference], sold.cancelled[name.Reference], sold.sinceStop[name.Reference]
			early := !name.Created.After(upgraded)
			if early && o.call(http.MethodGet, "/v1/outbox/"+name.Reference, "", new(outbox.Transfer)) == nil { // only an old row takes any time
				excuseVoid(name)
			}
			if at == 0 && early && first != 0 && !missed && o.insist(http.MethodPut, name) == http.StatusGone {
				if missed = true; first == http.StatusAccepted {
					tooOld++
				}
				if id, _ := api.DeriveID(name.Reference, name.Created); !voided[id] {
					t.Errorf("%s got 410, and has no void", name.Reference)
				}
				excuseVoid(name)
			} else if at == 0 && (status == http.StatusOK || status == http.StatusAccepted) {
				unpaid++
			} else if at <= previous || status == http.StatusOK || sold.gone[name.Reference] {
				t.Fatalf("%s is at %d, after %d; its cancellation got %d", name.Reference, at, previous, status)
			}
			previous = max(previous, at)
		}
	}
	lacks := slices.ContainsFunc(o.transfers, func(transfer outbox.Transfer) bool { return paidAt[transfer.Reference] == 0 })
	if lacks || int64(len(voids)) != unpaid || end.Cancelled != unpaid || end.Committed != int64(len(paidAt)) || end.Lost > 0 || end.TooOld != tooOld {
		t.Fatalf("the log has %d transfers and %d voids, %d were cancelled, and the status is %+v", len(paidAt), len(voids), unpaid, end)
	}
	t.Logf("%d transfers and %d voids are in the log", len(paidAt), len(voids))
}
