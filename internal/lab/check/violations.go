// Package check holds a cluster to its promises, from what gateways and readers
// sent and got. It does no I/O.
package check

import (
	"fmt"
	"sync"
)

// Kind names a broken promise.
type Kind string

// The kinds of violation.
const (
	LostWrite        Kind = "lost_write"
	WrongPosition    Kind = "wrong_position"
	ChangedBytes     Kind = "changed_bytes"
	Duplicate        Kind = "duplicate"
	CommittedRefusal Kind = "committed_refusal"
	CommittedForgery Kind = "committed_forgery"
	NeverSent        Kind = "never_sent"
	BadResend        Kind = "bad_resend"
	BadConflict      Kind = "bad_conflict"
	WronglyInvalid   Kind = "wrongly_invalid"
	Gap              Kind = "gap"
	OutOfOrder       Kind = "out_of_order"
	BrokenOrder      Kind = "broken_order"
	BrokenBundle     Kind = "broken_bundle"
	ReadersDisagree  Kind = "readers_disagree"
	BadReadBack      Kind = "bad_read_back"
	BadTooOld        Kind = "bad_too_old"
	Unreadable       Kind = "unreadable"
	OverBound        Kind = "over_bound"
	NotDrained       Kind = "not_drained"
	Crash            Kind = "crash"
)

// examplesKept bounds the descriptions of each kind. The rest are only counted.
const examplesKept = 5

// Violations gathers broken promises. The zero value is ready, and it is safe
// for concurrent use.
type Violations struct {
	mu       sync.Mutex
	kinds    []Kind // in the order found
	counts   map[Kind]int
	examples []string
}

// Add records one violation.
func (v *Violations) Add(kind Kind, format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.counts == nil {
		v.counts = map[Kind]int{}
	}
	v.counts[kind]++
	if v.counts[kind] == 1 {
		v.kinds = append(v.kinds, kind)
	}
	if v.counts[kind] <= examplesKept {
		v.examples = append(v.examples, fmt.Sprintf("%s: %s", kind, fmt.Sprintf(format, args...)))
	}
}

// List describes the violations, one a line, each starting with its kind.
func (v *Violations) List() []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	list := append([]string{}, v.examples...)
	for _, kind := range v.kinds {
		if more := v.counts[kind] - examplesKept; more > 0 {
			list = append(list, fmt.Sprintf("%s: and %d more", kind, more))
		}
	}
	return list
}
