// Package nearest chooses among endpoints. It prefers those that are near and well, and gives up
// every request of one that has fallen silent. A Set that is not being used sends nothing.
package nearest

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/endpoint/names"
)

var (
	// ErrUnfit is what a probe returns for an endpoint that answers, but cannot serve just now.
	ErrUnfit = errors.New("the endpoint is out of service")
	// ErrStranger is what a probe returns for one whose answers would mislead. It comes after those that are only unfit.
	ErrStranger = errors.New("the endpoint does not hold the log")
	// ErrSilent is the cause with which the requests of a silent endpoint end.
	ErrSilent = errors.New("it is silent, and another endpoint answers")
)

// Options are a Set's rules.
type Options[T io.Closer] struct {
	// Probe asks a question that an endpoint answers at once.
	Probe func(context.Context, T) error
	// Silence is how long an endpoint may answer nothing while another does. A slow line gets more.
	Silence time.Duration
	// Timeout ends a probe, and the use of an endpoint that answers nothing but probes.
	Timeout time.Duration
	// HasFallback says that the caller can turn elsewhere, so that even a lone endpoint is worth probing.
	HasFallback bool
	// OnLeave, if set, hears why an endpoint was left. It may be called from several goroutines at once.
	OnLeave func(why error)
	Lookup  names.Lookup
}

// Target is an endpoint as it was configured.
type Target[T io.Closer] struct {
	// Key tells it from the others.
	Key      string
	Endpoint T
	// If Host is a name, At returns the Endpoint at one of its so many addresses. Each is then
	// chosen by itself, and Endpoint serves only until a lookup has succeeded.
	Host string
	At   func(address netip.Addr, among int) (T, error)
}

// Set is safe for concurrent use. It closes the endpoints that it is given.
type Set[T io.Closer] struct {
	options Options[T]
	ctx     context.Context
	stop    context.CancelFunc

	mu      sync.Mutex
	targets []*target[T]
	// members are in a random order, so that clients spread. One that is left goes to the end.
	members []*member[T]
	// ranked has those that take new requests, best first. The first equals are as good as each other.
	ranked []*member[T]
	equals int
	// changed closes when ranked is next worked out.
	changed chan struct{}
	// decided means that nobody need wait for the first probes any more.
	decided bool
	// spread counts the requests that took turns.
	spread int
	survey survey
	watch  watch
}

type target[T io.Closer] struct {
	Target[T]
	name      *names.Name // nil if it needs no lookup
	lookingUp bool
	lookedAt  time.Time
}

// member is one endpoint at one address.
type member[T io.Closer] struct {
	target   *target[T]
	address  netip.Addr // zero for the target's own Endpoint
	endpoint T
	// dropped means that it is closed once its requests have ended.
	dropped bool

	state state
	// leaves counts how often it has been left, so that many requests that fail together leave it once.
	leaves uint64
	// It is probed again after its rest. It is slow, by its own word, until the end of its slowRest.
	rest, slowRest Rest
	slow           bool
	// trips has the quickest probe of the last two surveys, or zero.
	trips [2]time.Duration
	probe probe

	open map[*context.CancelCauseFunc]struct{}
	// It has owed any answer since owedSince, and one to a request since awaitedSince.
	owedSince, awaitedSince time.Time
}

// New contacts nobody.
func New[T io.Closer](options Options[T], targets ...Target[T]) *Set[T] {
	s := &Set[T]{options: options, changed: make(chan struct{})}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.Add(targets...)
	return s
}

// Add takes more targets.
func (s *Set[T]) Add(targets ...Target[T]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, given := range targets {
		t := &target[T]{Target: given, name: names.New(given.Host, s.options.Lookup)}
		s.targets = append(s.targets, t)
		s.admit(t, netip.Addr{}, t.Endpoint)
	}
	for _, m := range s.members {
		if m.state == unknown && s.survey.begun() {
			s.measure(m)
		}
	}
	s.rank()
}

// Remove sends no more requests to a target.
func (s *Set[T]) Remove(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.targets = slices.DeleteFunc(s.targets, func(t *target[T]) bool { return t.Key == key })
	s.drop(func(m *member[T]) bool { return m.target.Key == key })
}

// Keys lists the targets.
func (s *Set[T]) Keys() (keys []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.targets {
		keys = append(keys, t.Key)
	}
	return keys
}

// Close ends the probes, and closes every endpoint.
func (s *Set[T]) Close() (err error) {
	s.stop()
	s.mu.Lock()
	members := slices.Clone(s.members)
	s.mu.Unlock()
	for _, m := range members {
		err = errors.Join(err, m.endpoint.Close())
	}
	return err
}

func (s *Set[T]) admit(t *target[T], address netip.Addr, endpoint T) *member[T] {
	m := &member[T]{target: t, address: address, endpoint: endpoint, state: unknown, open: map[*context.CancelCauseFunc]struct{}{}}
	s.members = slices.Insert(s.members, rand.IntN(len(s.members)+1), m)
	return m
}

func (s *Set[T]) drop(unwanted func(*member[T]) bool) {
	s.members = slices.DeleteFunc(s.members, func(m *member[T]) bool {
		if m.dropped = m.dropped || unwanted(m); !m.dropped || len(m.open) > 0 {
			return false
		}
		go m.endpoint.Close()
		return true
	})
	s.rank()
}
