// Package faults holds Weir to its promises on real processes while machines,
// disks and links fail. docs/guarantees.md says which test holds which promise.
//
// The modelled disks are slow, so that a few thousand requests a second are an
// overload. Rates, shares and waits are held to their limits by scripts/benchmarks,
// or with -full, which also runs the long tests at their whole size:
//
//	go test -tags extras ./test/faults -timeout 1h -full
package faults
