//go:build extras

package rush

import (
	"math/rand/v2"
	"slices"
	"time"
)

// fixedWindow is what a controller is measured against: the same machines and
// load under one ideal window, which every validator sees without delay and
// which no fairness holds back.
type fixedWindow struct {
	*replicas
	window, held int
	gathered     []accepted
	entries      [][]accepted
	figures      *figures
}

type accepted struct {
	at         time.Duration
	via, bytes int
}

// gatherFor is how long the ideal leader collects writes for one entry.
const gatherFor = 2 * time.Millisecond

// playFixed returns the figures of each phase. The window is in bytes.
func playFixed(s scenario, window int) []*figures {
	s = s.withDefaults()
	w := &fixedWindow{window: window}
	w.replicas = newReplicas(&clock{}, s.seed, s.machines(), w.onCommit)
	draw := rand.New(rand.NewPCG(s.seed, 1))
	var all []*figures
	for i, p := range s.phases {
		if i > 0 && p.change != nil {
			p.change(w.machines)
		}
		w.figures = &figures{seconds: p.length.Seconds()}
		all = append(all, w.figures)
		started := w.now
		for offset := 0.0; offset < p.length.Seconds(); offset += draw.ExpFloat64() / p.rate {
			w.runUntil(started + seconds(offset))
			if w.held < w.window {
				w.accept(accepted{w.now, draw.IntN(s.validators), s.meanBytes(draw.IntN(s.merchants))})
			}
		}
		w.runUntil(started + p.length)
	}
	return all
}

func (w *fixedWindow) accept(a accepted) {
	w.held += a.bytes
	w.toLeader(a.via, func() {
		if w.gathered = append(w.gathered, a); len(w.gathered) == 1 {
			w.after(gatherFor, w.propose)
		}
	})
}

func (w *fixedWindow) propose() {
	bytes := 0
	for _, a := range w.gathered {
		bytes += a.bytes
	}
	w.entries, w.gathered = append(w.entries, w.gathered), nil
	w.append(bytes)
}

func (w *fixedWindow) onCommit(count int) {
	committed := slices.Concat(w.entries[:count]...)
	w.entries = slices.Delete(w.entries, 0, count)
	for _, a := range committed {
		w.held -= a.bytes
		w.figures.acknowledged(a.bytes, w.now+w.machines[a.via].roundTrip/2-a.at)
	}
}
