package outbox_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

var modelSeeds = flag.Uint64("seeds", 24, "how many seeds the model test plays")

// A seed picks the requests and the faults. The order of goroutines within one simulated moment is left to chance.
func TestThreeOutboxesPayEachTransferOnceThroughEveryFault(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, seed)
				defer m.close()
				m.play(m.strike)
			})
		})
	}
}

func (m *model) play(strike func()) {
	for range 400 {
		if m.random.IntN(8) == 0 {
			strike()
		} else {
			m.trade()
		}
		time.Sleep(time.Duration(m.random.IntN(1<<m.random.IntN(11))) * time.Millisecond)
	}
	m.finish()
}

// model is a merchant with three outboxes, and all that it has been told.
type model struct {
	t      *testing.T
	random *rand.Rand
	log    *fakelog.Log
	proxy  *unrulyProxy
	boxes  []*replica
	// forgets lets trims forget IDs at once, which alone may make a transfer too old.
	forgets bool
	// turnedDown has the references that were put at an outbox that held them as too old. Only those may get a void unasked.
	turnedDown map[string]bool

	names     []outbox.Name
	cancelled map[string]bool
	answers   []outbox.Transfer
	// past has the whole log of each epoch that has ended, and backups any that may be restored.
	past    map[uint64][]api.Record
	backups []fakelog.Backup
	// restores are in their order.
	restores []restore
}

// restore is the log just before one, and just after.
type restore struct{ before, after []api.Record }

type replica struct {
	*outbox.Outbox
	cfg outbox.Config
	folder
	copies []folder
}

// folder is a disk, and the names that an outbox has accepted on it.
type folder struct {
	disk *memdisk.Disk
	owes map[outbox.Name]bool
	// brieflyKept has the names that it has held under a short Keep.
	brieflyKept map[outbox.Name]bool
}

func (f folder) clone() folder {
	return folder{f.disk.Clone(), maps.Clone(f.owes), maps.Clone(f.brieflyKept)}
}

func emptyFolder() folder {
	return folder{memdisk.New(), map[outbox.Name]bool{}, map[outbox.Name]bool{}}
}

func (r *replica) owe(names ...outbox.Name) {
	for _, name := range names {
		if r.owes[name] = true; r.cfg.Keep < day {
			r.brieflyKept[name] = true
		}
	}
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), log: fakelog.New(), forgets: seed%4 == 3, cancelled: map[string]bool{}, turnedDown: map[string]bool{}}
	m.past, m.backups = map[uint64][]api.Record{}, append(m.backups, m.log.Copy())
	m.log.Turn.Store(int64(3*time.Second) * int64(min(seed%5, 1))) // some logs state none
	cluster := m.log.Cluster()
	m.proxy = &unrulyProxy{Transport: cluster.Transports[0], random: rand.New(rand.NewPCG(seed, 1))}
	cluster.Transports, cluster.Timeout = []client.Transport{m.proxy}, 2*time.Second
	for i := range 3 {
		box := &replica{cfg: outbox.Config{
			Init: true, Cluster: cluster, Key: fakelog.Key, Unordered: i == 0, Log: slog.New(slog.DiscardHandler),
			Keep: []time.Duration{day, 5 * time.Second}[m.random.IntN(2)], CheckEvery: 3 * time.Second,
		}.Sized(16, 20_000)}
		m.start(box, emptyFolder())
		m.boxes = append(m.boxes, box)
	}
	return m
}

// start abandons the outbox's present disk, so nothing that it does as it closes is kept.
func (m *model) start(box *replica, on folder) {
	if box.Outbox != nil {
		must(m.t, box.Close())
	}
	box.folder, box.cfg.Dir = on, m.t.TempDir()
	box.owe(slices.Collect(maps.Keys(on.owes))...)
	var err error
	box.Outbox, err = outbox.Open(box.cfg.On(on.disk))
	must(m.t, err)
}

func (m *model) close() {
	for _, box := range m.boxes {
		_ = box.Close()
	}
	m.proxy.late.Wait()
}

func (m *model) strike() {
	switch box := m.boxes[m.random.IntN(len(m.boxes))]; m.random.IntN(12) {
	case 0, 1: // a power cut
		left := box.clone()
		left.disk.PowerLoss(m.random)
		m.start(box, left)
	case 2:
		m.start(box, emptyFolder())
	case 3, 4:
		box.copies = append(box.copies, box.clone())
	case 5: // an old copy, which may be of another outbox that still runs
		if copies := m.boxes[m.random.IntN(len(m.boxes))].copies; len(copies) > 0 {
			m.start(box, copies[m.random.IntN(len(copies))].clone())
		}
	case 6:
		m.log.Trim(!m.forgets || m.random.IntN(2) == 0)
	case 7:
		m.backups = append(m.backups, m.log.Copy())
	case 8:
		m.log.SetDown(true) // so that the epoch ends with these records
		before := m.log.Records()
		m.past[m.log.Epoch()] = before
		m.log.RestoreFrom(m.backups[m.random.IntN(len(m.backups))])
		m.restores = append(m.restores, restore{before, m.log.Records()})
		m.log.SetDown(false)
	case 9:
		_, err := box.Prune(m.t.Context(), outbox.Pruning{Before: time.Now().Add(-10 * time.Second)})
		must(m.t, err)
		maps.DeleteFunc(box.owes, func(name outbox.Name, _ bool) bool { return !box.Holds(name.Reference) })
	default:
		m.log.SetDown(m.random.IntN(3) == 0)
	}
}

func (m *model) trade() {
	box := m.boxes[m.random.IntN(len(m.boxes))]
	if len(m.names) == 0 || m.random.IntN(4) == 0 {
		age := time.Duration(m.random.IntN(1<<m.random.IntN(23))) * time.Millisecond
		m.names = append(m.names, outbox.Name{Reference: fmt.Sprint("sale-", len(m.names)), Created: time.Now().Add(-age).UTC().Truncate(time.Millisecond)})
	}
	name := m.names[len(m.names)-1-m.random.IntN(min(len(m.names), 1<<m.random.IntN(7)))] // recent ones most often
	switch m.random.IntN(6) {
	case 0:
		m.cancelled[name.Reference] = true
		box.owe(name)
		m.checkLoss(box, m.hear(box.Cancel(name)))
	case 1, 2:
		_, logged := m.find(name)
		if transfer, err := box.Get(name); !client.HasReason(err, outbox.Unconfirmed) && (logged || !client.HasReason(err, api.NotFound)) {
			if transfer.Position != 0 && box.Holds(name.Reference) { // it answers for what it has found in the log
				box.owe(name)
			}
			m.checkLoss(box, m.hear(transfer, err))
		}
	default:
		box.owe(name)
		m.checkLoss(box, m.put(box, name))
	}
}

func (m *model) put(box *replica, name outbox.Name) outbox.Transfer {
	var before outbox.Transfer
	if box.Holds(name.Reference) {
		before, _ = box.Get(name)
	}
	transfer := m.hear(box.Put(name, []byte(name.Reference)))
	if before.State == outbox.TooOld || transfer.State == outbox.TooOld {
		m.turnedDown[name.Reference] = true
	}
	return transfer
}

func (m *model) hear(transfer outbox.Transfer, err error) outbox.Transfer {
	m.t.Helper()
	if err != nil && transfer.Refusal() == nil || transfer.State == outbox.Conflict || transfer.State == outbox.TooOld && !m.forgets {
		m.t.Fatalf("the merchant was told %+v, %v", transfer, err)
	}
	m.answers = append(m.answers, transfer)
	return transfer
}

// find returns a name's record in the present log.
func (m *model) find(name outbox.Name) (api.Record, bool) {
	id, err := api.DeriveID(name.Reference, name.Created)
	must(m.t, err)
	records := m.log.Records()
	if i := slices.IndexFunc(records, func(r api.Record) bool { return r.ID == id }); i >= 0 {
		return records[i], true
	}
	return api.Record{}, false
}

// finish requires each outbox to settle all that it has accepted, with no help but for what it calls lost.
func (m *model) finish() {
	m.log.SetDown(false)
	m.proxy.calm()
	time.Sleep(time.Minute)
	for _, box := range m.boxes {
		lost, err := box.List(outbox.Lost, "")
		must(m.t, err)
		for _, transfer := range lost {
			m.checkLoss(box, transfer)
			m.put(box, transfer.Name)
		}
	}
	time.Sleep(time.Minute)
	for _, box := range m.boxes {
		for name := range box.owes {
			if m.cancelled[name.Reference] && m.wasPaid(name) && !box.Holds(name.Reference) {
				continue // its void has lost, and it never had the payload
			}
			transfer := m.hear(box.Get(name))
			if r, logged := m.find(name); transfer.State != outbox.TooOld && (!logged || !tells(transfer, r)) {
				m.t.Fatalf("an outbox ends with %+v, and the log with %+v", transfer, r)
			}
		}
	}
	m.past[m.log.Epoch()] = m.log.Records()
	m.checkHistory(m.past)
	for i, box := range m.boxes {
		name := outbox.Name{Reference: fmt.Sprint("last-", i), Created: time.Now().UTC().Truncate(time.Millisecond)}
		m.put(box, name)
		time.Sleep(10 * time.Second)
		if r, logged := m.find(name); !logged || r.Void || !tells(m.hear(box.Get(name)), r) {
			m.t.Fatalf("outbox %d does not pay a new transfer: the log has %+v", i, r)
		}
	}
}

func (m *model) wasPaid(name outbox.Name) bool {
	return slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(m.past))...), func(r api.Record) bool { return string(r.Payload) == name.Reference })
}

// checkLoss allows Lost only once a restore has undone the transfer's payment, and only if its payload had cause
// to go before that: a short Keep on this folder, or a void that an earlier restore has undone.
func (m *model) checkLoss(box *replica, transfer outbox.Transfer) {
	if transfer.State != outbox.Lost {
		return
	}
	dropped := box.brieflyKept[transfer.Name]
	for _, r := range m.restores {
		if dropped && r.undid(transfer.ID, false) {
			return
		}
		dropped = dropped || r.undid(transfer.ID, true)
	}
	m.t.Fatalf("nothing has given it cause to lose %+v", transfer)
}

func (r restore) undid(id api.ID, void bool) bool {
	is := func(r api.Record) bool { return r.ID == id && r.Void == void }
	return slices.ContainsFunc(r.before, is) && !slices.ContainsFunc(r.after, is)
}

func tells(transfer outbox.Transfer, r api.Record) bool {
	return r.ID == transfer.ID && r.Position == transfer.Position &&
		(transfer.State == outbox.Cancelled && r.Void || transfer.State == outbox.Committed && string(r.Payload) == transfer.Reference)
}

func (m *model) checkHistory(epochs map[uint64][]api.Record) {
	references, told := map[api.ID]string{}, map[outbox.State]int{}
	for _, a := range m.answers {
		references[a.ID] = a.Reference
		if told[a.State]++; a.State != outbox.Committed && a.State != outbox.Cancelled {
			continue
		}
		if a.Position == 0 || a.Position > uint64(len(epochs[a.Epoch])) || !tells(a, epochs[a.Epoch][a.Position-1]) {
			m.t.Fatalf("the log of that epoch does not bear out %+v", a)
		}
	}
	for epoch, records := range epochs {
		seen := map[string]bool{}
		for _, r := range records {
			reference := references[r.ID]
			if seen[reference] || r.Void && !m.cancelled[reference] && !m.turnedDown[reference] || !r.Void && string(r.Payload) != reference {
				m.t.Fatalf("epoch %d should not hold %+v, which is for %q", epoch, r, reference)
			}
			seen[reference] = true
		}
	}
	// A last trim that forgets a new void makes all too old that has waited through the restores.
	if told[outbox.Committed] == 0 && told[outbox.TooOld] == 0 || told[outbox.Cancelled] == 0 {
		m.t.Fatalf("the run shows too little: %v", told)
	}
}

// unrulyProxy delays requests and answers. It also repeats writes, long afterwards, and passes on a refusal for one that has committed.
type unrulyProxy struct {
	client.Transport
	late sync.WaitGroup

	mu     sync.Mutex
	random *rand.Rand // nil once it behaves
}

func (p *unrulyProxy) calm() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.random = nil
}

// sometimes returns a time of up to most, or more often zero.
func (p *unrulyProxy) sometimes(most time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.random == nil || p.random.IntN(5) > 0 {
		return 0
	}
	return 1 + time.Duration(p.random.Int64N(int64(most)))
}

func (p *unrulyProxy) passOn(ctx context.Context, count int, send func() ([]api.Result, uint64, error)) ([]api.Result, uint64, error) {
	if delay := p.sometimes(20 * time.Second); delay > 0 {
		p.late.Go(func() { time.Sleep(delay); _, _, _ = send() })
		if p.sometimes(1) > 0 {
			return nil, 0, api.Errorf(api.NoLeader, "this is the answer to another copy")
		}
	}
	pause.For(ctx, p.sometimes(time.Second))
	results, epoch, err := send()
	if pause.For(ctx, p.sometimes(3*time.Second)); ctx.Err() != nil {
		return nil, 0, ctx.Err()
	} else if err == nil && p.sometimes(1) > 0 {
		results = slices.Repeat([]api.Result{{Outcome: api.Refused, Reason: api.NoLeader, RetryAfterMS: 100}}, count)
	}
	return results, epoch, err
}

func (p *unrulyProxy) Write(ctx context.Context, writes []api.Write) ([]api.Result, uint64, error) {
	return p.passOn(ctx, len(writes), func() ([]api.Result, uint64, error) { return p.Transport.Write(ctx, writes) })
}

func (p *unrulyProxy) WriteOrdered(ctx context.Context, order api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	return p.passOn(ctx, len(writes), func() ([]api.Result, uint64, error) { return p.Transport.WriteOrdered(ctx, order, writes) })
}

func (p *unrulyProxy) LookupOwn(ctx context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	defer pause.For(ctx, p.sometimes(time.Second))
	return p.Transport.LookupOwn(ctx, request)
}
