package cluster

// The faults here are done to a validator's files, from outside. All but
// CopyDisk leave it down, for the caller to Restart.

import (
	"cmp"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/child"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/labdisk"
	"github.com/weirlog/weir/internal/storage/marker"
)

// PowerLoss kills the validators, then drops or tears what they had not synced, and clears their markers.
func (c *Cluster) PowerLoss(seed uint64, nodes ...int) error {
	if !c.options.Lab {
		return errNotLab
	}
	return c.killAnd(nodes, func(n *node) error {
		return cmp.Or(n.clearMarker(), labdisk.PowerLoss(n.dataDir(), n.journal(), n.random(seed)))
	})
}

// Reboot kills the validators and clears their markers, so that their disks are unproved.
func (c *Cluster) Reboot(nodes ...int) error { return c.killAnd(nodes, (*node).clearMarker) }

func (n *node) clearMarker() error {
	data, err := filepath.Abs(n.dataDir())
	return cmp.Or(err, marker.Remove(&config.Validator{Name: n.Name, Data: data}))
}

// Wipe kills the validators and empties their data folders.
func (c *Cluster) Wipe(nodes ...int) error { return c.killAnd(nodes, (*node).wipe) }

func (n *node) wipe() error {
	return cmp.Or(os.RemoveAll(n.journal()), os.RemoveAll(n.dataDir()), os.Mkdir(n.dataDir(), 0o700))
}

// DiskCopy is a validator's data folder as it was at one instant.
type DiskCopy struct {
	node int
	dir  string
}

// CopyDisk copies validator i's data folder. It pauses the validator only for
// the files that changed lately, so a long log makes the pause no longer.
func (c *Cluster) CopyDisk(i int) (DiskCopy, error) {
	// Longer than any file system's steps in time, so that a later change shows.
	const settled = 2 * time.Second
	n := c.node(i)
	dir, err := os.MkdirTemp(n.dir, "copy-")
	if err != nil {
		return DiskCopy{}, err
	}
	early, err := listFiles(n.dataDir())
	if err != nil {
		return DiskCopy{}, err
	}
	early = slices.DeleteFunc(early, func(f fs.FileInfo) bool {
		// A file that cannot be copied now has gone, or will fail again below.
		return time.Since(f.ModTime()) < settled || copyFile(n.dataDir(), dir, f.Name()) != nil
	})
	return DiskCopy{node: i, dir: dir}, c.act([]int{i}, func(n *node) error {
		if n.program.State() == child.Running {
			n.program.Pause()
			defer n.program.Resume()
		}
		return finishCopy(n.dataDir(), dir, early)
	})
}

// finishCopy makes to equal from, given the files that were copied early.
func finishCopy(from, to string, early []fs.FileInfo) error {
	files, err := listFiles(from)
	if err != nil {
		return err
	}
	for _, f := range files {
		unchanged := slices.ContainsFunc(early, func(e fs.FileInfo) bool {
			return e.Name() == f.Name() && os.SameFile(e, f) && e.ModTime().Equal(f.ModTime())
		})
		if !unchanged {
			if err := copyFile(from, to, f.Name()); err != nil {
				return err
			}
		}
	}
	copied, err := listFiles(to)
	for _, f := range copied {
		if !slices.ContainsFunc(files, func(kept fs.FileInfo) bool { return kept.Name() == f.Name() }) {
			err = cmp.Or(err, os.Remove(filepath.Join(to, f.Name())))
		}
	}
	return err
}

// RestoreDisk kills the validator that old came from and puts that copy back.
// In place, as `cp` over the folder would, files keep their identity and newer
// ones stay. Otherwise the folder is replaced.
func (c *Cluster) RestoreDisk(old DiskCopy, inPlace bool) error {
	files, err := os.ReadDir(old.dir)
	if err != nil {
		return err
	}
	return c.killAnd([]int{old.node}, func(n *node) error {
		err := os.RemoveAll(n.journal()) // it describes bytes that are about to go
		if !inPlace {
			err = cmp.Or(err, n.wipe())
		}
		for _, f := range files {
			err = cmp.Or(err, copyFile(old.dir, n.dataDir(), f.Name()))
		}
		return err
	})
}

// Corrupt kills validator i and flips one bit, chosen by seed, in a committed record.
func (c *Cluster) Corrupt(i int, seed uint64) error {
	return c.killAnd([]int{i}, func(n *node) error {
		folder, err := disk.OpenDir(n.dataDir())
		if err != nil {
			return err
		}
		_, err = labdisk.FlipRecordByte(folder, n.random(seed))
		return cmp.Or(err, folder.Close())
	})
}

// random gives each validator its own draws from one seed.
func (n *node) random(seed uint64) *rand.Rand {
	return rand.New(rand.NewPCG(seed, xxh3.HashString(n.Name)))
}

// listFiles describes a flat folder's files in name order, less any that vanish meanwhile.
func listFiles(dir string) ([]fs.FileInfo, error) {
	entries, err := os.ReadDir(dir)
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	return files, err
}

// copyFile overwrites a file that exists, and does not replace it.
func copyFile(fromDir, toDir, name string) error {
	from, err := os.Open(filepath.Join(fromDir, name))
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := os.OpenFile(filepath.Join(toDir, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	return cmp.Or(err, to.Close())
}
