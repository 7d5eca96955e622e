// Package blocking makes system calls that are known to wait, and tells Go's scheduler so.
//
// Otherwise the waiting thread keeps its processor for up to 10 ms, and the runtime's monitor
// polls it every 20 µs. A validator's log is nearly always in a sync, so it lost a processor,
// and a seventh of its CPU time went to the monitor. See journal/wake-ups.md.
package blocking
