//go:build extras && linux

package outbox

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// chain is a site with three outboxes of one gateway.
type chain struct {
	*site
	replicas []*site
	// emptied is when each last lost what it held.
	emptied [3]time.Time
	orders  []*order // under the merchant's lock
}

func TestReplicas(t *testing.T) {
	t.Parallel()
	weir := build(t)
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			flags := []string{fmt.Sprint("--ordered=", seed&1 == 1), "--check-every", "500ms", "--timeout", "2s"}
			s := newSite(t, weir, seed, flags...)
			s.keepsPayloads, s.suspendsKeys = true, seed&2 == 0
			(&chain{site: s, replicas: []*site{s, s.replica(flags...), s.replica(flags...)}}).play()
		})
	}
}

func (c *chain) play() {
	c.readLog()
	c.backUp()
	ctx, stop := context.WithCancel(c.t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	for _, clock := range []time.Duration{0, 0, 0, time.Hour, -time.Hour, year} {
		callers.Go(func() { c.tradeAnywhere(ctx, clock) })
	}

	kill := func() { pick(c.site, c.replicas...).whileDown(true, c.linger) }
	faults := []struct {
		name   string
		strike func()
	}{
		{"kill", kill}, {"kill", kill}, {"wipe", func() { c.goBack((*site).unused) }}, {"rollback", func() { c.goBack((*site).folder) }},
		{"outage", func() { c.proxy.close(); c.linger(); kill(); c.proxy.listen() }}, {"validators", c.killValidators},
		{"backup", c.backUp}, {"trim", c.trim}, {"trim", c.amidKills(c.trim)}, {"restore", c.restore}, {"restore", c.amidKills(c.restore)},
		{"vouch", c.vouch}, {"rotation", c.rotate},
	}
	for _, i := range c.random.Perm(len(faults)) {
		m := pick(c.site, mischief{}, mischief{stall: true}, mischief{status: pick(c.site, 409, 429, 502, 503)})
		m.resends = true
		c.t.Logf("%s %s, with a proxy of %+v", time.Now().Format("15:04:05.000"), faults[i].name, m)
		c.proxy.mischief.Store(&m)
		c.linger()
		faults[i].strike()
		c.proxy.mischief.Store(&mischief{resends: true})
		c.linger()
	}
	stop()
	callers.Wait()

	c.settleAll()
	found := c.check(c.stranded)
	for _, o := range c.orders {
		c.putAnywhere(o)
	}
	c.settleAll()
	found = append(found, c.check(c.misreported)...)
	answers := 0
	for _, o := range c.orders {
		answers += len(o.replies)
	}
	c.t.Logf("%d transfers, %d answers, %d epochs, %d violations", len(c.orders), answers, len(c.logs), len(found))
	if found = append(found, c.hangs...); len(found) > 0 {
		c.t.Error(strings.Join(found[:min(len(found), 8)], "\n"))
	}
}

func (c *chain) settleAll() {
	c.readLog()
	for _, r := range c.replicas {
		r.epoch = c.epoch
		r.settle()
	}
	c.readLog()
}

// goBack gives an outbox a copy that was made a while ago.
func (c *chain) goBack(source func(*site) string) {
	i := c.random.IntN(len(c.replicas))
	r := c.replicas[i]
	r.whileDown(true, func() { must(c.t, os.CopyFS(r.disk+"/old", os.DirFS(source(r)))) })
	r.awaitUp()
	c.linger()
	r.whileDown(true, func() {
		must(c.t, os.RemoveAll(r.folder()))
		must(c.t, os.Rename(r.disk+"/old", r.folder()))
		c.emptied[i] = time.Now()
	})
}

// vouch goes on from a validator's old disk, and so loses acknowledged writes.
func (c *chain) vouch() {
	clustertest.Fork(c.t, c.cluster, func() {
		c.linger()
		c.proxy.mute.Store(!c.proxy.mute.Load()) // while the copy of the log could miss what an outbox has heard of
		c.readLog()
	})
	must(c.t, c.cluster.Wipe(1))
	must(c.t, c.cluster.Restart(1))
	c.readLog()
}

// rotate retires the key under the running outboxes, and restarts them one by one.
func (c *chain) rotate() {
	c.run("gateway", "keygen", "shop", "--out", c.dir+"/next")
	c.run("gateway", "rotate", "shop", "--key", c.dir+"/next", "--yes", "--profile", c.cluster.ProfilePath())
	must(c.t, os.Rename(c.dir+"/next", c.dir+"/key"))
	c.backUp()
	for _, r := range c.replicas {
		c.linger()
		r.whileDown(true, func() {})
	}
}
