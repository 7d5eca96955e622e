// Package faults holds Weir to its promises on real processes while machines,
// disks and links fail. docs/guarantees.md says which test holds which promise.
//
// The modelled disks are slow, so that a few thousand requests a second are an
// overload. With -full the long tests run at their whole size, and also check
// the figures that depend on a quiet machine:
//
//	go test ./test/faults -timeout 1h -full
package faults
