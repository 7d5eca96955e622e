// Package logqueue stands between a daemon and its standard error, so that a
// reader who stops reading costs lines of the log, and never stops the daemon.
package logqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxLines = 4096
	// patience is how long a process that is ending waits for its last lines to be read.
	patience = time.Second
)

// Queue is an io.Writer that never blocks. It drops the lines that do not fit.
type Queue struct {
	items   chan item
	dropped atomic.Int64
}

// item is a line, or a mark to close once all before it are written.
type item struct {
	line    []byte
	reached chan struct{}
}

// New starts copying to w, for the life of the process. Once w has caught up after
// a loss, onLoss hears how many lines were dropped. It may write to the Queue.
func New(w io.Writer, onLoss func(lines int64)) *Queue {
	q := &Queue{items: make(chan item, maxLines)}
	go func() {
		for next := range q.items {
			if next.reached != nil {
				close(next.reached)
			} else {
				_, _ = w.Write(next.line) // there is nowhere to report a failure
			}
			if len(q.items) == 0 && q.dropped.Load() > 0 {
				onLoss(q.dropped.Swap(0))
			}
		}
	}()
	return q
}

func (q *Queue) Write(line []byte) (int, error) {
	select {
	case q.items <- item{line: bytes.Clone(line)}:
	default:
		q.dropped.Add(1)
	}
	return len(line), nil
}

// Flush waits until what is queued has been written, but not for long.
func (q *Queue) Flush() {
	reached, deadline := make(chan struct{}), time.After(patience)
	for items := q.items; ; {
		select {
		case items <- item{reached: reached}:
			items = nil
		case <-reached:
			return
		case <-deadline:
			return
		}
	}
}

// Flushing returns a writer that flushes after each write, for a process's last words.
func (q *Queue) Flushing() io.Writer { return flushing{q} }

type flushing struct{ *Queue }

func (f flushing) Write(line []byte) (int, error) {
	defer f.Flush()
	return f.Queue.Write(line)
}
