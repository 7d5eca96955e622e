package outbox

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox/internal/twin"
)

// The log can make good any lost change to a row but its cancellation. So until a checkpoint has put
// them in the books, cancellations are also kept in a file beside the journal. Each is padded to 16 bytes:
//
//	id(16) checksum(4) referenceBytes(1) reference
//
// The ID counts even if the rest is damaged, since damaged bytes are no row's ID.

const (
	idBytes         = len(api.ID{})
	cancelHeadBytes = idBytes + 5
)

func appendCancellation(b []byte, id api.ID, reference string) []byte {
	b = binary.BigEndian.AppendUint32(append(b, id[:]...), crc32.ChecksumIEEE(append(id[:], reference...)))
	b = append(append(b, byte(len(reference))), reference...)
	return append(b, make([]byte, -len(b)&(idBytes-1))...)
}

// cancelledReference is empty unless a whole cancellation begins here.
func cancelledReference(b []byte) string {
	if len(b) < cancelHeadBytes {
		return ""
	}
	end := min(cancelHeadBytes+int(b[cancelHeadBytes-1]), len(b))
	reference := string(b[cancelHeadBytes:end])
	if string(appendCancellation(nil, api.ID(b), reference)[:end]) != string(b[:end]) {
		return ""
	}
	return reference
}

// cancelList is the file of the present journal, which is made when it is first needed.
type cancelList struct {
	file disk.File
	size int64
}

// add is for cancellations that the journal has synced.
func (c *cancelList) add(folder disk.FS, journal uint32, list []byte) error {
	if len(list) == 0 {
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
	if _, err := c.file.WriteAt(list, c.size); err != nil {
		return err
	}
	c.size += int64(len(list))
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
	next.payloadBytes, next.withdrawn = 0, false
	t.replace(r, next)
	t.cancelled = appendCancellation(t.cancelled, r.ID, r.Reference)
	return next
}

// bar adds a row that only holds its reference.
func (t *tx) bar(r row) {
	t.replace(row{}, r)
	t.cancelled = appendCancellation(t.cancelled, r.ID, r.Reference)
}

// cancelAgain repeats the cancellations that a replayed journal has lost, and reports whether there were
// any. One whose row is gone may have been pruned, unless the journal lacks changes or never reached its ID.
func (t *tx) cancelAgain(journal uint32, lacks bool) (lost bool) {
	list, err := twin.ReadOne(t.store.folder, cancelsName(journal))
	reached := t.LastID
	for t.fail(err); len(list) >= idBytes; list = list[idBytes:] {
		id := api.ID(list)
		if _, r := t.locate(id); r != nil && r.state() != Cancelled {
			t.cancel(r.row())
			lost = true
		} else if reference := cancelledReference(list); reference != "" && (lacks || later(id, reached)) {
			if _, found := t.find(reference); !found {
				t.bar(row{Transfer: Transfer{Reference: reference, ID: t.nextID(), State: Cancelled, AcceptedAt: t.now}})
				lost = true
			}
		}
	}
	return lost
}
