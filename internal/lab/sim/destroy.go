package sim

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/disk/reserve"
)

// past is what has been done to a machine's data.
type past struct {
	backups []backup
	flips   []flip
	// tainted is set once the folder has held a flipped byte, or files of different ages.
	tainted bool
	// logFlipped is set once a byte of a log file has been made wrong. Only that may leave it with its tail cut.
	logFlipped bool
	// lostFile is set once it, or a backup that may be put in its place, has lost a file of the log.
	lostFile bool

	lives  map[uint64]*life // by Raft ID
	lastID uint64
}

type backup struct {
	disk    *memdisk.Disk
	flips   []flip
	tainted bool
}

// flip is a byte that was made wrong.
type flip struct {
	file   string
	offset int64
	wrong  byte
}

func (p *past) onRename(from, to string) {
	for i := range p.flips {
		if p.flips[i].file == from {
			p.flips[i].file = to
		}
	}
}

func (m *machine) byteAt(name string, offset int64) (value byte, exists bool) {
	f, err := m.drive.disk.Open(name)
	if err != nil {
		return 0, false
	}
	defer f.Close()
	var one [1]byte
	n, _ := f.ReadAt(one[:], offset)
	return one[0], n == 1
}

// rotten reports whether a flipped byte is still on the disk.
func (m *machine) rotten() bool {
	m.past.flips = slices.DeleteFunc(m.past.flips, func(f flip) bool {
		value, exists := m.byteAt(f.file, f.offset)
		return !exists || value != f.wrong
	})
	return len(m.past.flips) > 0
}

// identity is the Raft ID that the folder can be trusted with, or zero, and the
// commit index that it would restart from.
func (m *machine) identity() (id, commit uint64) {
	onDisk, trusted, hasTailCut := m.durable()
	var local wire.Local
	if !trusted || hasTailCut || proto.Unmarshal(onDisk.Local, &local) != nil || m.rotten() {
		return 0, 0
	}
	life := m.past.lives[local.RaftId]
	if life == nil || life.spoiled || life.forgotten != nil || life.retiring != nil && life.retiring == m.process {
		return 0, 0
	}
	if life.lostThrough > m.ledger.state.Cluster().GetTrim().GetIndex() {
		return 0, 0
	}
	if life.traceless && onDisk.Counter < life.promised.counter {
		return 0, 0 // a start has cut off a flipped byte as a torn tail, and no pulse has shown that yet
	}
	return local.RaftId, onDisk.Commit
}

// mayRelapse reports whether a power cut could bring back a file that marks the folder as unsound.
func (m *machine) mayRelapse() bool {
	return slices.ContainsFunc([]string{"log-doubt", "log-suspect"}, m.drive.disk.RemovalUnsynced)
}

// canSpare reports whether the design tolerates the loss of a machine's data. It
// does while a majority of the listed voters stay whole, under a roster that they all know.
func (w *world) canSpare(victim *machine) bool {
	roster, whole, listed := w.ledger.roster(), 0, 0
	for _, m := range w.machines {
		member := roster.Member(m.name)
		if member.GetReplica() || member == nil && !w.operator.adding[m.number] {
			continue
		}
		listed++
		if m == victim || member.GetVoter() == 0 || w.operator.removing[m.number] || m.contested() || m.mayRelapse() {
			continue
		}
		if id, commit := m.identity(); id == member.Voter && commit >= roster.Index {
			whole++
		}
	}
	return whole > listed/2 && len(w.ledger.state.Cluster().Conf.VotersOutgoing) == 0
}

// spoil stops a machine whose data is about to be destroyed.
func (m *machine) spoil(traceless bool) {
	m.kill()
	for _, life := range m.past.lives {
		life.spoiled, life.traceless = true, traceless
	}
}

func (m *machine) wipe() {
	m.spoil(false)
	m.drive.disk = memdisk.New()
	m.past.flips, m.past.tainted = nil, false
}

func (m *machine) backUp() {
	const kept = 3
	m.past.backups = append(m.past.backups, backup{m.drive.disk.Clone(), slices.Clone(m.past.flips), m.past.tainted})
	m.past.backups = m.past.backups[max(len(m.past.backups)-kept, 0):]
}

func (m *machine) oldBackup() *memdisk.Disk {
	b := pick(m.random, m.past.backups...)
	for _, f := range b.flips {
		if !slices.Contains(m.past.flips, f) { // or each restore would double the list
			m.past.flips = append(m.past.flips, f)
		}
	}
	m.past.tainted = m.past.tainted || b.tainted
	return b.disk
}

func (m *machine) restoreIntoEmpty() {
	m.spoil(false)
	m.drive.disk = m.oldBackup().Copy()
}

// restoreInPlace leaves no trace if the counter's copy in a name was lagging.
func (m *machine) restoreInPlace() {
	m.spoil(true)
	m.drive.disk.Overwrite(m.oldBackup())
	m.past.tainted = true
}

// flipByte damages any file that holds data, most often a large one.
func (m *machine) flipByte() {
	names, err := m.drive.disk.List()
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, reserve.Prefix) })
	var bytes int64
	for _, name := range names {
		bytes += m.sizeOf(name)
	}
	if err != nil || bytes == 0 {
		return
	}
	offset := m.random.Int64N(bytes)
	if m.chance(0.3) {
		names, offset = shuffled(m.random, names), m.random.Int64N(200)
	}
	for _, name := range names {
		if m.flipAt(name, offset) {
			return
		}
		offset -= m.sizeOf(name)
	}
}

func (m *machine) flipAt(name string, offset int64) (exists bool) {
	value, exists := m.byteAt(name, offset)
	if !exists {
		return false
	}
	mask := byte(1) << m.random.IntN(8)
	if err := m.drive.disk.FlipByte(name, offset, mask); err != nil {
		m.failf("flipping a byte: %v", err)
	}
	m.past.logFlipped = m.past.logFlipped || strings.HasPrefix(name, "log-")
	m.tell("byte %d of %s is flipped on %s", offset, name, m)
	m.past.flips, m.past.tainted = append(m.past.flips, flip{name, offset, value ^ mask}), true
	for _, life := range m.past.lives {
		life.traceless = true
	}
	return true
}

// flipLastAppend damages what a power cut may have left with no proof of its sync.
func (m *machine) flipLastAppend() {
	const lastBytes = 150
	if name := m.lastSegment(); name != "" {
		offset := m.sizeOf(name) - 1 - m.random.Int64N(min(lastBytes, m.sizeOf(name)))
		if m.flipAt(name, offset); m.chance(0.7) {
			m.flipAt(name, offset+1)
		}
	}
}

// lastSegment is the name of the log's newest file, if it has one.
func (m *machine) lastSegment() (last string) {
	names, err := m.drive.disk.List()
	if err != nil {
		m.failf("listing the folder: %v", err)
	}
	for _, name := range names {
		if strings.HasPrefix(name, "log-segment-") {
			last = max(last, name)
		}
	}
	return last
}

func (m *machine) sizeOf(name string) (size int64) {
	f, err := m.drive.disk.Open(name)
	if err == nil {
		defer f.Close()
		size, err = f.Size()
	}
	if err != nil {
		m.failf("measuring %s: %v", name, err)
	}
	return size
}
