//go:build !amd64 || purego

package signature

var hasVectors = false

func add(out, a, b *elements)                   { addEach(out, a, b) }
func subtract(out, a, b *elements)              { subtractEach(out, a, b) }
func multiply(out, a, b *elements)              { multiplyEach(out, a, b) }
func square(out, a *elements)                   { squareEach(out, a) }
func gather(out *elements, from *[lanes]*limbs) { gatherEach(out, from) }
