//go:build extras

package archive_test

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/operator/backup/backuptest"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

var harms = map[string]func(d *memdisk.Disk, file string) error{
	"a flipped bit": func(d *memdisk.Disk, file string) error { return d.FlipByte(file, 9, 1) },
	"a read error":  func(d *memdisk.Disk, file string) error { return d.SpoilSector(file, 0) },
	"a deletion":    (*memdisk.Disk).Remove,
	"a cut": func(d *memdisk.Disk, file string) error {
		return disk.WithFile(d, file, func(f disk.File, size int64) error { return f.Truncate(size / 2) })
	},
	"a zeroed block": func(d *memdisk.Disk, file string) error {
		return disk.WithFile(d, file, func(f disk.File, size int64) error {
			_, err := f.WriteAt(make([]byte, min(size, memdisk.SectorBytes)), 0)
			return err
		})
	},
}

// keptCopy is an archive or a backup with every kind of object, and with records on both sides of the trim point.
type keptCopy struct {
	*world
	disk    *memdisk.Disk
	objects bucket.Bucket
	backup  *archive.Backup
}

func newKeptCopy(t *testing.T, isBackup bool) *keptCopy {
	c := &keptCopy{world: newWorld(t, 1), disk: memdisk.New()}
	if c.objects = backuptest.On(c.disk).Objects; isBackup {
		c.backup = &archive.Backup{
			Bucket: c.objects, Sizes: tiny, Check: archive.Check{Bytes: math.MaxInt64},
			Room: func() (int64, int64) { return math.MaxInt64, math.MaxInt64 }, Stored: func(*archive.Manifest, bool) error { return nil },
		}
	} else {
		c.setPlainArchive("s3://vault")
	}
	c.write(8)
	c.update()
	c.trim()
	c.keeps = true
	c.write(8)
	c.update()
	return c
}

// update reports whether damage is left.
func (c *keptCopy) update() (damaged bool) {
	if c.backup == nil {
		return c.uploadTo(c.objects) == api.ArchiveDamaged
	}
	c.must(c.backup.Run(c.t.Context(), c.source()))
	_, err := archive.MendCopies(c.t.Context(), c.objects, c.listed()) // as the command does
	c.must(err)
	return len(c.backup.Unmended) > 0
}

func (c *keptCopy) newest() *archive.Archive {
	a, err := archive.Open(c.t.Context(), c.objects, nil, "")
	c.must(err)
	return a
}

func (c *keptCopy) listed() map[string]int {
	listed, err := archive.Listed(c.t.Context(), c.objects, c.newest().Manifest)
	c.must(err)
	return listed
}

func (c *keptCopy) checkHarm(name string, harm func(*memdisk.Disk, string) error) {
	var held archive.Ref
	for ref, err := range c.newest().Find(c.t.Context(), everything) {
		if c.must(err); ref.Name == name {
			held = ref
		}
	}
	c.must(harm(c.disk, strings.ReplaceAll(name, "/", backuptest.Slash)))
	if lost := c.salvage(c.newest()); lost > held.Through.Position-held.After.Position {
		c.t.Errorf("for %s, a salvage gave up %d records", name, lost)
	}
	for range 20 {
		c.update()
	}
	verdict, err := folder.VerifyArchive(c.t.Context(), c.newest(), &folder.Progress{})
	trimmed := held.Name != "" && held.After.Index < c.log.Base().Index
	beyondMending := trimmed && held.Through.Index <= c.log.Base().Index
	if reported := c.update(); err != nil || reported && !trimmed || beyondMending && !reported || verdict.ProblemCount > 0 != reported {
		c.t.Errorf("%s is trimmed: %t, and reported: %t, and a check gives %q, %v", name, trimmed, reported, verdict.Problems, err)
	}
}

func TestAnyHarmToAnyObjectIsMendedOrReportedAndCostsASalvageNoOther(t *testing.T) {
	for kind, isBackup := range map[string]bool{"an archive": false, "a backup": true} {
		for what, harm := range harms {
			t.Run(what+" in "+kind, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { // a salvage waits for what is missing
					for i := 0; ; i++ {
						c := newKeptCopy(t, isBackup)
						listed := c.listed()
						if i == len(listed) {
							return
						}
						c.checkHarm(slices.Sorted(maps.Keys(listed))[i], harm)
					}
				})
			})
		}
	}
}
