package state

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// A saved snapshot is one file for the checkpoint, and one for each page of
// gateways. A page's name holds its version, so saving a later snapshot writes
// only what changed, and the old one stays whole until the checkpoint is replaced.
const (
	checkpointFile = "state-checkpoint"
	pagePrefix     = "state-gateways-"
)

const pageDecoders = 4

// ErrNoCheckpoint means that the folder holds no whole snapshot.
var ErrNoCheckpoint = errors.New("no usable checkpoint")

// ErrNewerFormat means that only a later release can use a checkpoint.
var ErrNewerFormat = errors.New("a newer release wrote it")

func pageFile(number int, version uint64) string {
	return fmt.Sprintf("%s%05d-%d", pagePrefix, number, version)
}

// Load reads the saved snapshot.
func Load(folder disk.FS) (Snapshot, error) {
	snapshot := Snapshot{Checkpoint: &wire.Checkpoint{}}
	if err := readMessage(folder, checkpointFile, snapshot.Checkpoint); err != nil {
		return Snapshot{}, err
	}
	if err := CheckFormat(snapshot.Checkpoint); err != nil {
		return Snapshot{}, err
	}
	var err error
	if snapshot.Pages, err = loadPages(folder, snapshot.Checkpoint.PageVersions); err != nil {
		return Snapshot{}, err
	}
	return snapshot, nil
}

// loadPages decodes each page while it reads the next, since decoding takes about as long as a fast disk does.
// Only the caller's goroutine touches the disk, and the result does not depend on the others' order.
func loadPages(folder disk.FS, versions []uint64) ([]*Page, error) {
	pages, failures := make([]*Page, len(versions)), make([]error, len(versions))
	var decoders errgroup.Group
	decoders.SetLimit(pageDecoders)
	for number, version := range versions {
		data, err := readFile(folder, pageFile(number, version))
		if err != nil {
			failures[number] = err
			break
		}
		decoders.Go(func() error {
			var encoded wire.GatewayPage
			if failures[number] = proto.Unmarshal(data, &encoded); failures[number] == nil {
				pages[number], failures[number] = DecodePage(number, &encoded)
			}
			return nil
		})
	}
	_ = decoders.Wait() // the first failure by number is the one to give
	return pages, cmp.Or(failures...)
}

// checkpointOf gives a checkpoint the LevelNeeded as its format, so that a release
// which cannot read the log refuses the checkpoint too.
func checkpointOf(index uint64, cluster *wire.Cluster) *wire.Checkpoint {
	return &wire.Checkpoint{Format: uint32(LevelNeeded(cluster)), Index: index, Cluster: cluster}
}

// CheckFormat fails for a checkpoint that this release cannot use.
func CheckFormat(c *wire.Checkpoint) error {
	if c.GetFormat() > uint32(record.NewestLevel) {
		return fmt.Errorf("the checkpoint has format %d, and this release reads formats 1 to %d; %w", c.Format, record.NewestLevel, ErrNewerFormat)
	}
	if cluster := c.GetCluster(); c.GetFormat() == 0 || len(cluster.GetLogId()) != len(api.LogID{}) || len(cluster.IndexKey) != len(Founding{}.IndexKey) ||
		len(cluster.Roster.GetMembers()) == 0 || cluster.Conf == nil {
		return errors.New("the checkpoint is incomplete")
	}
	return nil
}

func readFile(folder disk.FS, name string) ([]byte, error) {
	data, err := disk.ReadChecked(folder, name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged) {
		return nil, fmt.Errorf("%w: %w", ErrNoCheckpoint, err)
	}
	return data, err
}

func readMessage(folder disk.FS, name string, into proto.Message) error {
	data, err := readFile(folder, name)
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, into)
}

// Save stores the snapshot. previous is the one that the folder holds, if any.
func (s Snapshot) Save(folder disk.FS, previous Snapshot) error {
	_, err := s.BeginSave(previous).Step(folder, math.MaxInt)
	return err
}

// Saving is a Save in steps. Until the last, the folder holds the previous snapshot.
type Saving struct {
	Snapshot Snapshot
	pages    []int              // the changed ones that have not been begun
	file     *disk.CheckedWrite // nil between files
	last     bool               // the checkpoint has been begun
}

// BeginSave writes nothing yet. No other save may come between its steps.
func (s Snapshot) BeginSave(previous Snapshot) *Saving {
	saving := &Saving{Snapshot: s}
	for number, page := range s.Pages {
		if number >= len(previous.Pages) || previous.Pages[number].Version != page.Version {
			saving.pages = append(saving.pages, number)
		}
	}
	return saving
}

// Step writes and syncs at most maxBytes. After an error the save must be begun again.
func (s *Saving) Step(folder disk.FS, maxBytes int) (done bool, err error) {
	for maxBytes > 0 {
		if s.file == nil {
			if s.file, err = s.nextFile(); err != nil {
				return false, err
			}
		}
		written, err := s.file.Step(folder, maxBytes)
		if err != nil || !s.file.Done() {
			return false, err
		}
		if s.last {
			return true, s.Snapshot.removeOtherPages(folder)
		}
		s.file, maxBytes = nil, maxBytes-written
	}
	return false, nil
}

func (s *Saving) nextFile() (*disk.CheckedWrite, error) {
	if s.last = len(s.pages) == 0; s.last {
		return beginMessage(checkpointFile, s.Snapshot.Checkpoint)
	}
	number := s.pages[0]
	page := s.Snapshot.Pages[number]
	s.pages = s.pages[1:]
	return beginMessage(pageFile(number, page.Version), page.Encode())
}

func beginMessage(name string, m proto.Message) (*disk.CheckedWrite, error) {
	data, err := proto.Marshal(m)
	if err != nil {
		return nil, err
	}
	return disk.NewCheckedWrite(name, data)
}

func (s Snapshot) removeOtherPages(folder disk.FS) error {
	current := make(map[string]bool, len(s.Pages))
	for number, page := range s.Pages {
		current[pageFile(number, page.Version)] = true
	}
	return disk.RemoveMatching(folder, func(name string) bool { return strings.HasPrefix(name, pagePrefix) && !current[name] })
}

// HoldsCheckpoint reports whether the folder has a checkpoint's file, usable or not.
func HoldsCheckpoint(folder disk.FS) (bool, error) {
	names, err := folder.List()
	return slices.Contains(names, checkpointFile), err
}

// Files is how many files a saved snapshot has.
func (s Snapshot) Files() int { return len(s.Checkpoint.GetPageVersions()) + 1 }

// CheckFile reads one of them, and fails with ErrNoCheckpoint if it is damaged or missing.
func (s Snapshot) CheckFile(folder disk.FS, number int) error {
	name, into := checkpointFile, proto.Message(&wire.Checkpoint{})
	if versions := s.Checkpoint.GetPageVersions(); number < len(versions) {
		name, into = pageFile(number, versions[number]), &wire.GatewayPage{}
	}
	_ = disk.WithFile(folder, name, func(f disk.File, size int64) error { // the read meets any trouble again
		f.DropStalePages(0, size)
		return nil
	})
	return readMessage(folder, name, into)
}
