//go:build !amd64 || purego

package signature

// With no vectors, package crypto/ed25519 does every check, and the rest is never called.
const hasVectors = false

func add(_, _, _ *elements)      { panic("no vectors") }
func subtract(_, _, _ *elements) { panic("no vectors") }
func multiply(_, _, _ *elements) { panic("no vectors") }
func square(_, _ *elements)      { panic("no vectors") }
