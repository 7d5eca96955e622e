package outbox

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// stalledAfter is how long transfers may wait with none committing before that is a problem.
const stalledAfter = time.Minute

// health is what keeps the sender from making progress. It logs each problem once.
type health struct {
	log *slog.Logger

	mu         sync.Mutex
	progressAt time.Time
	noContact  error // from the last question to the cluster
	rejection  error // of a write, since the last commit
	heldBack   error // why sending could not begin
	// unsendable is the first transfer that could not be sent in the latest pass that met one.
	unsendable    rowKey
	whyUnsendable error
}

func (h *health) noteCommit() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.noContact != nil || h.rejection != nil {
		h.log.Info("transfers are committing again")
	}
	h.progressAt, h.noContact, h.rejection = time.Now(), nil, nil
}

// noteContact takes nil if the cluster has answered.
func (h *health) noteContact(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err != nil && h.noContact == nil {
		h.log.Warn("cannot reach the log; transfers will wait here", "error", err)
	}
	h.noContact = err
}

// noteHeldBack takes nil once the log has answered all that must be asked before sending.
func (h *health) noteHeldBack(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err != nil && h.heldBack == nil {
		h.log.Warn("the log has not answered what the outbox must ask before it sends; transfers will wait here", "error", err)
	}
	h.heldBack = err
}

func (h *health) noteRejection(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.rejection == nil {
		h.log.Error("the cluster rejects this gateway's writes; transfers will wait here", "error", err)
	}
	h.rejection = err
}

// isUnsendable is true of a failure that lies in one transfer, and that an operator can mend.
func isUnsendable(err error) bool {
	write, ok := errors.AsType[*client.WriteError](err)
	oldEdge := ok && write.Reason == api.Malformed && write.Field == "bundle" // which knows of none
	return oldEdge || client.HasReason(err, client.ProxyLimit) || client.HasReason(err, api.Unbundle)
}

func (h *health) noteUnsendable(r row, cause error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if client.HasReason(cause, client.ProxyLimit) {
		h.whyUnsendable = fmt.Errorf("a proxy does not take transfer %q, of %d bytes; raise its limit on a request's size, or cancel the transfer", r.Reference, r.payloadBytes)
	} else {
		h.whyUnsendable = fmt.Errorf("the log does not take the bundle of transfer %q; mend that, or cancel the transfer: %w", r.Reference, cause)
	}
	if h.unsendable != r.key {
		h.log.Error("a transfer cannot be sent, and will wait here", "error", h.whyUnsendable)
	}
	h.unsendable = r.key
}

func (h *health) awaitsUpgrade() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return errors.Is(h.heldBack, errAwaitsUpgrade)
}

func (h *health) rejected() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.rejection != nil
}

func (h *health) problem(held *summary, attempts client.Stats) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	stalled := min(time.Since(h.progressAt), held.oldestAge())
	switch {
	case h.rejection != nil && held.Waiting+held.Cancelling > 0:
		return fmt.Errorf("the cluster rejects this gateway's writes: %w", h.rejection)
	case disowns(h.heldBack), client.HasReason(h.heldBack, api.RetiredKey):
		return fmt.Errorf("the cluster rejects this gateway's key: %w", h.heldBack)
	case errors.Is(h.heldBack, errAwaitsUpgrade), errors.Is(h.heldBack, errAwaitsSpelling):
		return h.heldBack
	case h.noContact != nil:
		return fmt.Errorf("cannot reach the log: %w", h.noContact)
	case h.heldBack != nil:
		return fmt.Errorf("cannot reach the log: %w", h.heldBack)
	case held.Waiting > 0 && !later(held.Oldest, h.unsendable):
		return h.whyUnsendable
	case stalled > stalledAfter:
		return fmt.Errorf("nothing has committed for %s; the last setback was %q %s", stalled.Round(time.Second), attempts.LastSetback.Reason, attempts.LastSetback.Message)
	}
	return nil
}
