//go:build !linux

package cli

import "io"

// widen can give a pipe more room only on Linux.
func widen(io.Writer) {}
