// Package openfiles shares out the process's limit on open files, so that no number of
// callers can keep the store from opening a file, or the sender from connecting.
package openfiles

import "syscall"

// Callers is how many connections of callers may be open at once.
func Callers() int { return part(2, 4096) }

// Store is how many files the store may keep open.
func Store() int { return part(4, 1000) }

// part divides the soft limit, which Go has raised to the hard one.
func part(divisor, most uint64) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return int(most)
	}
	return int(min(limit.Cur/divisor, most))
}
