package bulk

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/atomicfile"
)

const (
	noteVersion = 2
	noteSuffix  = ".run"
	reachSuffix = ".reach"
	hashBytes   = 8
	sectorBytes = 512
)

// maxNoted bounds a note at 128 MiB. Later lines are known only by their number. Tests lower it.
var maxNoted uint64 = 1 << 24

// lineHash stands for a payload. Two that collide cause a question or a conflict,
// since the cluster compares the payloads themselves.
type lineHash uint64

func hashOf(payload []byte) lineHash {
	sum := sha256.Sum256(payload)
	return lineHash(binary.BigEndian.Uint64(sum[:]))
}

// heading is a note's first line.
type heading struct {
	Version int `json:"version"`
	// First names the run, and is its first write's ID. Each later write's is one higher.
	First   api.ID    `json:"first_id"`
	Started time.Time `json:"started"`
	// Source stands for the path of the file that the run read, if it was given one.
	Source string `json:"source,omitempty"`
	// ApartFrom names the runs that the user has called other jobs, so that they need not ask in turn.
	ApartFrom []api.ID `json:"apart_from,omitempty"`
	fingerprint
}

// fingerprint describes the first lines of an input. In a heading it is of a whole file.
type fingerprint struct {
	Lines  int    `json:"lines,omitempty"`
	Digest string `json:"digest,omitempty"`
}

// note is the file that stands for a run from before its first write until after
// its last: a heading in JSON, and then the hash of each payload that has been
// given an ID, in the order of the IDs. A hash is synced before its line is sent,
// so the note lists all that the run may have put in the log.
type note struct {
	heading
	path string
	// sent is the hashes that earlier runs left.
	sent []lineHash
	// reach covers every line of its input that a run with a full note may have sent. It is
	// in a file beside the note, which release 0.2.0 did not write.
	reach fingerprint
	// active is when a run last worked on it.
	active time.Time
	// going is whether another process is working on it now.
	going bool

	// file is set, and locked, while this process works on the run. The lock is how
	// a run still going is told from an unfinished one.
	file *os.File
	size int64
	next uint64 // the number of the next ID to give
	// unsure is how many IDs the file had room for when it was read, with those that a power cut left blank.
	unsure uint64
	syncs  syncer
}

// nthID counts up from an ID. A UUIDv7 keeps its time, since its last 62 bits are random.
func nthID(first api.ID, n uint64) (id api.ID) {
	low, carry := bits.Add64(binary.BigEndian.Uint64(first[8:]), n, 0)
	binary.BigEndian.PutUint64(id[:8], binary.BigEndian.Uint64(first[:8])+carry)
	binary.BigEndian.PutUint64(id[8:], low)
	return id
}

func readNote(path string) (*note, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	n := &note{path: path, active: info.ModTime()}
	first, hashes, _ := bytes.Cut(text, []byte("\n"))
	if err := json.Unmarshal(first, &n.heading); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if n.Version != noteVersion {
		return nil, fmt.Errorf("%s has version %d, and this weir reads version %d", path, n.Version, noteVersion)
	}
	n.sent, n.unsure = parseHashes(hashes, int64(len(first)+1)), uint64(len(hashes)/hashBytes)
	n.next, n.size = uint64(len(n.sent)), int64(len(first)+1+len(n.sent)*hashBytes)
	if !n.full() {
		return n, nil
	}
	if text, err = os.ReadFile(path + reachSuffix); errors.Is(err, fs.ErrNotExist) {
		n.reach = n.fingerprint
	} else if err = cmp.Or(err, json.Unmarshal(text, &n.reach)); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path+reachSuffix, err)
	}
	return n, nil
}

// parseHashes reads the part of a note that begins at an offset. What was never synced may be cut
// short, or be zeros after a power cut. No line from there on was sent.
func parseHashes(text []byte, offset int64) []lineHash {
	hashes := make([]lineHash, len(text)/hashBytes)
	for i := range hashes {
		if hashes[i] = lineHash(binary.BigEndian.Uint64(text[i*hashBytes:])); hashes[i] != 0 {
			continue
		}
		// The zeros may begin with a sector, and so within the hash before.
		at := i * hashBytes
		if into := int((offset + int64(at)) % sectorBytes); i > 0 && into > 0 && into < hashBytes && len(bytes.Trim(text[at-into:at], "\x00")) == 0 {
			i--
		}
		return hashes[:i]
	}
	return hashes
}

// readGained returns the hashes that another process has added since the note was last read,
// and finds out whether one is still working on it. The caller is alone in the folder.
func (n *note) readGained() ([]lineHash, error) {
	file, err := os.Open(n.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	if n.going = errors.Is(err, syscall.EWOULDBLOCK); err != nil && !n.going {
		return nil, err
	}
	text, err := io.ReadAll(io.NewSectionReader(file, n.size, int64(maxNoted)*hashBytes))
	if err != nil {
		return nil, err
	}
	gained := parseHashes(text, n.size)
	n.size += int64(len(gained)) * hashBytes
	return gained, nil
}

// createNote makes a new run's note durable. It is whole and locked before it has
// a name that another process looks for.
func createNote(dir string, h heading) (*note, error) {
	h.Version, h.First, h.Started = noteVersion, client.NewID(), time.Now()
	text, err := json.Marshal(h)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "new-")
	if err != nil {
		return nil, err
	}
	n := &note{heading: h, path: filepath.Join(dir, h.First.String()+noteSuffix), file: file}
	if err = errors.Join(tryLock(file), n.write(append(text, '\n')), file.Sync()); err == nil {
		err = errors.Join(os.Rename(file.Name(), n.path), syncDir(dir))
	}
	if err != nil {
		os.Remove(file.Name())
		file.Close()
		return nil, err
	}
	return n, nil
}

// add gives the next IDs to payloads, which are among the lines that reach covers, and
// returns the first one's number. They may be sent once the file has been synced.
func (n *note) add(hashes []lineHash, reach fingerprint) (number uint64, err error) {
	if n.next+uint64(len(hashes)) >= maxNoted && reach.Lines > n.reach.Lines {
		text, err := json.Marshal(reach)
		if err = cmp.Or(err, atomicfile.Write(n.path+reachSuffix, text, 0o600), syncDir(filepath.Dir(n.path))); err != nil {
			return 0, err
		}
		n.reach = reach
	}
	number = n.next
	var text []byte
	for _, h := range hashes {
		if n.next++; n.next <= maxNoted {
			text = binary.BigEndian.AppendUint64(text, uint64(h))
		}
	}
	return number, n.write(text)
}

// rewrite readies a note that an earlier run left for more lines. That run's sync may have failed,
// after which Linux keeps the bytes readable, but stores them only if they are written again.
func (n *note) rewrite() error {
	text := make([]byte, 0, len(n.sent)*hashBytes)
	for _, h := range n.sent {
		text = binary.BigEndian.AppendUint64(text, uint64(h))
	}
	if _, err := n.file.WriteAt(text, n.size-int64(len(text))); err != nil {
		return err
	}
	return errors.Join(n.file.Truncate(n.size), n.sync())
}

// syncer lets one sync run at a time, and remembers a failure, which Linux reports only once.
type syncer struct {
	sync.Mutex
	failure error
}

// syncFile is how a note reaches the disk. Tests replace it.
var syncFile = (*os.File).Sync

// sync is safe for concurrent use.
func (n *note) sync() error {
	n.syncs.Lock()
	defer n.syncs.Unlock()
	if n.syncs.failure == nil {
		n.syncs.failure = syncFile(n.file)
	}
	return n.syncs.failure
}

func (n *note) write(text []byte) error {
	written, err := n.file.WriteAt(text, n.size)
	n.size += int64(written)
	return err
}

// full reports whether earlier runs may have sent lines that the note does not list.
func (n *note) full() bool { return uint64(len(n.sent)) >= maxNoted }

// expire begins a run's end, and remove completes it. The note is dated so that it can no longer be
// resumed unasked. It is then harmless if a power cut brings it back, and its removal needs no sync,
// during which a kill would leave a failed command with nothing to stop its repeat.
func (n *note) expire() error {
	return errors.Join(os.Chtimes(n.path, time.Time{}, time.Unix(0, 0)), syncFile(n.file))
}

// forget ends a run for good: the same input will be new writes.
func (n *note) forget() error {
	defer n.file.Close()
	if err := n.expire(); err != nil {
		return err
	}
	return n.remove()
}

// remove leaves the file open, so that its blocks are freed at the command's exit and not before.
func (n *note) remove() error {
	err := os.Remove(n.path)
	if err == nil {
		os.Remove(n.path + reachSuffix) // most runs have none
	}
	return err
}

// release leaves the note for a later run.
func (n *note) release() error {
	return errors.Join(os.Chtimes(n.path, time.Time{}, time.Now()), n.file.Close())
}

func tryLock(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
