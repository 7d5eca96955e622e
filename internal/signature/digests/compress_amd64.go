//go:build !purego

package digests

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX512F

// compress adds a block to the state of each active lane.
//
//go:noescape
func compress(state *[8]words, block *[16]words, rounds *[80]uint64, active uint8)
