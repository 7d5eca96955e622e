// Package formats holds a data folder and a backup in each released set of
// formats, and tests that this release still opens them.
//
// When a stored format changes, keep the old folders and add new ones:
//
//	go test ./test/formats -write NAME
//
// That runs a validator, and saves its folder and a backup as testdata/NAME.
// It needs another try if a lookup has let one write overtake another in its batch.
package formats
