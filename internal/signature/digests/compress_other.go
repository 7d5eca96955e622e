//go:build !amd64 || purego

package digests

const hasVectors = false

func compress(*[8]words, *[16]words, *[80]uint64, uint8) { panic("digests: no vector instructions") }
