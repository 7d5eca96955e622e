package feed

import (
	"context"
	"time"

	"github.com/weirlog/weir/internal/frontend/limits"
)

const (
	// longestSilence is the longest that a tail stays silent.
	longestSilence = 5 * time.Second
	// progressEvery is how often a filtered tail that finds nothing says how far it has looked. Clients would probe a longer silence.
	progressEvery = 500 * time.Millisecond

	// A tail that is current pauses between sends, for longer the more readers
	// there are, so that together they make a bounded number of system calls.
	pausePerReader = 50 * time.Microsecond
	longestPause   = 25 * time.Millisecond
)

// Piece returns the records that can be read now, perhaps none, in a buffer to
// be given to limits.PutBuffer.
func (r *Reader) Piece(ctx context.Context) (*[]byte, error) {
	if err := r.beginWatch(); err != nil {
		return nil, err
	}
	piece := r.NewBuffer()
	for end, began := r.pieceBytes(), time.Now(); ; {
		gathers := r.gathers()
		if _, err := r.takeTurn(ctx, piece, end, pieceRecords); err != nil && len(*piece) == 0 {
			limits.PutBuffer(piece)
			return nil, err
		} else if err != nil || !gathers || !r.gathers() || len(*piece) >= end/2 || time.Since(began) >= progressEvery || !r.skipToEnd() {
			return piece, nil //nolint:nilerr // an error that follows some records will come again with the next piece
		}
	}
}

// Follow hands each further piece to send, until something fails or ctx ends.
// An empty piece is a keep-alive. The token is checked again now and then, so
// that removing it ends an idle tail too.
func (r *Reader) Follow(ctx context.Context, send func(piece *[]byte) error) error {
	// Other tails wake for each entry, and need no timer to say how far they have looked.
	progress := time.NewTicker(progressEvery)
	defer progress.Stop()
	if r.watch == nil {
		progress.Stop()
	}
	// Two ticks with nothing sent between them make a keep-alive.
	ticker := time.NewTicker(longestSilence / 2)
	defer ticker.Stop()
	silent, sentAt, told := false, time.Now(), r.Next
	for {
		ticked, due := false, false
		select {
		case <-ctx.Done():
			return ErrStopping
		case <-r.readable():
			if last, _ := r.svc.Applied(); last < r.Next || r.watch != nil && !r.skipOthers() {
				continue // the tail starts further on, or has read what woke it
			}
		case <-progress.C:
			if last, _ := r.svc.Applied(); last < told {
				continue
			}
			due = true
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

		if r.watch != nil && (ticked || due) {
			r.skipOthers()
		}
		piece, err := r.Piece(ctx)
		if err != nil {
			return err
		}
		keepAlive := ticked && len(*piece) == 0
		// A count must not wait, or the cursors of the next records would get ahead of it.
		if len(*piece) == 0 && r.undated == 0 && !keepAlive && !due && time.Since(sentAt) < progressEvery {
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
		if silent, sentAt, told = false, time.Now(), r.Next; r.watch != nil {
			progress.Reset(progressEvery)
		}
		if !r.Behind() {
			time.Sleep(min(longestPause, pausePerReader*(r.fellows()-1)))
		}
	}
}

// Behind reports whether a tail's next piece may have records at once.
func (r *Reader) Behind() bool {
	if r.watch != nil {
		_, read := r.watch.Skip(r.Next)
		return read
	}
	return r.Next <= r.Last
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
	if r.watch != nil && !r.skipOthers() {
		return r.watch.Woken
	} else if last, more := r.svc.Applied(); last < max(r.Next, 1) {
		return more
	}
	return atOnce
}
