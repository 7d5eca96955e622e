// Package firststore carries version 1 of the outbox's store, which release 0.2.0 kept in Pebble, from the
// program in outbox/export020 to the outbox. That program is a module of its own, so that no other links Pebble.
package firststore

import (
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"io"
	"iter"
	"regexp"
	"time"

	"github.com/weirlog/weir/api"
)

// Barrier is the name of a file that makes Pebble refuse a folder, as having an unknown format.
const Barrier = "marker.format-version.999999.999"

// ExportName is the file that holds the export. It bars Pebble too, so the export cannot fall out of date.
const ExportName = "marker.format-version.999998.998"

var ownName = regexp.MustCompile(`^(\d+\.(sst|log)|(MANIFEST|OPTIONS)-\d+|marker\..*|temporary\..*|witness|LOCK)$`)

// Owns reports whether a file belongs to such a store.
func Owns(name string) bool { return name != Barrier && ownName.MatchString(name) }

// Summary is what the store says of itself.
type Summary struct {
	Format  int       `json:"format"`
	Gateway string    `json:"gateway"`
	LogID   api.LogID `json:"log_id"`
	Epoch   uint64    `json:"epoch"`
	LastID  api.ID    `json:"last_id"`
	// Saved counts transactions, and the rest count rows.
	Saved     uint64 `json:"saved"`
	Waiting   int64  `json:"waiting"`
	Committed int64  `json:"committed"`
	Cancelled int64  `json:"cancelled"`
	Lost      int64  `json:"lost"`
	// Behind means that it has lost transactions.
	Behind bool `json:"-"`
}

// Row is a transfer. Its codes for State are those of the present format.
type Row struct {
	ID                      api.ID
	Reference               string
	State                   byte
	AcceptedAt, CommittedAt time.Time
	Position, Epoch         uint64
	Digest                  [16]byte
	// Payload is nil if it had been dropped, or is damaged.
	Payload []byte
}

// Write writes an export: the summary and then each row as gobs, under gzip, whose checksum shows damage.
func Write(w io.Writer, summary Summary, rows iter.Seq2[Row, error]) error {
	packed := gzip.NewWriter(w)
	encoder := gob.NewEncoder(packed)
	if err := encoder.Encode(summary); err != nil {
		return err
	}
	for r, err := range rows {
		if err = cmp.Or(err, encoder.Encode(r)); err != nil {
			return err
		}
	}
	return packed.Close()
}

// Read undoes Write, once it has checked the whole export.
func Read(r io.ReadSeeker) (summary Summary, rows iter.Seq2[Row, error], err error) {
	packed, err := gzip.NewReader(r)
	if err == nil {
		_, damage := io.Copy(io.Discard, packed)
		_, err = r.Seek(0, io.SeekStart)
		err = cmp.Or(damage, err, packed.Reset(r))
	}
	if err != nil {
		return summary, nil, err
	}
	decoder := gob.NewDecoder(packed)
	err = decoder.Decode(&summary)
	return summary, func(yield func(Row, error) bool) {
		for {
			var r Row
			if err := decoder.Decode(&r); errors.Is(err, io.EOF) || !yield(r, err) || err != nil {
				return
			}
		}
	}, err
}
