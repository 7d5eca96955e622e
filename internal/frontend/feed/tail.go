package feed

import (
	"context"
	"time"

	"github.com/weirlog/weir/internal/frontend/limits"
)

const (
	// longestSilence is the longest that a tail stays silent.
	longestSilence = 5 * time.Second
	// progressEvery is how often a filtered tail that finds nothing says how far it has looked.
	progressEvery = 500 * time.Millisecond

	// A tail that is current pauses between sends, for longer the more readers
	// there are, so that together they make a bounded number of system calls.
	pausePerReader = 50 * time.Microsecond
	longestPause   = 25 * time.Millisecond
)

// Piece returns the records that can be read now, perhaps none, in a buffer to
// be given to limits.PutBuffer.
func (r *Reader) Piece(ctx context.Context) (*[]byte, error) {
	piece := NewBuffer()
	// An error that follows some records will come again with the next piece.
	if n, err := r.takeTurn(ctx, piece, pieceBytes, pieceRecords); err != nil && n == 0 {
		limits.PutBuffer(piece)
		return nil, err
	}
	return piece, nil
}

// Follow hands each further piece to send, until something fails or ctx ends.
// An empty piece is a keep-alive. The token is checked again now and then, so
// that removing it ends an idle tail too.
func (r *Reader) Follow(ctx context.Context, send func(piece *[]byte) error) error {
	// Two ticks with nothing sent between them make a keep-alive.
	ticker := time.NewTicker(longestSilence / 2)
	defer ticker.Stop()
	silent, sentAt := false, time.Now()
	for {
		ticked := false
		select {
		case <-ctx.Done():
			return ErrStopping
		case <-r.readable():
			if last, _ := r.svc.Applied(); last < r.Next {
				continue // the tail starts further on
			}
		case <-ticker.C:
			if err := r.authorize(); err != nil {
				return err
			}
			if !silent {
				silent = true
				continue
			}
			ticked = true
		}

		piece, err := r.Piece(ctx)
		if err != nil {
			return err
		}
		keepAlive := ticked && len(*piece) == 0
		// A count must not wait, or the cursors of the next records would get ahead of it.
		if len(*piece) == 0 && r.undated == 0 && !keepAlive && time.Since(sentAt) < progressEvery {
			limits.PutBuffer(piece)
			continue
		}
		if err := send(piece); err != nil {
			return err
		}
		if keepAlive {
			if err := r.confirmSilence(ctx); err != nil {
				return err
			}
		}
		silent, sentAt = false, time.Now()
		if r.Next > r.Last {
			time.Sleep(min(longestPause, pausePerReader*time.Duration(r.budget.Readers.Used()-1)))
		}
	}
}

// confirmSilence makes sure that it is the log's. Otherwise a validator that is cut off from the rest would hold its tails for ever.
func (r *Reader) confirmSilence(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, longestSilence*3/4)
	defer cancel()
	return r.svc.Await(ctx, 0)
}

var atOnce = func() <-chan struct{} {
	closed := make(chan struct{})
	close(closed)
	return closed
}()

// readable returns a channel that is closed once there may be a record to read.
func (r *Reader) readable() <-chan struct{} {
	if last, more := r.svc.Applied(); last < max(r.Next, 1) {
		return more
	}
	return atOnce
}
