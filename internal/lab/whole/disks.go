package whole

import (
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// lostDisks empties the disks of a minority, or takes them back to snapshots.
func lostDisks(w *world) feature {
	replace := func(next func(*host) *memdisk.Disk) func(*dice) {
		return func(d *dice) {
			members := shuffled(d, w.cluster.members())
			victims := members[:1+d.upTo((len(members)-1)/2)]
			var disks []*memdisk.Disk
			for _, h := range victims {
				disks = append(disks, next(h))
			}
			w.hold(d)
			for i, h := range victims {
				h.takeDown(d, pick(d, killed, rebooted))
				w.tell("%s gets another disk, with %d bytes", h, disks[i].Used())
				h.swapDisk(disks[i])
			}
			w.hold(d)
			for _, h := range victims {
				h.bringUp()
			}
		}
	}
	return feature{chores: []act{
		{"an emptied disk", replace(func(*host) *memdisk.Disk { return memdisk.New() })},
		{"a snapshot", replace(func(h *host) *memdisk.Disk {
			disk, _ := h.parts()
			return disk.Clone()
		})},
	}}
}
