// Package formats holds samples of all that each release stores, and tests that
// this release still opens them: a validator's data folder, a backup, a log with
// waypoints, a folder with tombstones, and an outbox's folder.
//
// Each set vN is of release 0.N.0, and v6-final is of the last commit of 0.6.0.
// When a stored format changes, keep the old samples and add new ones:
//
//	go test -tags extras ./test/formats -run WriteSamples -write NAME
//
// That runs a validator, and saves the samples as testdata/NAME.
package formats
