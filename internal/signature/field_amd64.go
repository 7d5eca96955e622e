//go:build !purego

package signature

import "golang.org/x/sys/cpu"

var widest = func() width {
	switch {
	case cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA:
		return ifma
	case cpu.X86.HasAVX2:
		return avx2
	}
	return plain
}()

//go:noescape
func addIFMA(out, a, b *vector)

//go:noescape
func subtractIFMA(out, a, b *vector)

//go:noescape
func multiplyIFMA(out, a, b *vector)

//go:noescape
func squareIFMA(out, a *vector)

//go:noescape
func addAVX2(out, a, b *vector, used int)

//go:noescape
func subtractAVX2(out, a, b *vector, used int)

//go:noescape
func multiplyAVX2(out, a, b *vector, used int)

//go:noescape
func squareAVX2(out, a *vector, used int)

// These two read an entry for lanes that are not in use, too.

//go:noescape
func gatherIFMA(tables *tables, chosen *choices, q *addends)

//go:noescape
func gatherAVX2(tables *tables, chosen *choices, q *addends, used int)

// prefetch needs no vectors.
//
//go:noescape
func prefetch(tables *tables, chosen *choices)
