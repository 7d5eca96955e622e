package outbox

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox/internal/twin"
)

// The log can make good any lost change to a row but its cancellation. So until a checkpoint has
// put them in the books, the IDs of cancelled transfers are also kept in a file beside the journal.
// It needs no checksum, since damaged bytes are no row's ID.

const idBytes = len(api.ID{})

// cancelList is the file of the present journal, which is made when it is first needed.
type cancelList struct {
	file disk.File
	size int64
}

// add is for cancellations that the journal has synced.
func (c *cancelList) add(folder disk.FS, journal uint32, ids []byte) error {
	if len(ids) == 0 {
		return nil
	}
	if c.file == nil {
		file, err := folder.Create(cancelsName(journal))
		if err != nil {
			return err
		}
		c.file = file
		if err := folder.SyncDir(); err != nil {
			return err
		}
	}
	if _, err := c.file.WriteAt(ids, c.size); err != nil {
		return err
	}
	c.size += int64(len(ids))
	return c.file.Sync()
}

func (c *cancelList) close() (err error) {
	if c.file != nil {
		err = c.file.Close()
	}
	*c = cancelList{}
	return err
}

func (t *tx) cancel(r row) row {
	next := r.in(Cancelled)
	next.payloadBytes = 0
	t.replace(r, next)
	t.cancelled = append(t.cancelled, r.ID[:]...)
	return next
}

// cancelAgain repeats the cancellations that a replayed journal has lost, and reports whether there were any.
func (t *tx) cancelAgain(journal uint32) (lost bool) {
	ids, err := twin.ReadOne(t.store.folder, cancelsName(journal))
	for t.fail(err); len(ids) >= idBytes; ids = ids[idBytes:] {
		if _, r := t.locate(api.ID(ids)); r != nil && r.state() != Cancelled {
			t.cancel(r.row())
			lost = true
		}
	}
	return lost
}
