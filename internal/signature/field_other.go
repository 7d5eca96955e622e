//go:build !amd64 || purego

package signature

var widest = plain

const noVectors = "signature: no vector instructions"

func addAVX2(_, _, _ *vector, _ int)              { panic(noVectors) }
func subtractAVX2(_, _, _ *vector, _ int)         { panic(noVectors) }
func multiplyAVX2(_, _, _ *vector, _ int)         { panic(noVectors) }
func squareAVX2(_, _ *vector, _ int)              { panic(noVectors) }
func gatherAVX2(*tables, *choices, *addends, int) { panic(noVectors) }
func addIFMA(_, _, _ *vector)                     { panic(noVectors) }
func subtractIFMA(_, _, _ *vector)                { panic(noVectors) }
func multiplyIFMA(_, _, _ *vector)                { panic(noVectors) }
func squareIFMA(_, _ *vector)                     { panic(noVectors) }
func gatherIFMA(*tables, *choices, *addends)      { panic(noVectors) }
func prefetch(*tables, *choices)                  {}
