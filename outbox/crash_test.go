//go:build extras

package outbox_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/outbox"
)

var (
	crashes = flag.Int("crashes", 12, "how often to kill the outbox or cut its power")
	seed    = flag.Uint64("seed", 1, "chooses the crashes")
)

const tills = 16

// receipts is what the tills were told.
type receipts struct {
	mu        sync.Mutex
	ids       map[string]api.ID // by reference
	cancelled map[string]bool
	accepted  atomic.Int64
}

// till puts one transfer after another, each until it is answered, and tries to cancel a few.
func (m *merchant) till(name int, told *receipts, closing *atomic.Bool) {
	insist := func(method, reference string) (transfer outbox.Transfer, status int) {
		for m.t.Context().Err() == nil && status == 0 {
			status = m.call(method, "/v1/outbox/"+reference, reference+strings.Repeat(" ", 200), &transfer)
			time.Sleep(2 * time.Millisecond)
		}
		return transfer, status
	}
	for n := 1; !closing.Load() && m.t.Context().Err() == nil; n++ {
		reference := fmt.Sprintf("till%d-%d", name, n)
		transfer, status := insist(http.MethodPut, reference)
		accepted, cancelled := status == http.StatusOK || status == http.StatusAccepted, false
		if accepted && name == 0 && n%10 == 0 {
			for status = http.StatusAccepted; status == http.StatusAccepted; {
				_, status = insist(http.MethodDelete, reference+"?wait=10ms")
			}
			accepted, cancelled = status == http.StatusOK || status == http.StatusConflict, status == http.StatusOK
		}
		if !accepted && m.t.Context().Err() == nil {
			m.t.Errorf("%s got status %d", reference, status)
		}
		told.mu.Lock()
		if cancelled {
			told.cancelled[reference] = true
		} else {
			told.ids[reference] = transfer.ID
		}
		told.mu.Unlock()
		told.accepted.Add(1)
	}
}

// startDoomed starts an outbox, and returns the function that cuts its power.
func (m *merchant) startDoomed(ordered bool, seed uint64) (cut func()) {
	text, err := json.Marshal(doomed{Dir: m.dir, Listen: m.listen, Token: m.token, KeyFile: m.keyFile, Endpoints: m.URLs(), LogID: m.LogID(), Ordered: ordered, Seed: seed})
	must(m.t, err)
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), doomedVariable+"="+string(text), "GORACE=atexit_sleep_ms=0")
	power, err := cmd.StdinPipe()
	must(m.t, err)
	m.launch(cmd)
	return func() {
		m.running = nil
		must(m.t, power.Close())
		must(m.t, cmd.Wait())
		store := filepath.Join(m.dir, "store")
		must(m.t, os.RemoveAll(store))
		must(m.t, os.Rename(store+spared, store))
	}
}

// The full check is: go test -tags extras ./outbox -run Crashes -crashes 100 -v
func TestEveryAcceptedTransferIsInTheLogOnceThroughCrashes(t *testing.T) {
	t.Run("unordered", func(t *testing.T) { testCrashes(t, false) })
	t.Run("ordered", func(t *testing.T) { testCrashes(t, true) })
}

func testCrashes(t *testing.T, ordered bool) {
	t.Parallel()
	// Slow syncs mean that a crash usually finds writes in flight.
	m := newMerchant(t, cluster.Options{Lab: true, Disk: cluster.Disk{Sync: 10 * time.Millisecond}})
	flags := []string{"--check-every", "1s", fmt.Sprint("--ordered=", ordered)}
	told := &receipts{ids: map[string]api.ID{}, cancelled: map[string]bool{}}
	var (
		open    sync.WaitGroup
		closing atomic.Bool
	)
	t.Cleanup(open.Wait)
	for name := range tills {
		open.Go(func() { m.till(name, told, &closing) })
	}

	all, backup := []int{0, 1, 2}, filepath.Join(t.TempDir(), "backup")
	random, elections, undone := rand.New(rand.NewPCG(*seed, 0)), 0, uint64(0)
	busy := func() { // for a time that the seed chooses, in transfers
		target := told.accepted.Load() + 20 + random.Int64N(400)
		waitFor(t, "the tills", func() bool { return told.accepted.Load() >= target })
	}
	for crash := range *crashes {
		end := m.kill
		if crash%2 == 0 {
			end = m.startDoomed(ordered, random.Uint64())
		} else {
			m.start(flags...)
		}
		// One crash in five comes while the outbox is starting.
		if random.IntN(5) == 0 {
			time.Sleep(time.Duration(random.IntN(80)) * time.Millisecond)
		} else {
			busy()
		}
		outageFrom, outageTo := *crashes/6, *crashes/6+max(*crashes/10, 2)
		switch {
		case crash == outageFrom:
			must(t, m.PowerLoss(random.Uint64(), all...))
		case crash == outageTo:
			must(t, m.Restart(all...))
			must(t, m.WaitReady(t.Context()))
		case crash > outageFrom && crash < outageTo:
		case crash == *crashes/2:
			m.run("backup", backup)
		case crash == *crashes*3/4:
			waitFor(t, "commits that the backup lacks", func() bool { return m.status().OldestWaitingMS < 100 })
			undone = m.lastPosition()
			must(t, m.Wipe(all...))
			m.run(m.KeepingRights("restore", backup, "--config", m.ConfigPath(0))...)
			must(t, m.Restart(all...))
			must(t, m.WaitReady(t.Context()))
		case crash%4 == 1:
			leader, err := m.Leader(t.Context())
			must(t, err)
			must(t, m.Kill(leader))
			must(t, m.Restart(leader))
			must(t, m.WaitReady(t.Context()))
			elections++
		}
		end()
	}
	m.start(flags...)
	busy()
	closing.Store(true)
	open.Wait()
	waitFor(t, "an empty outbox", func() bool { status := m.status(); return status.Waiting+status.Cancelling == 0 && status.Epoch > 1 })

	info := m.checkLog(told, ordered)
	kept := info.Recoveries[0].KeptThrough
	if kept == 0 || undone <= kept || len(told.cancelled) == 0 {
		t.Errorf("the test was too gentle: the restore kept %d of %d, and %d were cancelled", kept, undone, len(told.cancelled))
	}
	t.Logf("%d crashes, half of them power cuts; %d leaders killed; the restore undid %d commits or more; %d transfers, and %d cancelled",
		*crashes, elections, undone-kept, len(told.ids), len(told.cancelled))
}

func (m *merchant) reader() *client.Client {
	reader, err := client.New(client.Config{LogID: m.LogID(), Endpoints: m.URLs(), Token: m.Token()})
	must(m.t, err)
	m.t.Cleanup(func() { _ = reader.Close() })
	return reader
}

func (m *merchant) lastPosition() uint64 {
	page, err := m.reader().Read(m.t.Context(), client.Query{Limit: 1})
	must(m.t, err)
	return page.Last
}

// checkLog checks that the log holds each accepted transfer once, and nothing else,
// and that the outbox states its position.
func (m *merchant) checkLog(told *receipts, ordered bool) api.Info {
	reader, last := m.reader(), m.lastPosition()
	seen, latest, voids := map[string]bool{}, map[int]int{}, 0
	var previous outbox.Transfer
	for record, err := range reader.Tail(m.t.Context(), 1) {
		must(m.t, err)
		if record.Void {
			if voids++; record.Position == last {
				break
			}
			continue
		}
		reference := strings.TrimSpace(string(record.Payload))
		if seen[reference] || told.ids[reference] != record.ID {
			m.t.Fatalf("position %d holds %s under %s; seen before: %t; cancelled: %t; its till was told %s",
				record.Position, reference, record.ID, seen[reference], told.cancelled[reference], told.ids[reference])
		}
		var till, n int
		_, err = fmt.Sscanf(reference, "till%d-%d", &till, &n)
		if must(m.t, err); ordered && n < latest[till] {
			m.t.Fatalf("%s is out of order at position %d", reference, record.Position)
		}
		var stated outbox.Transfer
		if m.call(http.MethodGet, "/v1/outbox/"+reference, "", &stated); stated.Position != record.Position || stated.AcceptedAt.Before(previous.AcceptedAt) {
			m.t.Fatalf("%+v is at position %d, after %+v", stated, record.Position, previous)
		}
		if seen[reference], latest[till], previous = true, n, stated; record.Position == last {
			break
		}
	}
	if len(seen) != len(told.ids) || voids != len(told.cancelled) {
		m.t.Fatalf("the log holds %d of %d accepted transfers, and %d of %d voids", len(seen), len(told.ids), voids, len(told.cancelled))
	}
	info, err := reader.Info(m.t.Context())
	must(m.t, err)
	return info
}
