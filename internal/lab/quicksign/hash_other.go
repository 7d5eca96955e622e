//go:build !amd64 || purego

package quicksign

const hasVectors = false

func compress(*[8]words, *[16]words, *[80]uint64, uint8) { panic("quicksign: no vector instructions") }
