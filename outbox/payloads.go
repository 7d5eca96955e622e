package outbox

import (
	"errors"
	"io/fs"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

// A payload lies in the frame that has accepted or moved it. The first copy of
// that journal stays for as long as any row has its payload there.

func (t *tx) payloadsAt() uint32 { return uint32(t.store.journal.Size()) + mirror.HeadBytes }

// payload returns a waiting row's. If that is damaged, it makes the row Lost and returns nil.
// A payload that could not be read stays where it is, for retryUnread.
func (t *tx) payload(r row) []byte {
	payload, unreadable := t.read(r)
	if reader := &t.store.reader; unreadable && reader.badJournal != r.payloadAt.journal {
		lasts, err := disk.Lasts(t.store.folder, func() (bool, error) {
			payload, unreadable = t.read(r)
			return unreadable, t.err
		})
		if t.fail(err); lasts {
			reader.badJournal = r.payloadAt.journal
		}
		t.store.progress.Add(1) // the wait was no hang
	}
	if payload != nil || t.err != nil {
		return payload
	}
	kind, what := onUnreadable, "a payload cannot be read, so its transfer is lost until it can be, or is put again"
	if !unreadable {
		kind, what = onDamaged, "a payload is damaged, so its transfer is lost until it is put again"
	}
	t.store.log.Error(what, "reference", r.Reference, "key", r.key, "file", mirror.Names(journalName(r.payloadAt.journal))[0])
	t.step(r, event{kind: kind})
	return nil
}

// read returns a row's payload if that is intact, and otherwise whether a bad sector may be the cause.
func (t *tx) read(r row) (payload []byte, unreadable bool) {
	payload = make([]byte, r.payloadBytes)
	unreadable = t.readAt(r.payloadAt, payload)
	if first, _ := (content{payload, r.digest}).unpack(); t.err != nil || first == nil {
		return nil, unreadable
	}
	return payload, false
}

// readAt reads one payload, or several that lie side by side. It checks none.
func (t *tx) readAt(at place, payloads []byte) (unreadable bool) {
	if at.journal == t.store.journalNumber && at.offset >= t.payloadsAt() {
		copy(payloads, t.payloads[at.offset-t.payloadsAt():])
		return false
	}
	unreadable, err := t.store.reader.read(t.store.folder, at, payloads)
	t.fail(err)
	return unreadable
}

// retryUnread makes Lost rows wait again if their payloads can now be read. It
// stops at the first that cannot, and returns the key after which to go on.
func (t *tx) retryUnread(after rowKey) (next rowKey, revived bool) {
	rows := t.search(after, stepRows, func(b *chunk) bool { return b.Lost > 0 && len(b.Payloads) > 0 },
		func(r record) bool { return r.state() == Lost && r.payloadBytes() > 0 && !r.unnamed() })
	for _, r := range rows {
		if next = r.key; !t.Spelling.revives(&r) {
			continue
		}
		if _, unreadable := t.read(r); unreadable || t.err != nil {
			break
		}
		t.step(r, event{kind: onReadable})
		revived = true
	}
	return next, revived
}

// payloadReader keeps the last journal that it read open.
type payloadReader struct {
	journal uint32
	file    disk.File
	// badJournal is the last in which a bad sector has outlasted a wait, so that each further one need not.
	badJournal uint32
}

// read leaves zeros for what is missing.
func (p *payloadReader) read(folder disk.FS, at place, payload []byte) (unreadable bool, err error) {
	if p.file == nil || p.journal != at.journal {
		if err := p.close(); err != nil {
			return false, err
		}
		file, err := folder.Open(mirror.Names(journalName(at.journal))[0])
		if errors.Is(err, fs.ErrNotExist) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		p.journal, p.file = at.journal, file
	}
	return mirror.ReadAt(folder, p.file, payload, int64(at.offset))
}

func (p *payloadReader) close() (err error) {
	if p.file != nil {
		err, p.file = p.file.Close(), nil
	}
	return err
}
