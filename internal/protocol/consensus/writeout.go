package consensus

import "time"

const (
	// longestWriteOut is how long a sync may be put off for the bytes that keep coming.
	longestWriteOut = 60 * time.Millisecond
	// Between spaced syncs, bytes go out in pieces that add few requests.
	spacedWriteOutBytes = 128 << 10
)

// writeOut sends bytes to the device as they come, until it has caught up. The sync
// that follows then adds only its fixed cost, and covers writes that have only just come.
func (h *handoff) writeOut(began time.Time) error {
	if h.spaced() {
		return nil
	}
	for more := true; more && h.now().Sub(began) < longestWriteOut; {
		_, err := h.writeOutInGap()
		if err == nil {
			more, err = h.log.AwaitWriteOut()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *handoff) spaced() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.spacing.Gap() > time.Millisecond
}

// writeOutInGap is the job between spaced syncs.
func (h *handoff) writeOutInGap() (changes int, err error) {
	if _, err := h.appendMore(); err != nil {
		return 0, err
	}
	return 0, h.log.WriteOut()
}

func (h *handoff) appendMore() (some bool, err error) {
	h.appending.Lock()
	defer h.appending.Unlock()
	entries, state, through, some := h.unappended()
	if !some {
		return false, nil
	}
	if err := h.log.Append(entries, state); err != nil {
		return false, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.appended = through
	return true, nil
}
