package ids

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// ErrBusy is the cause of a lookup's failure if nothing is wrong, and it may be tried again later.
var ErrBusy = errors.New("the ID index is busy")

// ErrDiskTaken fails a lookup that the Source does not let read.
var ErrDiskTaken = fmt.Errorf("%w: writes leave the disk little time for old records", ErrBusy)

// Match is what the index knows of a key.
type Match struct {
	// Position is 0 if the key was never added, or has been forgotten.
	Position uint64
	// SamePayload is as record.Record.SameContent.
	SamePayload bool
	// Void is set if the write at Position is one.
	Void bool
	// SameBundle shows that the whole of the write's bundle is in the log. It may be unset even so.
	SameBundle bool
	// Forgotten is zero unless the key may have been. It is then the last position that
	// the key may have had, and Limit is one that the key is under.
	Forgotten uint64
	Limit     api.ID
}

// Find looks a key up, reading runs and the log as needed. It knows every Add
// that returned before the call. It fails if damage could be hiding the key.
func (x *Index) Find(key record.Key, payload []byte) (Match, error) {
	return x.find(&lookup{write: record.Record{Key: key, Payload: payload}})
}

// FindSigned is Find for a write whose signature has been verified. That covers
// the gateway, the ID and the payload, so a record with the same signature and the same
// index in its bundle is the same write, and the rest of its entry need not be read.
func (x *Index) FindSigned(r *record.Record, ordered bool) (Match, error) {
	return x.find(&lookup{write: *r, isWrite: true, ordered: ordered})
}

// FindCopy is FindSigned for a caller that can leave the write to the leader. It has nothing read
// back after a restart, or every validator would spend its disk on what only one needs.
func (x *Index) FindCopy(r *record.Record) (Match, error) {
	return x.find(&lookup{write: *r, isWrite: true, optional: true})
}

// Locate is Find for a reader, behind whom no new write waits.
func (x *Index) Locate(key record.Key) (Match, error) {
	return x.find(&lookup{write: record.Record{Key: key}, onlyAsks: true})
}

func (x *Index) find(l *lookup) (Match, error) {
	l.Index, l.probe = x, x.probeFor(l.write.Key)
	defer func() {
		if l.endReads != nil {
			l.endReads()
		}
	}()
	for {
		l.view, l.failures, l.ifAbsent, l.lacking = x.view.Load(), nil, Match{}, nil
		match := l.search()
		l.notePriority(match)
		if match.Position == 0 && l.refused {
			return Match{}, ErrDiskTaken
		}
		if match.Position == 0 && l.lacking != nil {
			if l.failures = append(l.failures, ErrRebuilding); !l.optional && !l.lacking.wanted.Swap(true) {
				x.update(func(*view) {})
			}
		}
		if l.failures == nil {
			return match, nil
		}
		for _, err := range l.failures {
			x.noteDamage(err)
		}
		if match.Position != 0 {
			return match, nil
		}
		// A run may have been removed, or the log trimmed, under an old view.
		if slices.Equal(l.view.tiling, x.view.Load().tiling) {
			return Match{}, l.failures[0]
		}
	}
}

// noteDamage flags the run that err blames, if any, for repair.
func (x *Index) noteDamage(err error) {
	var damage *damageError
	if errors.As(err, &damage) && !damage.run.damaged.Swap(true) {
		x.update(func(*view) {})
	}
}

// lookup is one Find. It carries on past failures, since the key may be elsewhere.
type lookup struct {
	*Index
	view     *view
	write    record.Record // whose Signature is nil if there is none to go by
	probe    probe
	failures []error
	ifAbsent Match // the answer if the key is not found
	lacking  *run  // the oldest outline that may hold the key
	filtered bool  // a sharp filter says that the key is in the group being searched

	onlyAsks, optional, refused    bool
	isWrite, ordered, tookPriority bool
	endReads                       func() // set once the Source has allowed them
}

// mayRead asks the Source once for all of a lookup's reads.
func (l *lookup) mayRead(position uint64) bool {
	if l.endReads == nil && !l.refused {
		done, ok := l.log.TryRead(position)
		if !ok && l.hasPriority() {
			done, ok, l.tookPriority = func() {}, true, true
		}
		l.endReads, l.refused = done, !ok
	}
	return !l.refused
}

func (l *lookup) search() Match {
	for _, t := range l.view.tables {
		for position := range t.candidates(l.probe.hash) {
			at := extent{position, position}
			var match Match
			if position <= l.view.sealed {
				match = l.inPiece(l.view.tiling.overlapping(at)[0])
			} else {
				match = l.inLog(at)
			}
			if match.Position != 0 {
				return match
			}
		}
	}
	var previous piece // a piece may span several groups
	for _, g := range slices.Backward(l.view.groups) {
		if !g.summaryMayHold(&l.probe) || !g.filterMayHold(&l.probe) || l.saved.rulesOut(g, &l.probe) {
			continue
		}
		l.filtered = g.sharp && g.filter != nil
		for _, p := range slices.Backward(l.view.tiling.overlapping(g.extent)) {
			if p == previous || !p.run.cover.holds(l.probe.cell) {
				continue
			}
			previous = p
			if match := l.inPiece(p); match.Position != 0 {
				return match
			}
		}
	}
	return l.ifAbsent
}

var pagePool = sync.Pool{New: func() any { return new([pageBytes]byte) }}

func (l *lookup) inPiece(p piece) (match Match) {
	if p.run.lacksEntries() {
		l.inOutline(p)
		return Match{}
	}
	// A write that has passed a sharp filter is all but surely a resend. Any other may be a payment.
	question := l.onlyAsks || l.filtered
	if l.sectionRulesOut(p.run, l.probe, !question) || question && !p.run.held() && !l.mayRead(p.last) {
		return Match{}
	}
	buffer := pagePool.Get().(*[pageBytes]byte)
	defer pagePool.Put(buffer)
	c := cursor{store: &l.store, piece: p, buffer: buffer[:]}
	defer c.release()

	key := l.probe.keyIn(p.run)
	for ok := c.seek(key); ok && c.entry().sortKey == key && !c.entry().isLimit(); ok = c.next() {
		e := c.entry()
		if p.run.kind.primary() {
			return Match{Position: e.place, SamePayload: e.digest == l.digest(key, &l.write), Void: l.isVoid(key, e.digest)}
		}
		if !c.inPiece() {
			continue
		}
		at := p.run.kind.positions(e.place)
		if match = l.inLog(extent{max(at.first, p.first), min(at.last, p.last)}); match.Position != 0 {
			return match
		}
	}
	if c.err == nil && p.run.kind == tombstone && watermarked(key.gateway, l.probe.cell) {
		if limit := c.limit(key.gateway); limit.holds(key) && p.last > l.ifAbsent.Forgotten {
			l.ifAbsent = Match{Forgotten: p.last, Limit: limit.id()}
		}
	}
	if c.err != nil {
		l.failures = append(l.failures, c.err)
	}
	if !p.run.held() && !question { // which must force no merge in a rush
		l.vainReads.Add(1)
	}
	// The newest runs are read with no turn, so without filters a storm of questions would search them all.
	if c.err == nil && (question && l.endReads == nil || !question && l.probe.cell < untimed) {
		l.noteVainRead(p.run, key, c.sought, l.filtered)
	}
	return Match{}
}

func (l *lookup) inLog(e extent) Match {
	if !l.mayRead(e.first) {
		return Match{}
	}
	w := &l.write
	if e.count() == 1 && w.Signature != nil && l.log.HoldsSignature(e.first, w.Signature, w.Bundle.Index) {
		return Match{Position: e.first, SamePayload: true, Void: w.Void, SameBundle: w.Bundle.Count > 0}
	}
	// Unpacking a batch takes ten times as long as reading its heads, so only the one that has the key is unpacked.
	var found uint64
	err := l.scanHeads(e, func(position uint64, h *record.Head, _ int64) {
		if h.Key == w.Key && found == 0 {
			found = position
		}
	})
	var match Match
	if found != 0 {
		err = cmp.Or(err, l.scan(extent{found, found}, func(position uint64, r *record.Record) {
			match = Match{Position: position, SamePayload: r.SameContent(w), Void: r.Void}
			match.SameBundle = r.Bundle.Count > 0 && r.Bundle == w.Bundle && bytes.Equal(r.Signature, w.Signature)
		}))
	}
	if err != nil {
		l.failures = append(l.failures, err)
	}
	return match
}

var errIncompleteScan = errors.New("the log did not give every record")

// scan visits exactly the records of e, or fails: one that was skipped in
// silence would make its ID new again.
func (x *Index) scan(e extent, visit func(position uint64, r *record.Record)) error {
	s := strictScan{e, e.first}
	return s.end(x.log.Scan(e.first, e.last, func(position uint64, r *record.Record) {
		if s.takes(position) {
			visit(position, r)
		}
	}))
}

// scanHeads is scan without the payloads.
func (x *Index) scanHeads(e extent, visit func(position uint64, h *record.Head, unixMilli int64)) error {
	s := strictScan{e, e.first}
	return s.end(x.log.ScanHeads(e.first, e.last, func(position uint64, h *record.Head, unixMilli int64) {
		if s.takes(position) {
			visit(position, h, unixMilli)
		}
	}))
}

type strictScan struct {
	extent
	next uint64
}

func (s *strictScan) takes(position uint64) bool {
	if position != s.next || position > s.last {
		return false
	}
	s.next++
	return true
}

func (s *strictScan) end(err error) error {
	if err != nil || s.next <= s.last {
		return fmt.Errorf("read positions %d to %d for the ID index: %w", s.first, s.last, cmp.Or(err, errIncompleteScan))
	}
	return nil
}
