//go:build !purego

package signature

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// Without vectors, the assembly jumps to these.
var _ = []any{addEach, subtractEach, multiplyEach, squareEach, gatherEach}

// In each, out may be a or b.

//go:noescape
func add(out, a, b *elements)

//go:noescape
func subtract(out, a, b *elements)

//go:noescape
func multiply(out, a, b *elements)

//go:noescape
func square(out, a *elements)

//go:noescape
func gather(out *elements, from *[lanes]*limbs)
