package cluster

import (
	"errors"

	"github.com/weirlog/weir/internal/storage/disk/labdisk"
)

// DropCaches empties the page caches of validators on lab disks, so that whatever
// they read next takes the disk's time.
func (c *Cluster) DropCaches(nodes ...int) (err error) {
	for _, i := range nodes {
		err = errors.Join(err, labdisk.DropCache(c.node(i).journal()))
	}
	return err
}
