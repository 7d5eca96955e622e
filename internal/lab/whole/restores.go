package whole

import (
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"sync"
	"time"

	"filippo.io/age"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

const mostRestores = 2

// restores lose the validators' disks, and begin again from the archive, or from one disk that is left.
func restores(w *world) feature {
	left := mostRestores
	restore := act{"a restore", func(d *dice) {
		if left > 0 {
			left--
			w.cluster.restore(d)
		}
	}}
	return feature{chores: []act{restore, restore}}
}

func (c *cluster) restore(d *dice) {
	for !c.keysTaken.CompareAndSwap(false, true) {
		time.Sleep(lookEvery)
	}
	defer c.keysTaken.Store(false)
	// Users are told of gateways and consumers only once, so the archive must hold the commands so far.
	end := c.confirm().Last
	var archived uint64
	c.await(func() string {
		status, err := c.operator.Status(context.Background())
		if err != nil || status.Archive == nil || status.Archive.Manifest == "" || status.Archive.Position <= end && c.busy.Err() == nil {
			return "the archive has not gone on"
		}
		archived = status.Archive.Position
		return ""
	})
	endTroubles := sync.OnceFunc(c.foreshadow(d))
	defer endTroubles()
	if !pause.For(c.busy, d.between(0, 8*time.Second)) {
		return
	}
	c.setRegrowing(true)
	defer c.setRegrowing(false)
	members := shuffled(d, c.members())
	var disks []*memdisk.Disk
	for _, h := range members {
		h.takeDown(d, pick(d, killed, rebooted))
		disks = append(disks, h.swapDisk(memdisk.New()))
	}
	c.settledEpoch.Store(0)
	c.ledger.noteRestore()
	var recovery *folder.Recovery
	if d.chance(0.25) {
		recovery = c.recoverOn(members[0], disks[0])
	}
	if recovery == nil {
		recovery = c.restoreOn(members[0])
	}
	c.tell("%s is restored in epoch %d, through position %d", members[0], recovery.Cluster.Epoch, recovery.KeptThrough)
	c.settledEpoch.Store(recovery.Cluster.Epoch)
	if recovery.End.Position < archived {
		c.failf("the status said that the archive held position %d, but a restore kept only %d", archived, recovery.End.Position)
	}
	endTroubles()
	lateUsersReturn := c.cutSomeUsers(d) // so that they find the new epoch in any order
	for _, h := range members {
		time.Sleep(d.between(0, time.Second))
		h.bringUp()
	}
	c.command(api.Command{ConfirmKeys: true})
	pause.For(c.busy, d.between(0, 5*time.Second))
	lateUsersReturn()
	c.awaitWhole()
	c.reach("a finished restore")
}

// foreshadow begins the troubles that come with a disaster, and leave the most to put right: the archive falls behind, and some users are cut off.
func (c *cluster) foreshadow(d *dice) (end func()) {
	outage := pick[int64](d, 0, 1, 1)
	c.bucket.outages.Add(outage)
	heal := c.cutSomeUsers(d)
	return func() {
		c.bucket.outages.Add(-outage)
		heal()
	}
}

func (c *cluster) cutSomeUsers(d *dice) (heal func()) {
	return c.cut(slices.DeleteFunc(c.users(), func(*host) bool { return d.chance(0.5) }), c.machines, false)
}

// founder is the options of `weir restore --accept-too-old`, with the same token as before.
func (c *cluster) founder(h *host) folder.Founder {
	cfg, err := config.Load(c.layout.ConfigPath(h.name))
	c.must(err)
	token := sha256.Sum256([]byte(c.layout.Token()))
	return folder.Founder{
		Name: h.name, Peers: cfg.Peers, Present: folder.Present{All: true}, Lab: true, SegmentBytes: c.segmentBytes,
		Rights: &wire.Rights{TokenSha256: token[:]}, AcceptTooOld: true, Now: time.Now(),
		SetMarker: func(run, counter uint64) error {
			_, marker := h.parts()
			marker.Set(run, counter)
			return nil
		},
	}
}

// recoverOn returns nil where `weir recover` would send its operator to the archive.
func (c *cluster) recoverOn(h *host, disk *memdisk.Disk) *folder.Recovery {
	ctx := context.Background()
	r, err := folder.PlanRecovery(ctx, disk, folder.RecoveryOptions{Founder: c.founder(h)}, new(folder.Progress))
	if err != nil {
		c.failf("%s's folder cannot be recovered: %v", h, err)
	}
	if err := cli.CheckArchiveBeforeRecovery(ctx, io.Discard, c.bucket.opener(nil), r); err != nil {
		c.tell("%s is not recovered: %v", h, err)
		return nil
	}
	if err := r.Carry(ctx); err != nil {
		c.failf("the recovery failed: %v", err)
	}
	if c.reach("a forced recovery"); r.KeptThrough < r.End.Position {
		c.keptTail.Store(true)
	}
	h.swapDisk(disk)
	return r
}

func (c *cluster) restoreOn(h *host) *folder.Recovery {
	ctx, disk := context.Background(), memdisk.New()
	var identities []age.Identity
	if c.archiveKey != nil {
		identities = append(identities, c.archiveKey)
	}
	a, err := archive.Open(ctx, bucketClient{memoryBucket: &c.bucket}, identities, "")
	if err != nil {
		c.failf("the archive does not open: %v", err)
	}
	r, err := folder.RestoreArchive(ctx, a, disk, folder.RestoreOptions{Location: archiveLocation, Founder: c.founder(h)}, new(folder.Progress))
	if err != nil {
		c.failf("the restore failed: %v", err)
	}
	h.swapDisk(disk)
	return r
}

// setRegrowing covers the time in which a new epoch rests on its founder's disk alone. After a power cut, it would rightly wait for its operator.
func (c *cluster) setRegrowing(on bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.regrowing = on
}

func (c *cluster) isRegrowing() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.regrowing
}
