package outbox

import (
	"errors"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

// idleOutbox has no sender running, so a test can take the sender's steps one by one.
func idleOutbox(t *testing.T, fs vfs.FS) *Outbox {
	o := &Outbox{cfg: Config{
		Dir: t.TempDir(), Key: fakelog.Key, Cluster: fakelog.New().Cluster(), MaxBytes: DefaultMaxBytes, Log: slog.New(slog.DiscardHandler), fs: fs,
	}}
	if err := o.open(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(o.store.close(), o.sender.client.Close()) })
	return o
}

func TestAStepThatRunsDuringASyncIsNotAnsweredIfThatSyncFails(t *testing.T) {
	var holding atomic.Bool
	began, outcome := make(chan struct{}), make(chan error)
	o := idleOutbox(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") && holding.CompareAndSwap(true, false) {
			close(began)
			return <-outcome
		}
		return nil
	})))
	holding.Store(true)
	answers, seen := make(chan error, 2), make(chan bool)
	go func() {
		_, err := o.Put("a", []byte("a"))
		answers <- err
	}()
	<-began
	go func() {
		answers <- o.store.do(func(t *tx) {
			_, found := t.find("a")
			seen <- found
		})
	}()
	if found, counted := <-seen, o.Status().Waiting; !found || counted != 0 {
		t.Errorf("during the sync, the next step finds the transfer: %v, and the status counts %d", found, counted)
	}
	outcome <- syscall.EIO
	for range 2 {
		if err := <-answers; !client.HasReason(err, Stopped) {
			t.Errorf("a caller was answered with %v", err)
		}
	}
}

func TestWhatIsCancelledAfterTheSenderHasReadItIsNotClaimed(t *testing.T) {
	o := idleOutbox(t, vfs.NewMem())
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, reference := range []string{"kept", "cancelled", "pruned", "put again"} {
		must(o.Put(reference, []byte(reference)))
	}
	p := newPass(o.sender)
	next := p.readNext()

	must(o.Cancel("pruned"))
	must(o.Cancel("put again"))
	must(o.Prune(t.Context(), Pruning{Before: time.Now().Add(time.Hour)}))
	must(o.Put("put again", []byte("another payload")))
	must(o.Cancel("cancelled"))
	var claims []*claim
	must(nil, o.store.do(func(t *tx) { claims = p.claim(t, next) }))
	if len(next.claims) != 4 || len(claims) != 1 || string(claims[0].Payload) != "kept" || o.Status().Waiting != 2 {
		t.Errorf("of %d read, %d are claimed, and the status is %+v", len(next.claims), len(claims), o.Status())
	}
}

// unmergedFS holds up every merge of the store's files until it is released.
type unmergedFS struct {
	vfs.FS
	released <-chan struct{}
}

func (f unmergedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		<-f.released
	}
	return f.FS.Create(path, category)
}

func TestARestartDoesNotWaitForTheStoreToMergeItsFiles(t *testing.T) {
	released, disk := make(chan struct{}), vfs.NewCrashableMem()
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	o := idleOutbox(t, unmergedFS{disk, released})
	for i := range 6 * memTableBytes / api.MaxPayloadBytes { // enough to call for a merge
		if _, err := o.Put(strconv.Itoa(i), make([]byte, api.MaxPayloadBytes)); err != nil {
			t.Fatal(err)
		}
	}
	patience := time.AfterFunc(time.Minute, release)
	restarted := &Outbox{cfg: o.cfg}
	restarted.cfg.fs = unmergedFS{disk.CrashClone(vfs.CrashCloneCfg{}), released}
	if err := restarted.open(); err != nil {
		t.Fatal(err)
	}
	if !patience.Stop() || restarted.Status().Waiting != o.Status().Waiting {
		t.Errorf("it waited for a merge, or holds %d of %d", restarted.Status().Waiting, o.Status().Waiting)
	}
	release()
	for deadline := time.Now().Add(time.Minute); restarted.store.db.Metrics().Compact.Count == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the merge never ran")
		}
	}
	if err := errors.Join(restarted.store.close(), restarted.sender.client.Close()); err != nil {
		t.Error(err)
	}
}
