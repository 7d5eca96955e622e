// Package cost holds the CPU time and the allocations of a write to those of the last release.
// Both programs take the same load in short turns, so that a slow or busy machine slows both.
package cost
