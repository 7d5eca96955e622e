package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// payloadTag starts every payload, and a serial number follows it. That lets the
// checks follow a write through messages and disks without knowing their formats.
var payloadTag = []byte("\xf7weir\x9d")

// write is one gateway's ID.
type write struct {
	gateway *gateway
	id      api.ID
	// follows, if set, must be earlier in the log.
	follows *content
	// position is zero until something shows that the ID has committed. Winner may
	// be known only later.
	position uint64
	winner   *content
	// void is set once the gateway has tried to cancel it.
	void *content
	// voided is whether the void won, once anything has shown that.
	voided *bool
	// receipted is set once an attempt has been told that it was the one to commit.
	receipted bool
	// tooOld, once that has been answered, is the last position that it may have.
	tooOld  *uint64
	expired *expiry
}

// content is a payload or a void, sent under an ID.
type content struct {
	*write
	serial  int
	payload []byte

	accepted []*attempt
	// possible counts the attempts that have not been ruled out as the one to commit.
	possible int
	lost     bool // to another payload, by a validator's word

	holders uint32 // a bit for each machine that has ever synced it
	// Once it has committed, proposed is when its entry was first sent.
	proposed, majority time.Duration
}

// ledger is the truth: the one log, as far as any validator has applied it or
// any receipt has claimed, and all that the gateways have sent.
type ledger struct {
	// joinEpoch is what the operator has put in the configurations.
	joinEpoch uint64

	w        *world
	contents []*content
	voids    voids
	bundles  map[[api.SignatureBytes]byte]*bundle

	// state and marks follow the committed entries, from index 0.
	state     *state.State
	marks     []record.Mark
	configs   []config
	lastBatch record.Description
	// quorum is the smallest majority that the cluster has had.
	quorum int
	// copies is the same for a majority of all validators, which is more while some have not rejoined after a recovery.
	copies int

	at map[uint64]*write
	// last is the highest position that is known to be committed.
	last uint64

	bounds  []boundChange
	leaders map[uint64]uint64 // the run that led each term
	// proposed is when each entry was first sent.
	proposed map[logEnd]time.Duration
	// highestApplied is the furthest that any validator has come. Checks in
	// deferred wait for the ledger to reach such an index.
	highestApplied uint64
	deferred       map[uint64][]func()
}

// config is Raft's voters from an index on.
type config struct {
	index uint64
	*raftpb.ConfState
}

func newLedger(w *world) ledger {
	return ledger{
		w: w, state: &state.State{}, marks: []record.Mark{{}}, quorum: math.MaxInt, copies: math.MaxInt,
		at: map[uint64]*write{}, leaders: map[uint64]uint64{}, proposed: map[logEnd]time.Duration{},
		deferred: map[uint64][]func(){}, bundles: map[[api.SignatureBytes]byte]*bundle{},
	}
}

func (l *ledger) roster() *wire.Roster { return l.state.Cluster().GetRoster() }
func (l *ledger) applied() record.Mark { return l.marks[len(l.marks)-1] }

func (l *ledger) newContent(of *write, size int) *content {
	c := &content{write: of, serial: len(l.contents)}
	c.payload = binary.LittleEndian.AppendUint32(bytes.Clone(payloadTag), uint32(c.serial))
	// Mostly noise, so that it weighs on the disks, with enough zeros for a batch to be compressed.
	filler := make([]byte, size)
	var seed [32]byte
	copy(seed[:], c.payload)
	_, _ = rand.NewChaCha8(seed).Read(filler[:size*3/4]) // it never fails
	c.payload = append(c.payload, filler...)
	l.contents = append(l.contents, c)
	return c
}

// contentsIn finds the payloads and voids in any bytes.
func (l *ledger) contentsIn(data []byte) (found []*content) {
	found = l.voids.in(data)
	for {
		if _, data, _ = bytes.Cut(data, payloadTag); len(data) < 4 {
			return found
		}
		if serial := int(binary.LittleEndian.Uint32(data)); serial < len(l.contents) {
			found = append(found, l.contents[serial])
		}
	}
}

func (l *ledger) onSynced(m *machine, contents []*content) {
	for _, c := range contents {
		c.holders |= 1 << m.number
		if c.majority == 0 && bits.OnesCount32(c.holders) >= l.quorum {
			c.majority = l.w.now
		}
	}
}

// place records that an ID holds a position.
func (l *ledger) place(of *write, position uint64, witness string) {
	if other := l.at[position]; other != nil && other != of || position == 0 {
		l.w.failf("%s puts ID %s at position %d, which is not its place", witness, of.id, position)
	}
	if of.position != 0 && of.position != position {
		l.w.failf("%s puts ID %s at position %d, and it is at %d already", witness, of.id, position, of.position)
	}
	if of.tooOld != nil && position > *of.tooOld {
		l.w.failf("%s puts ID %s at position %d, though it was too old for any after %d", witness, of.id, position, *of.tooOld)
	}
	of.position, l.at[position], l.last = position, of, max(l.last, position)
}

// theLog is the witness of what Raft has committed, which no client may have been told of yet.
const theLog = "the log"

// commit records that a payload holds a position.
func (l *ledger) commit(c *content, position uint64, witness string) {
	l.place(c.write, position, witness)
	if holders := bits.OnesCount32(c.holders); holders < l.quorum || holders < l.copies && witness != theLog {
		l.w.failf("%s shows position %d, which is durable on only %d disks", witness, position, holders)
	}
	if c.winner != nil && c.winner != c {
		l.w.failf("%s shows another payload at position %d", witness, position)
	}
	c.winner = c
	l.checkExpiry(c, witness)
	l.checkVoid(c.write, c == c.void, witness)
	l.checkFate(c)
}

func (l *ledger) checkFate(c *content) {
	if c.winner == c && (c.possible == 0 || c.lost) {
		l.w.failf("position %d holds a write that was refused, invalid or a duplicate at every attempt", c.position)
	}
}

// observe compares what a process has newly applied with the one log.
func (l *ledger) observe(p *process) {
	if l.state.Cluster() == nil {
		if p.node.State.Cluster() == nil {
			return
		}
		l.state.Restore(p.node.State.Snapshot())
		l.onCluster()
	}
	l.highestApplied = max(l.highestApplied, p.node.State.Index())
	for p.node.State.Index() > l.applied().Index {
		entries := p.committedEntries(l.applied().Index + 1)
		if len(entries) == 0 {
			break // its copy is damaged, so another will have to show it
		}
		l.extend(entries)
	}
	if applied, _ := p.node.Reader.Applied(); applied != p.compared {
		// What a process replays at its start is left to the readers.
		if p.compared != 0 && applied > p.compared {
			l.read(p, max(p.compared+1, p.node.Reader.First()), int(applied-p.compared))
		}
		p.compared = applied
	}
}

func (l *ledger) extend(committed []*raftpb.Entry) {
	for _, e := range committed {
		l.append(e)
		for _, check := range l.deferred[e.GetIndex()] {
			check()
		}
		delete(l.deferred, e.GetIndex())
	}
}

// onceAt runs a check as soon as the ledger has reached an index. It lags while
// the only validators that have applied an entry hold damaged copies of it.
func (l *ledger) onceAt(index uint64, check func()) {
	if index <= l.applied().Index {
		check()
	} else {
		l.deferred[index] = append(l.deferred[index], check)
	}
}

// committedEntries asks as a backup would, but in no time.
func (p *process) committedEntries(from uint64) (entries []*raftpb.Entry) {
	var read job
	p.workers.external = &read
	p.node.Serve(&wire.Fetch{Piece: wire.Fetch_ENTRIES, At: from}, func(f *wire.Fetched) { entries = f.Entries })
	if p.workers.external = nil; read.work != nil {
		read.work()
		read.done()
	}
	return entries
}

func (l *ledger) append(e *raftpb.Entry) {
	mark := record.Mark{Index: e.GetIndex(), Term: e.GetTerm(), Position: l.applied().Position}
	l.checkFormat(e)
	before := l.state.Cluster()
	applied, err := l.state.Apply(e)
	if err != nil {
		l.w.failf("entry %d: %v", mark.Index, err)
	}
	if applied.Ran != nil {
		l.w.checkRun(e)
	}
	if l.state.Cluster() != before {
		l.checkAge(before, l.state.Cluster())
		l.onCluster()
	}
	if level := l.state.Level(); level > before.Level() {
		l.checkAllRead(level)
	}
	var entry []api.Record
	for position, r := range l.recordsOf(e).From(0) {
		if mark.Position++; position != mark.Position {
			l.w.failf("position %d follows position %d", position, mark.Position-1)
		}
		g := l.state.Gateways.ByNumber(r.Gateway)
		if r.KeyVersion <= g.Retired {
			l.w.failf("position %d is signed with key %d of %s, which was retired earlier in the log", position, r.KeyVersion, g.Name)
		}
		l.checkFloors(position, r)
		entry = append(entry, api.Record{
			Position: position, Gateway: g.Name, ID: r.ID, KeyVersion: r.KeyVersion, Payload: r.Payload, Signature: r.Signature, Void: r.Void, Bundle: r.Bundle,
		})
		l.checkRecord(&entry[len(entry)-1], theLog)
		l.checkOrder(l.at[position])
		l.at[position].winner.proposed = l.proposed[logEnd{mark.Term, mark.Index}]
	}
	l.checkBundles(entry)
	l.marks = append(l.marks, mark)
}

func (l *ledger) recordsOf(e *raftpb.Entry) record.Records {
	batch, err := record.Open(e)
	if err != nil {
		l.w.failf("%v", err)
	}
	records, err := batch.Records()
	if err != nil {
		l.w.failf("%v", err)
	}
	return records
}

func (l *ledger) onCluster() {
	cluster := l.state.Cluster()
	if horizon, trim := cluster.GetHorizon().GetPosition(), cluster.Trim.GetPosition(); horizon > trim {
		l.w.failf("the horizon is at %d, and the trim point at %d", horizon, trim)
	} else if horizon > 0 && horizon < trim {
		l.w.reach("horizon behind the trim point")
	}
	if !state.AwaitsRejoins(cluster) { // no write commits meanwhile
		l.quorum, l.copies = min(l.quorum, cluster.Roster.Majority()), min(l.copies, state.Copies(cluster, cluster.Roster, nil))
	}
	l.configs = append(l.configs, config{l.state.Index(), cluster.Conf})
	if n := len(l.bounds); n > 0 { // it was held until now, even if no request came to see that
		l.bounds[n-1].heldAt = l.w.now
	}
	l.bounds = append(l.bounds, boundChange{index: l.state.Index(), writes: cluster.MaxBacklog})
}

func (l *ledger) checkRecord(r *api.Record, witness string) {
	found := l.contentsIn(r.Payload)
	if r.Void {
		found = l.voids.in(r.Signature)
	}
	if len(found) != 1 || found[0].id != r.ID || found[0].gateway.name != r.Gateway || !bytes.Equal(found[0].payload, r.Payload) {
		l.w.failf("%s shows a record at position %d that no gateway sent", witness, r.Position)
	}
	b := l.bundles[[api.SignatureBytes]byte(r.Signature)]
	if b == nil && r.Bundle != (api.BundlePlace{}) || b != nil && (r.Bundle.Bundle != api.Bundle{Count: uint16(len(b.contents)), Seed: b.seed} || b.contents[r.Bundle.Index] != found[0]) {
		l.w.failf("%s gives position %d the place %+v, which it was not signed in", witness, r.Position, r.Bundle)
	}
	l.commit(found[0], r.Position, witness)
}

// read checks a stretch of a validator's log, and returns the position after it.
func (l *ledger) read(p *process, from uint64, limit int) (next uint64) {
	next = from
	var latest api.Time
	_, err := p.node.Reader.Scan(from, limit, api.Filter{}, func(r *api.Record) {
		if !r.Time.IsZero() {
			if r.Time.Before(latest.Time) && !l.w.clocksMayMislead() {
				l.w.failf("%s dates position %d at %v, after one at %v", p, r.Position, r.Time, latest)
			}
			latest = r.Time
		}
		if r.Position != next {
			l.w.failf("%s gives position %d in place of %d", p, r.Position, next)
		}
		next++
		l.checkRecord(r, p.name)
	})
	l.checkReadError(p, err)
	return next
}

// lookUp checks that a validator that has applied a write finds it, and reports
// whether it could tell.
func (l *ledger) lookUp(p *process, of *write) bool {
	r, ok, err := p.node.Reader.Lookup(of.gateway.name, of.id)
	switch failure, _ := errors.AsType[*api.Error](err); {
	case failure != nil && failure.Reason == api.TooOld:
		l.w.reach("lookup behind the horizon")
		l.checkTooOld(p, of, failure.FirstPosition-1)
		return true
	case failure != nil && strings.Contains(failure.Message, ids.ErrRebuilding.Error()):
		l.w.reach("lookup of an ID that was only in memory")
	case err != nil:
		l.checkReadError(p, err)
	case !ok:
		l.w.failf("%s does not find the write at position %d", p, of.position)
	case r.Trimmed:
		l.w.reach("lookup below the trim point")
		l.place(of, r.Position, p.name)
		l.checkVoid(of, r.Void, p.name)
	default:
		l.checkRecord(&r, p.name)
	}
	return err == nil
}

func (l *ledger) checkReadError(p *process, err error) {
	failure, _ := errors.AsType[*api.Error](err)
	if err != nil && (failure == nil || failure.Reason != api.Trimmed && !p.past.tainted && !p.diskFailed && !p.refusesRightly(failure)) {
		l.w.failf("%s cannot read from a sound disk: %v", p, err)
	}
}
