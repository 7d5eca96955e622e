//go:build extras && linux

package outbox

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

const obedientMaxAge = time.Minute

// obedient is a merchant with two outboxes, who does just what the manual says after each answer.
type obedient struct {
	*chain
	// operator is held by whoever uses the backup.
	operator sync.Mutex
	renamed  atomic.Int64
}

func TestAnObedientCallerPaysEachSaleOnce(t *testing.T) {
	t.Parallel()
	weir := build(t)
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			flags := []string{"--check-every", "3s", "--timeout", "2s", "--max-age", obedientMaxAge.String()}
			s := newSite(t, weir, seed, flags...)
			s.keepsPayloads = true
			s.run("retention", "--remember-ids", []string{"7d", "0"}[seed&1], "--yes", "--profile", s.cluster.ProfilePath())
			(&obedient{chain: &chain{site: s, replicas: []*site{s, s.replica(flags...)}}}).play()
		})
	}
}

func (o *obedient) play() {
	o.readLog()
	o.backUp()
	ctx, stop := context.WithCancel(o.t.Context())
	defer stop()
	running, abandon := context.WithTimeout(o.t.Context(), 4*patience)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer abandon()
	for range 6 {
		callers.Go(func() {
			for ; ctx.Err() == nil && running.Err() == nil; time.Sleep(10 * time.Millisecond) {
				o.sell(running)
			}
		})
	}
	outage := func() { o.proxy.close(); o.linger(); o.linger(); o.proxy.listen() }
	kill := func() { pick(o.site, o.replicas...).whileDown(true, o.linger) }
	// Between a restore and the resends, the backup lacks transfers that will be paid.
	restore := func() { o.restore(); o.settleAll() }
	faults := []func(){outage, kill, o.killValidators, o.emptyValidator, o.prune, o.trim, o.trim, restore}
	for _, i := range o.random.Perm(len(faults)) {
		o.linger()
		o.asOperator(faults[i])
	}
	stop()
	callers.Wait()
	must(o.t, running.Err())
	o.settleAll()

	paid := map[string]int{}
	for _, e := range o.logs[o.epoch] {
		paid[e.reference]++
	}
	for _, sale := range o.all() {
		if paid[sale.reference] != 1 {
			o.t.Errorf("%s is paid %d times: %v", sale.reference, paid[sale.reference], sale.answers)
		}
	}
	o.t.Logf("%d sales, and %d new references", len(o.all()), o.renamed.Load())
}

func (o *obedient) asOperator(do func()) {
	o.operator.Lock()
	defer o.operator.Unlock()
	do()
}

func (o *obedient) emptyValidator() {
	i := o.random.IntN(3)
	must(o.t, o.cluster.Wipe(i))
	must(o.t, o.cluster.Restart(i))
	must(o.t, o.cluster.WaitReady(o.context()))
}

func (o *obedient) prune() {
	for _, r := range o.replicas {
		r.call(http.MethodPost, "/v1/prune?before="+time.Now().UTC().Format(time.RFC3339), time.Time{}, nil, patience, new(any))
	}
}

// sell gets one sale paid. Some are first put when they are about to be too old.
func (o *obedient) sell(ctx context.Context) {
	sale := o.newTransfer(100)
	name := outbox.Name{Reference: sale.reference, Created: time.Now()}
	if rand.N(8) == 0 {
		name.Created = name.Created.Add(rand.N(100*time.Millisecond) - obedientMaxAge - 20*time.Millisecond)
	}
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		name.Created = name.Created.Truncate(time.Millisecond)
		at := rand.N(len(o.replicas))
		a := answer{method: fmt.Sprint("PUT at ", at)}
		a.status = o.replicas[at].call(http.MethodPut, "/v1/outbox/"+name.Reference, name.Created, sale.payload(), patience, &a)
		if a.ended = time.Now(); a.status != http.StatusOK && a.status/100 != 4 {
			continue
		}
		switch sale.answers = append(sale.answers, a); {
		case a.status == http.StatusOK, a.Reason == api.TooOld && o.backupHolds(ctx, name):
			return
		case a.Reason != api.TooOld && a.Reason != outbox.WasCancelled:
			o.t.Errorf("%s got %v", name.Reference, a)
			return
		}
		name = outbox.Name{Reference: name.Reference + "-again", Created: time.Now()}
		o.renamed.Add(1)
	}
}

// backupHolds brings the backup up to date, and looks for a payment there.
func (o *obedient) backupHolds(ctx context.Context, name outbox.Name) (paid bool) {
	o.asOperator(func() {
		output, err := exec.CommandContext(ctx, o.weir, "backup", o.backup(), "--profile", o.cluster.ProfilePath()).CombinedOutput()
		if err == nil {
			output, err = exec.CommandContext(ctx, o.weir, "read", "--json", "--backup", o.backup(), "--gateway", "shop",
				"--reference", name.Reference, "--created", name.Created.Format(time.RFC3339Nano)).CombinedOutput()
		}
		var found api.Record
		if err == nil {
			err = json.NewDecoder(strings.NewReader(string(output))).Decode(&found)
		}
		if paid = err == nil && !found.Void; err != nil && !strings.Contains(string(output), string(api.NotFound)) {
			o.t.Errorf("the backup cannot tell of %s: %v: %s", name.Reference, err, output)
		}
	})
	return paid
}
