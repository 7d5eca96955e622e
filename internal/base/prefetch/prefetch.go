// Package prefetch asks the processor for memory that is about to be used. That is only a hint, so it
// races with nothing. A loop of calls fetches many lines at once, where using each in turn would wait for it.
package prefetch

import "unsafe"

// ForWriting takes a line from the other cores' caches, so that a locked instruction need not wait for them.
func ForWriting[T any](p *T) { forWriting(unsafe.Pointer(p)) }

// ForReading leaves them their copies.
func ForReading[T any](p *T) { forReading(unsafe.Pointer(p)) }
