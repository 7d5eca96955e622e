//go:build extras

package operations

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/outbox"
)

// replica is an outbox of this release, on an empty folder, that shares an old one's gateway.
type replica struct {
	*outbox.Outbox
	site *oldSite
}

func (o *oldOutbox) addReplica() replica {
	s := o.site
	box, err := outbox.Open(outbox.Config{
		Dir: s.t.TempDir(), Init: true, Key: o.config.Key, Cluster: s.config(), CheckEvery: 500 * time.Millisecond, Log: slog.New(slog.DiscardHandler),
	})
	s.must(err)
	s.t.Cleanup(func() { _ = box.Close() })
	time.Sleep(2 * time.Millisecond) // a transfer of the same millisecond counts as older than the folder
	return replica{box, s}
}

func (r replica) put(name outbox.Name) outbox.Name {
	_, err := r.Put(name, []byte(name.Reference))
	r.site.must(err)
	return name
}

func (r replica) want(state outbox.State, names ...outbox.Name) {
	r.site.t.Helper()
	for _, name := range names {
		if got, err := r.Wait(r.site.context(), name); err != nil || got.State != state {
			r.site.t.Fatalf("%s has ended as %+v, %v; want %s", name.Reference, got, err, state)
		}
	}
}

// cuttableLink leads to the first validator until it is cut.
func (s *oldSite) cuttableLink() (endpoint string, cut *atomic.Bool) {
	target, err := url.Parse(s.URL(0))
	s.must(err)
	proxy, cut := httputil.NewSingleHostReverseProxy(target), new(atomic.Bool)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cut.Load() {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	s.t.Cleanup(server.Close)
	return server.URL, cut
}

func TestATransferThatIsPutAtAnOldAndANewOutboxIsPaidOnce(t *testing.T) {
	s, current := startOld(t), clustertest.Binary(t)
	// The first runs 0.4.0 until after the validators' upgrade. The second is upgraded, and cut off while it may still send old IDs.
	stays, upgraded := s.newOldOutbox("stays", false), s.newOldOutbox("upgraded", true)
	type sold struct {
		replica
		paid, unsent, onlyNew outbox.Name
	}
	gateways := map[*oldOutbox]sold{}
	for _, o := range []*oldOutbox{stays, upgraded} {
		o.config.OldOutboxesStopped = false
		o.start()
		o.wantPaid()
		g := sold{replica: o.addReplica()}
		g.paid, g.onlyNew = g.put(o.sale("paid")), g.put(outbox.Name{Reference: "only-new", Created: time.Now().Truncate(time.Millisecond)})
		o.wantPaid(g.paid)
		o.kill()
		o.start("--endpoint", o.nowhere())
		if o == upgraded {
			o.refill()
		}
		g.unsent = g.put(o.sale("unsent"))
		o.kill()
		gateways[o] = g
	}
	endpoint, cut := s.cuttableLink()
	stop := s.overload()
	upgraded.startAs(current, "--endpoint", endpoint, "--check-every", "20s")
	upgraded.await("old IDs to commit", func(status outbox.Status) bool { return status.AwaitsUpgrade && status.Waiting < 1000 })
	cut.Store(true)
	stop()
	for _, g := range gateways {
		if status := g.Status(); !status.AwaitsUpgrade || status.Waiting != 3 || len(status.Problems) == 0 {
			t.Fatalf("the status is %+v", status)
		}
	}

	s.upgradeValidators(current)
	for _, g := range gateways {
		g.want(outbox.Committed, g.unsent, g.onlyNew)
		g.want(outbox.TooOld, g.paid)
	}
	cut.Store(false)
	stays.startAs(current)
	for o, g := range gateways {
		o.await("the old rows to be held", func(status outbox.Status) bool { return status.Waiting == 0 && status.Lost > 0 })
		o.ask(http.MethodPut, 0)
		o.want(http.StatusAccepted, g.unsent)
		if status := o.wantPaid(g.paid, g.unsent, g.onlyNew); status.Lost+status.TooOld > 0 || status.AwaitsUpgrade {
			t.Fatalf("the status is %+v", status)
		}
	}
}
