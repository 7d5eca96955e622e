//go:build !linux

package sockets

import (
	"errors"
	"iter"
	"net"
	"time"
)

// Set exists only on Linux. Elsewhere, every socket stays with the runtime.
type Set[T any] struct{}

// NewSet fails.
func NewSet[T any](func()) (*Set[T], error) { return nil, errors.ErrUnsupported }

func (*Set[T]) Add(*Socket, T) error { return errors.ErrUnsupported }
func (*Set[T]) Remove(*Socket)       {}
func (*Set[T]) Len() int             { return 0 }
func (*Set[T]) All() iter.Seq[T]     { return func(func(T) bool) {} }
func (*Set[T]) Poll(func(T))         {}
func (*Set[T]) Arm()                 {}
func (*Set[T]) Close()               {}

func receive(int, []byte) (int, error) { return 0, errors.ErrUnsupported }
func send(int, []byte) (int, error)    { return 0, errors.ErrUnsupported }

func acceptWaiting(*net.TCPListener) *Socket { return nil }
func (*Socket) beginsWith([]byte) bool       { return false }

// Silence is not known.
func (*Socket) Silence() time.Duration { return 0 }
