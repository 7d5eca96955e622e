package reserve

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

const testBytes = pieces * 100

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refilled(t *testing.T, folder disk.FS) *Reserve {
	t.Helper()
	r, err := Open(folder, testBytes)
	check(t, err)
	check(t, r.Refill())
	return r
}

func write(folder disk.FS, name string, bytes int) (written int, err error) {
	f, err := folder.Create(name)
	if err != nil {
		return 0, err
	}
	written, err = f.WriteAt(make([]byte, bytes), 0)
	return written, errors.Join(err, f.Close())
}

func TestTheLogLeavesHalfForTheRest(t *testing.T) {
	d := memdisk.New()
	refilled(t, d)
	d.SetCapacity(d.Used())
	r := refilled(t, d) // as after a restart
	if written, err := write(r.Half(), "log", testBytes); !disk.IsFull(err) || written != testBytes/2 || !r.Short() {
		t.Fatalf("the log wrote %d bytes, and then got %v; short: %v", written, err, r.Short())
	}
	if free, err := r.Whole().Free(); free != testBytes/2 {
		t.Fatalf("the rest may write %d bytes: %v", free, err)
	}
	_, err := write(r.Whole(), "index", testBytes/2)
	check(t, err)

	d.SetCapacity(d.Used() + 2*testBytes - 1)
	if err := r.Refill(); err != nil || !r.Short() || d.Used() != testBytes {
		t.Fatalf("a disk that is still nearly full holds %d bytes: %v", d.Used(), err)
	}
	d.SetCapacity(d.Used() + 2*testBytes)
	check(t, r.Refill())
	if free, err := r.Free(); free != testBytes || r.Short() || d.Used() != 2*testBytes {
		t.Fatalf("once there is room the disk holds %d bytes, with %d free: %v", d.Used(), free, err)
	}
}

func TestAWriteReleasesNoMoreThanItNeeds(t *testing.T) {
	d := memdisk.New()
	r := refilled(t, d)
	for _, name := range []string{"a", "b", "c"} {
		d.SetCapacity(d.Used()) // something else takes whatever is free
		_, err := write(r.Half(), name, 10)
		check(t, err)
	}
	if r.held != pieces-3 {
		t.Fatalf("%d pieces are left", r.held)
	}
}

func TestPiecesThatLostTheirSpaceAreMadeAgain(t *testing.T) {
	d := memdisk.New()
	refilled(t, d)
	_, err := write(d, pieceName(3), 0)
	check(t, errors.Join(err, d.Remove(pieceName(7))))
	if refilled(t, d); d.Used() != testBytes {
		t.Fatalf("the reserve has %d bytes", d.Used())
	}
}

// failing is a folder whose files can neither sync nor allocate.
type failing struct {
	disk.FS
	err   error
	syncs int
}

type failingFile struct {
	disk.File
	folder *failing
}

func (d *failing) Create(name string) (disk.File, error) {
	f, err := d.FS.Create(name)
	return failingFile{f, d}, err
}

func (f failingFile) Allocate(int64) error { return f.folder.err }

func (f failingFile) Sync() error {
	f.folder.syncs++
	return f.folder.err
}

func TestASyncThatFindsTheDiskFullIsNotTriedAgain(t *testing.T) {
	d := &failing{FS: memdisk.New(), err: syscall.ENOSPC}
	refilled(t, d.FS)
	r, err := Open(d, testBytes)
	check(t, err)
	f, err := r.Whole().Create("log")
	check(t, err)
	if err := f.Sync(); !disk.IsFull(err) || d.syncs != 1 {
		t.Fatalf("after %d syncs: %v", d.syncs, err)
	}
}

func TestAFailureToAllocate(t *testing.T) {
	for cause, short := range map[error]bool{syscall.EOPNOTSUPP: false, syscall.EDQUOT: true} {
		d := memdisk.New()
		r := refilled(t, &failing{FS: d, err: cause})
		if names, _ := d.List(); r.Short() != short || len(names) > 0 {
			t.Errorf("after %q the folder holds %v; short: %v", cause, names, r.Short())
		}
	}
}

// linked is a folder of which each file has a second name, so that removing one frees nothing.
type linked struct{ disk.FS }

func (l linked) Remove(name string) error { return l.Rename(name, "snapshot-"+name) }

func TestAHardLinkDoesNotHoldTheReserve(t *testing.T) {
	d := memdisk.New()
	r := refilled(t, linked{d})
	d.SetCapacity(d.Used())
	_, err := write(r.Whole(), "index", testBytes)
	check(t, err)
}

// inodeless is a folder that gets no inode back for a file, as when another program holds that open.
type inodeless struct {
	disk.FS
	exhausted bool
}

func (l *inodeless) Create(name string) (disk.File, error) {
	if l.exhausted {
		return nil, syscall.ENOSPC
	}
	return l.FS.Create(name)
}

func TestWithNoInodeFreeAPieceBecomesTheNewFile(t *testing.T) {
	d := &inodeless{FS: memdisk.New()}
	r := refilled(t, d)
	d.exhausted = true
	for made, folder := range append(slices.Repeat([]disk.FS{r.Half()}, pieces/2), slices.Repeat([]disk.FS{r.Whole()}, pieces/2)...) {
		name := fmt.Sprint("file-", made)
		_, err := write(folder, name, 10)
		check(t, err)
		check(t, disk.WithFile(d, name, func(_ disk.File, size int64) error {
			if size != 10 {
				t.Errorf("%s has %d bytes", name, size)
			}
			return nil
		}))
		if made < pieces/2-1 {
			continue
		}
		if _, err := write(r.Half(), "log", 1); !disk.IsFull(err) {
			t.Fatalf("the log took more than its half: %v", err)
		}
	}
}

// snapshotted is a folder whose snapshot keeps every piece's space. A removed file keeps its own until it is closed.
type snapshotted struct {
	*memdisk.Disk
	twins int
}

func (*snapshotted) SnapshotsNamedBlocks() bool { return true }

func (s *snapshotted) Open(string) (disk.File, error) { return nil, syscall.EIO } // so no piece is emptied

func (s *snapshotted) Remove(name string) error {
	if name == twinName {
		return s.Rename(name, fmt.Sprint("twin-", s.twins))
	}
	return s.Rename(name, "snapshot-"+name)
}

func (s *snapshotted) Create(name string) (disk.File, error) {
	f, err := s.Disk.Create(name)
	if err != nil || name != twinName {
		return f, err
	}
	s.twins++
	return emptiedByClose{f}, nil
}

type emptiedByClose struct{ disk.File }

func (f emptiedByClose) Close() error { return errors.Join(f.Truncate(0), f.File.Close()) }

func TestASnapshotHoldsNoneOfTheTwins(t *testing.T) {
	d := &snapshotted{Disk: memdisk.New()}
	r := refilled(t, d)
	d.SetCapacity(d.Used())
	if written, err := write(r.Half(), "log", testBytes); !disk.IsFull(err) || written != testBytes/4 {
		t.Fatalf("the log wrote %d bytes, and then got %v", written, err)
	}
	_, err := write(r.Whole(), "index", testBytes/4)
	check(t, err)
}
