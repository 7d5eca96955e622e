// Package formats holds samples of all that each release stores, and tests that
// this release still opens them: a validator's data folder, a backup, a log with
// waypoints, a folder with tombstones, and an outbox's folder.
//
// The sets v1, v2 and v3 are those of releases 0.1.0, 0.2.0 and 0.3.0.
// When a stored format changes, keep the old samples and add new ones:
//
//	go test -tags extras ./test/formats -run WriteSamples -write NAME
//
// That runs a validator, and saves the samples as testdata/NAME.
package formats
