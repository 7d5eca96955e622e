package consensus

import (
	"math"
	"time"

	"github.com/weirlog/weir/internal/storage/logstore"
)

// Hold has the next sync cover the body of a placed batch, and then calls then.
func (w *Writer) Hold(body logstore.Body, then func()) {
	w.enqueue(&change{bodies: []logstore.Body{body}, promise: true, sync: true, then: then})
}

// FixSpacing sets the time from the start of one sync to the next.
func (w *Writer) FixSpacing(gap time.Duration) { w.spacing.fixed = gap }

// Outlook says how long it is until the sync that a new change would join, how many
// bytes wait for that already, and how fast the disk has been. It is meant for the
// moment after a sync.
func (w *Writer) Outlook() (nextSync time.Duration, waiting int, bytesPerSecond float64) {
	bytesPerSecond = max(w.pace.bytes, 1) / max(w.pace.seconds, 1e-6)
	writing := bytesOf(w.queue[:w.writing])
	nextSync = max(time.Duration(float64(writing)/bytesPerSecond*float64(time.Second)), w.spacing.Next().Sub(w.now()))
	return nextSync, bytesOf(w.queue[w.writing:]), bytesPerSecond
}

// pace sums the last second or so of syncs, and of the gaps that work waited through.
type pace struct{ bytes, seconds float64 }

func (p *pace) add(bytes int, took time.Duration) {
	kept := math.Exp(-took.Seconds())
	p.bytes, p.seconds = p.bytes*kept+float64(bytes), p.seconds*kept+took.Seconds()
}

func bytesOf(changes []*change) (bytes int) {
	for _, c := range changes {
		bytes += size(c.entries)
		for _, body := range c.bodies {
			bytes += len(body.Data)
		}
	}
	return bytes
}
