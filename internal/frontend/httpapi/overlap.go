package httpapi

import (
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/weirlog/weir/internal/frontend/limits"
)

// overlaps bounds the tails that hold two pieces, so that slow readers cost hardly more memory for it.
var overlaps = semaphore.NewWeighted(8)

// pieceSender sends a tail's pieces in order. While the tail is behind, it
// reads one piece as the last is sent, since each takes about as long.
type pieceSender struct {
	w io.Writer
	// sent is set while a piece is on its way.
	sent chan error
}

// send gives the piece to limits.PutBuffer. With more to read it may return early, and leave an error to the next call.
func (s *pieceSender) send(piece *[]byte, more bool) error {
	if err := s.wait(); err != nil {
		limits.PutBuffer(piece)
		return err
	}
	if !more || !overlaps.TryAcquire(1) {
		return s.write(piece)
	}
	sent := make(chan error, 1)
	s.sent = sent
	go func() {
		defer overlaps.Release(1)
		sent <- s.write(piece)
	}()
	return nil
}

func (s *pieceSender) write(piece *[]byte) error {
	defer limits.PutBuffer(piece)
	_, err := s.w.Write(*piece)
	return err
}

// wait must come before any other use of the writer.
func (s *pieceSender) wait() (err error) {
	if s.sent != nil {
		err, s.sent = <-s.sent, nil
	}
	return err
}
