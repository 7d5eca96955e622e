package transport

import (
	"bufio"
	"io"
	"sync"
	"time"
)

// socketBytes is about the most that one system call reads or writes.
const socketBytes = 256 << 10

// socket lies under TLS, which would make a system call for each 16 KiB record.
// Its buffers come only once the connection is part of a link.
type socket struct {
	cappedConn
	in       io.Reader
	arrivals arrivals

	mu       sync.Mutex // TLS also writes from the reading goroutine, to send an alert
	buffered bool
	out      []byte
}

// buffer must not be called during a Read.
func (s *socket) buffer() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.arrivals.from = s.cappedConn
	s.in, s.buffered = bufio.NewReaderSize(&s.arrivals, socketBytes), true
}

// TrickleEvery is how often an empty message is delivered while a slow one is coming in.
// Otherwise a thin link would pass for a dead one, and never get a large message across.
const TrickleEvery = 200 * time.Millisecond

// arrivals reports that bytes are coming, when they have long made no whole message.
type arrivals struct {
	from    io.Reader
	trickle func()
	since   time.Time // zero between messages
}

func (a *arrivals) Read(p []byte) (int, error) {
	n, err := a.from.Read(p)
	if now := time.Now(); a.since.IsZero() {
		a.since = now
	} else if n > 0 && now.Sub(a.since) >= TrickleEvery {
		a.since = now
		a.trickle()
	}
	return n, err
}

func (s *socket) Read(p []byte) (int, error) { return s.in.Read(p) }

// Write waits for the network only if the buffer is full, or there is none.
func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	s.out = append(s.out, p...)
	full := !s.buffered || len(s.out) >= socketBytes
	s.mu.Unlock()
	if full {
		return len(p), s.flush()
	}
	return len(p), nil
}

func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.cappedConn.Write(s.out)
	s.out = s.out[:0]
	return err
}

// flushSome never waits. It reports whether the kernel took everything.
func (s *socket) flushSome() (all bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, err := s.WriteSome(s.out)
	s.out = s.out[:copy(s.out, s.out[n:])]
	return len(s.out) == 0, err
}
