package outbox

import (
	"sync"

	"github.com/weirlog/weir/internal/base/pause"
)

// watchers are the calls that wait for a reference to be settled.
type watchers struct {
	mu sync.Mutex
	of map[string]map[chan struct{}]bool
}

// watch returns a channel that hears when the reference stops waiting, until forget is called.
func (w *watchers) watch(reference string) (settled <-chan struct{}, forget func()) {
	signal := make(chan struct{}, 1)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.of == nil {
		w.of = map[string]map[chan struct{}]bool{}
	}
	if w.of[reference] == nil {
		w.of[reference] = map[chan struct{}]bool{}
	}
	w.of[reference][signal] = true
	return signal, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if delete(w.of[reference], signal); len(w.of[reference]) == 0 {
			delete(w.of, reference)
		}
	}
}

func (w *watchers) wake(references []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, reference := range references {
		for signal := range w.of[reference] {
			pause.Wake(signal)
		}
	}
}
