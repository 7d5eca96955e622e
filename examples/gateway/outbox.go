package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// maxPending holds a whole month-end of a busy gateway's transfers.
const maxPending = 1_000_000

// The outbox's folders, and the ending of its files.
const (
	pending = "pending"
	sent    = "sent"
	suffix  = ".json"
)

var (
	errReused = errors.New("that reference belongs to another transfer")
	errFull   = errors.New("the outbox is full")
)

// stored is a transfer as the outbox keeps it: the very ID and bytes to send.
type stored struct {
	ID      api.ID `json:"id"`
	Payload []byte `json:"payload"`

	reference string
}

// outbox keeps one file for each transfer, first in pending and then in sent.
// A gateway with a database would use a table, filled in the sale's own
// transaction.
type outbox struct {
	dir string

	mu      sync.Mutex
	arrived sync.Cond
	queue   []string // references in pending that drain has not taken yet
}

func openOutbox(dir string) (*outbox, error) {
	box := &outbox{dir: dir}
	box.arrived.L = &box.mu
	for _, folder := range []string{pending, sent} {
		if err := os.MkdirAll(filepath.Join(dir, folder), 0o700); err != nil {
			return nil, err
		}
	}
	// The last run may have died between a rename and its sync.
	if err := errors.Join(syncPath(filepath.Join(dir, pending)), syncPath(dir), syncPath(filepath.Dir(dir))); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(filepath.Join(dir, pending))
	for _, file := range files {
		if reference, ok := strings.CutSuffix(file.Name(), suffix); ok {
			box.queue = append(box.queue, reference)
		}
	}
	return box, err
}

func (b *outbox) path(folder, reference string) string {
	return filepath.Join(b.dir, folder, reference+suffix)
}

// add returns once the transfer and its ID are on disk. Only then may the till
// be told, and only then may it be sent.
func (b *outbox) add(t transfer) error {
	payload, err := json.Marshal(t)
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, folder := range []string{pending, sent} { // the order in which a file moves
		switch known, err := b.load(folder, t.Reference); {
		case errors.Is(err, fs.ErrNotExist):
		case err == nil && !bytes.Equal(known.Payload, payload):
			return errReused
		default:
			return err
		}
	}
	if len(b.queue) >= maxPending {
		return errFull
	}
	if err := b.store(stored{ID: client.NewID(), Payload: payload, reference: t.Reference}); err != nil {
		return err
	}
	b.queue = append(b.queue, t.Reference)
	b.arrived.Signal()
	return nil
}

// store makes a file appear whole or not at all.
func (b *outbox) store(s stored) error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	draft := filepath.Join(b.dir, "draft")
	if err := errors.Join(os.WriteFile(draft, text, 0o600), syncPath(draft)); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, b.path(pending, s.reference)), syncPath(filepath.Join(b.dir, pending)))
}

func (b *outbox) load(folder, reference string) (stored, error) {
	s := stored{reference: reference}
	text, err := os.ReadFile(b.path(folder, reference))
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	return s, err
}

// oldest waits for pending transfers, and takes up to n of them.
func (b *outbox) oldest(n int) (batch []stored, err error) {
	b.mu.Lock()
	for len(b.queue) == 0 {
		b.arrived.Wait()
	}
	n = min(n, len(b.queue))
	references := slices.Clone(b.queue[:n])
	b.queue = b.queue[n:]
	b.mu.Unlock()

	for _, reference := range references {
		s, err := b.load(pending, reference)
		if err != nil {
			return nil, err
		}
		batch = append(batch, s)
	}
	return batch, nil
}

// markSent needs no sync. If a crash undoes it, the transfer is sent again under
// the same ID, and Weir answers with the position that it already has.
func (b *outbox) markSent(s stored) error {
	return os.Rename(b.path(pending, s.reference), b.path(sent, s.reference))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
