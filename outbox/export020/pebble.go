package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox/internal/firststore"
)

// The first byte of a key says what it holds. The other tables are indexes.
const (
	summaryKey    = "s" // JSON
	rowPrefix     = 't' // and an ID
	payloadPrefix = 'p' // and an ID
)

// store is open for reading, and locked.
type store struct {
	firststore.Summary
	db *pebble.DB
}

// open fails if Pebble finds no store, or a damaged one.
func open(path string) (s *store, err error) {
	s = &store{Summary: firststore.Summary{Format: 1}}
	s.db, err = pebble.Open(path, &pebble.Options{
		ReadOnly: true, DisableTableStats: true, MaxOpenFiles: 64, Logger: quiet{},
		// The default is a panic. The read that met the damage fails as well.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if errors.Is(err, syscall.EAGAIN) {
		return nil, errors.New("an outbox is using it; stop that first")
	} else if err != nil {
		return nil, fmt.Errorf("its store, from release 0.2.0, is damaged or unreadable: %w", err)
	}
	text, err := s.get([]byte(summaryKey))
	if text != nil {
		err = json.Unmarshal(text, s)
	}
	if err == nil && s.Format != 1 {
		err = fmt.Errorf("it has the unknown format %d", s.Format)
	}
	if err == nil {
		s.Behind, err = s.behind(filepath.Join(path, "witness"))
	}
	if err != nil {
		return nil, errors.Join(err, s.db.Close())
	}
	return s, nil
}

func (s *store) get(key []byte) ([]byte, error) {
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// behind reports whether the store has lost transactions. Pebble takes damage near the end
// of its log for an unfinished write, so their count was also kept in a file, with a CRC-32.
func (s *store) behind(witness string) (bool, error) {
	b, err := os.ReadFile(witness)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return len(b) == 12 && crc32.ChecksumIEEE(b[:8]) == binary.BigEndian.Uint32(b[8:]) && binary.BigEndian.Uint64(b) > s.Saved, err
}

// A stored row is, with numbers big-endian and times in Unix milliseconds:
//
//	state(1) exposure(1) payloadBytes(4) acceptedAt(8) committedAt(8) position(8) epoch(8) digest(16) reference
const rowHeadBytes = 54

// rows yields them in the order of their IDs, or ends with an error.
func (s *store) rows() iter.Seq2[firststore.Row, error] {
	return func(yield func(firststore.Row, error) bool) {
		cursor, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{rowPrefix}, UpperBound: []byte{rowPrefix + 1}})
		if err != nil {
			yield(firststore.Row{}, err)
			return
		}
		defer cursor.Close()
		for cursor.First(); cursor.Valid(); cursor.Next() {
			if r, err := s.decode(api.ID(cursor.Key()[1:]), cursor.Value()); !yield(r, err) || err != nil {
				return
			}
		}
		if err := cursor.Error(); err != nil {
			yield(firststore.Row{}, fmt.Errorf("its store, from release 0.2.0, is damaged or unreadable: %w", err))
		}
	}
}

func (s *store) decode(id api.ID, data []byte) (r firststore.Row, err error) {
	if len(data) <= rowHeadBytes || data[0] < 1 || data[0] > 4 {
		return firststore.Row{}, fmt.Errorf("transfer %s is damaged", id)
	}
	number := func(offset int) uint64 { return binary.BigEndian.Uint64(data[offset:]) }
	r = firststore.Row{
		ID: id, Reference: string(data[rowHeadBytes:]), State: data[0], Digest: [16]byte(data[38:]),
		AcceptedAt: time.UnixMilli(int64(number(6))).UTC(), CommittedAt: time.UnixMilli(int64(number(14))).UTC(),
		Position: number(22), Epoch: number(30),
	}
	if binary.BigEndian.Uint32(data[2:]) > 0 {
		if r.Payload, err = s.get(append([]byte{payloadPrefix}, id[:]...)); pebble.IsCorruptionError(err) {
			err = nil
		}
	}
	return r, err
}

// quiet drops Pebble's messages. A store that only reads reports its failures as errors.
type quiet struct{}

func (quiet) Infof(string, ...any)              {}
func (quiet) Errorf(string, ...any)             {}
func (quiet) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
