//go:build extras

package kafka

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

const (
	logSeeds, readersOfEachKind, rounds = 4, 6, 24
	// groupsLeave is how long a Kafka group keeps its leases, before which it cannot be moved.
	groupsLeave = 11 * time.Second
)

// transfer is a record of the model. No two have the same payload, whatever their epochs.
type transfer struct {
	gateway int
	payload string
}

// history is one log's seeded run of trims, backups and restores. Each of its readers draws its own steps between them.
type history struct {
	*site
	random    *rand.Rand
	transfers []transfer
	epoch     uint64
	archived  bool
	dir       string
	backups   []backup
	readers   []*reader
	seen      *tally
}

type backup struct {
	dir       string
	epoch     uint64
	transfers []transfer
	archived  bool
}

// tally counts the cases that the histories have reached.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (t *tally) add(what string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[what]++
}

func TestInManyHistoriesEachRecordIsDeliveredOrNamed(t *testing.T) {
	t.Parallel()
	seen := &tally{counts: map[string]int{}}
	var logs sync.WaitGroup
	for seed := range uint64(logSeeds) {
		logs.Go(func() { t.Run(fmt.Sprint(seed), func(t *testing.T) { newHistory(t, seed, seen).run() }) })
	}
	logs.Wait()
	t.Log(seen.counts)
	wanted := []string{"own cursor: undoes", "own cursor: gives up a trim", "assigned: stale commit is refused"}
	for _, kind := range []kind{savedCursor, assigned, subscribed} {
		for _, what := range []string{"reads the archive", "names a record", "undoes", "skips a trim", "moves back", "moves forward"} {
			wanted = append(wanted, string(kind)+": "+what)
		}
	}
	for _, what := range wanted {
		if seen.counts[what] == 0 && !t.Failed() {
			t.Errorf("no history had this case: %s", what)
		}
	}
}

func newHistory(t *testing.T, seed uint64, seen *tally) *history {
	h := &history{site: newSite(t, cluster.Options{Validators: 1}), random: rand.New(rand.NewPCG(seed, 0)), epoch: api.FirstEpoch, dir: t.TempDir(), seen: seen}
	for i := range uint64(readersOfEachKind * len(kinds)) {
		h.readers = append(h.readers, h.newReader(fmt.Sprint("reader-", i), kinds[i%uint64(len(kinds))], rand.New(rand.NewPCG(seed, 1+i))))
	}
	return h
}

func (h *history) run() {
	for round := 1; round <= rounds && !h.t.Failed(); round++ {
		switch draw := h.random.IntN(10); {
		case round == rounds/3 || round == rounds:
			time.Sleep(groupsLeave)
			h.each((*reader).move)
		case draw < 3 && len(h.transfers) > 0:
			h.trimSome()
		case draw < 5:
			h.backUp()
		case draw < 7 && len(h.backups) > 0:
			h.restoreSome()
		case draw == 7 && !h.archived:
			h.command(api.Command{SetArchive: &api.SetArchive{Location: "file://" + h.t.TempDir(), NoEncryption: true}})
			h.archived = true
			h.awaitArchive()
		}
		h.writeSome()
		h.each((*reader).step)
	}
	h.each((*reader).finish)
}

func (h *history) each(step func(*reader)) {
	var readers sync.WaitGroup
	for _, r := range h.readers {
		readers.Go(func() { step(r); r.check() })
	}
	readers.Wait()
}

// writeSome favours the first gateways, so that some shards are quiet.
func (h *history) writeSome() {
	for range 1 + h.random.IntN(4) {
		h.written++
		next := transfer{h.random.IntN(1 + h.random.IntN(len(h.gateways))), fmt.Sprint("transfer-", h.written)}
		entry := &client.Entry{Payload: []byte(next.payload)}
		must(h.t, h.gateways[next.gateway].Write(h.t.Context(), entry))
		if h.transfers = append(h.transfers, next); entry.Result.Position != uint64(len(h.transfers)) {
			h.t.Fatalf("record %d is at position %d", len(h.transfers), entry.Result.Position)
		}
	}
}

func (h *history) awaitArchive() {
	if h.archived {
		clustertest.Weir(h.t, h.Cluster, "archive", "status", "--wait", "1m")
	}
}

// backUp brings the epoch's backup up to date, since retention follows that, and keeps a copy of it.
func (h *history) backUp() {
	dir, copied := filepath.Join(h.dir, fmt.Sprint("backup-", h.epoch)), h.t.TempDir()
	clustertest.Weir(h.t, h.Cluster, "backup", dir)
	must(h.t, os.CopyFS(copied, os.DirFS(dir)))
	h.backups = append(h.backups, backup{copied, h.epoch, slices.Clone(h.transfers), h.archived})
}

func (h *history) trimSome() {
	h.backUp()
	h.awaitArchive()
	clustertest.Weir(h.t, h.Cluster, "trim", "--through", fmt.Sprint(len(h.transfers)-h.random.IntN(min(3, len(h.transfers)))), "--yes")
}

// restoreSome may pick the backup of a restore that was given up.
func (h *history) restoreSome() {
	from := h.backups[len(h.backups)-1-h.random.IntN(min(3, len(h.backups)))]
	for _, r := range h.readers {
		for _, b := range r.shards {
			b.strayed = b.strayed || from.epoch != h.epoch
		}
	}
	h.epoch, h.transfers, h.archived = clustertest.Restore(h.t, h.Cluster, from.dir), slices.Clone(from.transfers), from.archived
	h.weir.AcceptEpoch(h.epoch)
	h.addToken()
	h.awaitArchive()
}
