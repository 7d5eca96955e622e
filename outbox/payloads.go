package outbox

import (
	"errors"
	"io/fs"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox/internal/twin"
)

// A payload is written once, in the frame that accepts it. The first copy of
// that journal stays for as long as any row has its payload there.

// keep stores a payload for a row.
func (t *tx) keep(r *row, payload []byte) {
	r.payloadBytes, r.payloadAt = len(payload), place{t.store.journalNumber, t.payloadsAt() + uint32(len(t.payloads))}
	t.payloads = append(t.payloads, payload...)
}

func (t *tx) payloadsAt() uint32 { return uint32(t.store.journal.Size()) + twin.HeadBytes }

// payload returns a waiting row's. If that is damaged, it makes the row Lost and returns nil.
func (t *tx) payload(r row) []byte {
	payload := make([]byte, r.payloadBytes)
	if at := r.payloadAt; at.journal == t.store.journalNumber && at.offset >= t.payloadsAt() {
		copy(payload, t.payloads[at.offset-t.payloadsAt():])
	} else {
		t.fail(t.store.reader.read(t.store.folder, at, payload))
	}
	if t.err != nil {
		return nil
	}
	if digestOf(payload) != r.digest {
		t.store.log.Error("a payload is damaged, so its transfer is lost until it is put again",
			"reference", r.Reference, "id", r.ID, "file", twin.Names(journalName(r.payloadAt.journal))[0])
		next := r.in(Lost)
		next.payloadBytes = 0
		t.replace(r, next)
		return nil
	}
	return payload
}

// payloadReader keeps the last journal that it read open.
type payloadReader struct {
	journal uint32
	file    disk.File
}

// read leaves zeros for what is missing.
func (p *payloadReader) read(folder disk.FS, at place, payload []byte) error {
	if p.file == nil || p.journal != at.journal {
		if err := p.close(); err != nil {
			return err
		}
		file, err := folder.Open(twin.Names(journalName(at.journal))[0])
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		p.journal, p.file = at.journal, file
	}
	return twin.ReadAt(folder, p.file, payload, int64(at.offset))
}

func (p *payloadReader) close() (err error) {
	if p.file != nil {
		err, p.file = p.file.Close(), nil
	}
	return err
}
