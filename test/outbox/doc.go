// Package outbox checks `weir outbox` from outside, against its manual. A merchant records every
// answer while faults strike the outbox's disk, folder, clock and proxy, and the cluster is trimmed and
// restored. The record is then checked against the log. A seed picks the faults, but not their timing.
//
//	go test -tags extras ./test/outbox -run Seeds -seeds 100 -parallel 4 -timeout 0 -v
package outbox
