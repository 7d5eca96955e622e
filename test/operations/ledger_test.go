//go:build extras

package operations

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/weirlog/weir/client"
)

const (
	payloadBytes = 200
	// recordBytes is a little more than a record takes in the log.
	recordBytes = 310
	batchWrites = 20
	loadPause   = 30 * time.Millisecond
	// anotherGateways is the number of any write that the ledger did not make.
	anotherGateways = math.MaxUint64
)

// ledger numbers the writes that a test makes, and keeps the position given to each.
type ledger struct {
	mu      sync.Mutex
	made    uint64
	numbers map[uint64]uint64 // by position
	end     uint64
}

func newLedger() *ledger { return &ledger{numbers: map[uint64]uint64{}} }

// entryFor makes the write with a number, the same each time.
func entryFor(number uint64) *client.Entry {
	e := &client.Entry{Payload: make([]byte, payloadBytes)}
	binary.BigEndian.PutUint64(e.ID[:], number)
	var seed [32]byte
	copy(seed[:], e.ID[:])
	_, _ = rand.NewChaCha8(seed).Read(e.Payload) // it never fails
	return e
}

func (l *ledger) newEntries(count int) (entries []*client.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for range count {
		l.made++
		e := entryFor(l.made)
		e.NeverSent = true
		entries = append(entries, e)
	}
	return entries
}

// enter records committed writes, and fails for a position that was given before.
func (l *ledger) enter(entries ...*client.Entry) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		position, number := e.Result.Position, binary.BigEndian.Uint64(e.ID[:])
		if other := l.numbers[position]; other != 0 {
			return fmt.Errorf("writes %d and %d both got position %d", other, number, position)
		}
		l.numbers[position], l.end = number, max(l.end, position)
	}
	return nil
}

// cede records that a position was given to another gateway's write.
func (l *ledger) cede(position uint64) error {
	e := entryFor(anotherGateways)
	e.Result.Position = position
	return l.enter(e)
}

// own lists the positions through last, but for those that were ceded.
func (l *ledger) own(last uint64) (positions []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for position := uint64(1); position <= last; position++ {
		if l.numbers[position] != anotherGateways {
			positions = append(positions, position)
		}
	}
	return positions
}

func (l *ledger) last() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end
}

// at is the write that was given a position.
func (l *ledger) at(position uint64) *client.Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	return entryFor(l.numbers[position])
}

// through is the ledger of a log that has lost all after a position.
func (l *ledger) through(end uint64) *ledger {
	l.mu.Lock()
	defer l.mu.Unlock()
	kept := &ledger{made: l.made, numbers: map[uint64]uint64{}, end: end}
	for position := uint64(1); position <= end; position++ {
		kept.numbers[position] = l.numbers[position]
	}
	return kept
}

func (s *site) writeBatch(ctx context.Context, g *client.Gateway) error {
	entries := s.newEntries(batchWrites)
	if err := g.Write(ctx, entries...); err != nil {
		return err
	}
	return s.enter(entries...)
}

// writeAcrossGrowth is writeBatch for a gateway that accepts a new epoch, but only one that has lost nothing.
func (s *site) writeAcrossGrowth(ctx context.Context, c *client.Client, g *client.Gateway) error {
	entries := s.newEntries(batchWrites)
	err := g.Write(ctx, entries...)
	if moved, ok := errors.AsType[*client.EpochError](err); ok {
		c.AcceptEpoch(moved.Now)
		if info, failed := c.Identity(ctx); failed == nil && info.LosslessSince(moved.Known) {
			err = g.Write(ctx, entries...)
		}
	}
	if err != nil {
		return err
	}
	return s.enter(entries...)
}

// write commits about count new writes, in many log entries.
func (s *site) write(count int, nodes ...int) {
	s.t.Helper()
	g, ctx := s.gateway(s.key, nodes...), s.context()
	for range count / batchWrites {
		s.must(s.writeBatch(ctx, g))
	}
}

// load writes until stop is called, which waits for the last answers.
func (s *site) load(nodes ...int) (stop func()) {
	done := make(chan struct{})
	var writers sync.WaitGroup
	for range 2 {
		c := s.client(nodes...)
		g := s.gatewayOn(c, s.key)
		writers.Go(func() {
			for {
				ctx, cancel := context.WithTimeout(s.t.Context(), patience)
				err := s.writeAcrossGrowth(ctx, c, g)
				if cancel(); err != nil && s.t.Context().Err() == nil {
					s.t.Errorf("under load: %v", err)
					return
				}
				select {
				case <-done:
					return
				case <-time.After(loadPause):
				}
			}
		})
	}
	stop = sync.OnceFunc(func() {
		close(done)
		writers.Wait()
	})
	s.t.Cleanup(stop)
	return stop
}

// awaitWrites waits until the load has had count more writes acknowledged.
func (s *site) awaitWrites(count uint64) {
	s.t.Helper()
	for goal, deadline := s.last()+count, time.Now().Add(patience); s.last() < goal; time.Sleep(10 * time.Millisecond) {
		if s.must(s.Err()); time.Now().After(deadline) {
			s.t.Fatalf("the load has stalled at position %d", s.last())
		}
	}
}
