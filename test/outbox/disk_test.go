//go:build extras && linux

package outbox

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/weirlog/weir/outbox"
)

const roomy = "size=4g,nr_inodes=100000"

func (s *site) files(patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		found, err := filepath.Glob(s.folder() + "/store/" + pattern)
		must(s.t, err)
		paths = append(paths, found...)
	}
	return paths
}

// spoil does the same harm to each of the files. A running outbox may have removed them meanwhile.
func (s *site) spoil(paths ...string) {
	how, where := pick(s, "flip", "flip", "flip near the end", "cut", "remove"), s.random.Float64()
	for _, path := range paths {
		data, err := os.ReadFile(path)
		at := int(where * float64(len(data)))
		if how == "flip near the end" {
			at = len(data) - 1 - int(where*float64(min(len(data), 300)))
		}
		s.t.Logf("  %s %s at %d of %d", how, filepath.Base(path), at, len(data))
		switch {
		case err != nil:
		case how == "remove" || len(data) == 0:
			err = os.Remove(path)
		case how == "cut":
			err = os.Truncate(path, int64(at))
		default:
			var file *os.File
			if file, err = os.OpenFile(path, os.O_WRONLY, 0); err == nil {
				_, err = file.WriteAt([]byte{data[at] ^ 4}, int64(at))
				err = errors.Join(err, file.Close())
			}
		}
		if !errors.Is(err, fs.ErrNotExist) {
			must(s.t, err)
		}
	}
}

// spoilOneCopy may cost payloads, and nothing else. A run always harms the same one of the two copies.
func (s *site) spoilOneCopy(side string) {
	kind, which := pick(s, "*.journal"+side, "*.book"+side, "*.catalog"+side, "*.index", "marker*"), s.random.Float64()
	harm := func() {
		if paths := s.files(kind); len(paths) > 0 {
			if kind == "*.journal.a" {
				allow(&s.mayLose)
			}
			s.spoil(paths[int((1-which*which)*float64(len(paths)))%len(paths)])
		}
	}
	if s.coin() {
		s.mayExit.Store(true)
		harm()
		s.linger()
		harm = func() {}
	}
	s.whileDown(s.coin(), harm)
	s.recovered()
}

// recovered waits for the outbox, which from then on has no cause to exit.
func (s *site) recovered() {
	s.t.Helper()
	s.awaitUp()
	s.mayExit.Store(false)
}

// refusesToStart waits until the outbox answers, or has failed to start twice.
func (s *site) refusesToStart() (refuses bool) {
	before := s.exits.Load()
	s.await("a start or a refusal", func() bool { refuses = s.exits.Load() >= before+2; return refuses || s.up() })
	return refuses
}

func (s *site) notices() []string { return s.files("FORGOTTEN") }

// spoilBothCopies lets the outbox forget references, if it says so. The merchant then writes those off.
func (s *site) spoilBothCopies() {
	kind, saved := pick(s, "*.journal.b", "*.book.b", "*.catalog.b"), s.t.TempDir()
	var paths []string
	s.busy.Lock()
	defer s.busy.Unlock()
	s.commitOne() // or nothing could tell two journals that are cut alike from a crash
	s.whileDown(true, func() {
		if paths = s.files(kind); len(paths) > 0 {
			b := paths[s.random.IntN(len(paths))]
			paths = []string{strings.TrimSuffix(b, "b") + "a", b}
			allow(&s.mayLose)
			s.mayExit.Store(true)
			must(s.t, os.CopyFS(saved, os.DirFS(s.folder()+"/store")))
			s.spoil(paths...)
		}
	})
	if s.refusesToStart() {
		s.t.Log("  it refuses to start, and gets the files back")
		s.whileDown(true, func() {
			for _, path := range paths {
				if data, err := os.ReadFile(filepath.Join(saved, filepath.Base(path))); err == nil {
					must(s.t, os.WriteFile(path, data, 0o600))
				}
			}
		})
	}
	s.await("a commit or a notice", func() bool { return len(s.notices()) > 0 || s.tryCommit() })
	s.eachOf(s.all(), func(t *transfer) {
		t.forgotten = s.askAside(http.MethodGet, t, patience, 0).unknown() && len(s.notices()) > 0
	})
	if len(s.notices()) > 0 {
		allow(&s.lostChanges)
	}
	s.t.Logf("  the notices are %v", s.notices())
	s.await("a commit once the notices are deleted", func() bool {
		for _, notice := range s.notices() {
			must(s.t, os.RemoveAll(notice))
		}
		return s.tryCommit()
	})
	s.recovered()
}

// meanwhile crosses a fault of the disk with one of the cluster. It calls during in an outage, and otherwise after that fault.
func (s *site) meanwhile(during func()) {
	other := pick(s, "nothing", "an outage", "a trim", "validators")
	switch s.t.Log("  with", other); other {
	case "an outage":
		s.proxy.close()
		defer s.proxy.listen()
	case "a trim":
		s.trim()
	case "validators":
		s.killValidators()
	}
	during()
}

// failReads takes the whole disk away for a while, which may cost nothing.
func (s *site) failReads() {
	s.mayExit.Store(true)
	must(s.t, os.WriteFile(s.dir+"/no-reads", nil, 0o600))
	s.meanwhile(func() {
		if s.linger(); s.coin() {
			s.whileDown(s.coin(), func() {})
		}
		s.linger()
	})
	must(s.t, os.Remove(s.dir+"/no-reads"))
	if s.commitOne(); len(s.notices()) > 0 {
		s.t.Error("the outbox has taken failed reads for damage")
	}
	s.recovered()
}

// hideStore is a mount that has failed.
func (s *site) hideStore() {
	store, empty := s.folder()+pick(s, "", "/store"), s.coin()
	s.mayExit.Store(true)
	s.whileDown(s.coin(), func() {
		if must(s.t, os.Rename(store, s.disk+"/hidden")); empty {
			must(s.t, os.Mkdir(store, 0o700))
		}
	})
	s.meanwhile(func() {
		if !s.refusesToStart() {
			s.t.Fatal("the outbox has started without its store")
		}
	})
	s.whileDown(true, func() { must(s.t, errors.Join(os.RemoveAll(store), os.Rename(s.disk+"/hidden", store))) })
	s.recovered()
}

// The kinds of folder that may take the right one's place.
const copiedFiles, unusedFolder = "a copy of the files", "an unused folder"

// oldCopy runs a copy that lacks a committed transfer, puts the later references to it, and then puts the right folder back.
func (s *site) oldCopy(kind string) {
	old, right, source := s.disk+"/old", s.disk+"/right", s.folder()
	if kind == unusedFolder {
		source = s.unused()
	}
	backlog := s.coin()
	if backlog { // so that the copy has transfers that have never left
		s.proxy.close()
		s.linger()
	}
	s.whileDown(s.coin(), func() { must(s.t, os.CopyFS(old, os.DirFS(source))) })
	if backlog {
		s.proxy.listen()
	}
	known := len(s.all())
	pick(s, s.linger, s.linger, s.restore, s.trim)()
	s.busy.Lock()
	defer s.busy.Unlock()
	s.commitOne()
	s.readLog()
	s.settle()
	s.eachOf(s.all(), func(t *transfer) { t.late = t.late || s.ask(http.MethodGet, t, patience).State == outbox.Lost })
	paid := s.paidAround(known)
	other := pick(s, "nothing", "a trim", "validators", "a trim and validators")
	if strings.Contains(other, "a trim") {
		s.trim()
	}
	if strings.Contains(other, "validators") {
		s.killValidators()
	}
	outage := s.coin()
	s.t.Log("  with", other, "and an outage:", outage)
	s.whileDown(s.coin(), func() {
		if must(s.t, errors.Join(os.Rename(s.folder(), right), os.Rename(old, s.folder()))); outage {
			s.proxy.close()
		}
	})
	s.awaitUp()
	s.eachOf(paid, func(t *transfer) {
		s.askAside(http.MethodDelete, t, patience, 0)
	})
	later := slices.DeleteFunc(slices.Clone(s.all()[known:]), func(t *transfer) bool { _, accepted := t.accepted(); return !accepted })
	slices.Reverse(later)
	s.eachOf(later, func(t *transfer) { s.askAside(http.MethodPut, t, patience, 0) })
	if outage {
		s.proxy.listen()
	}
	s.settle()
	s.eachOf(paid, func(t *transfer) {
		if a := s.askAside(http.MethodGet, t, patience, 0); a.State != outbox.Committed && a.Reason != outbox.Unconfirmed {
			s.t.Errorf("%s does not know that %s is in the log:%v", kind, t.reference, a)
		}
	})
	s.linger()
	s.whileDown(s.coin(), func() {
		must(s.t, errors.Join(os.RemoveAll(s.folder()), os.Rename(right, s.folder())))
	})
	s.awaitUp()
}

// paidAround returns the transfers near one that are in the log.
func (s *site) paidAround(n int) []*transfer {
	all := s.all()
	return slices.DeleteFunc(slices.Clone(all[max(n-16, 0):min(n+8, len(all))]), func(t *transfer) bool {
		return !slices.ContainsFunc(s.logs[s.epoch], func(e entry) bool { return e.reference == t.reference })
	})
}

// fillDisk leaves a few blocks or inodes, and tries SIGTERM meanwhile.
func (s *site) fillDisk() {
	spare, inodes := uint64(s.random.IntN(4)), s.coin()
	if !s.smallDisk {
		s.t.Log("  not played, since this system lets the test mount no disk")
		return
	}
	s.mayExit.Store(true)
	s.await("the disk to shrink", func() bool {
		var disk syscall.Statfs_t
		must(s.t, syscall.Statfs(s.disk, &disk))
		limit := fmt.Sprint("nr_blocks=", disk.Blocks-disk.Bfree+spare*spare*spare)
		if inodes {
			limit = fmt.Sprint("nr_inodes=", disk.Files-disk.Ffree+spare)
		}
		return syscall.Mount("", s.disk, "", syscall.MS_REMOUNT, limit) == nil
	})
	s.linger()
	s.whileDown(false, func() {})
	s.linger()
	must(s.t, syscall.Mount("", s.disk, "", syscall.MS_REMOUNT, roomy))
	s.commitOne()
	s.recovered()
}
