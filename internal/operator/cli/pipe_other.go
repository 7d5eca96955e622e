//go:build !linux

package cli

import (
	"context"
	"io"
	"os"
)

// AwaitRead waits only on Linux.
func AwaitRead(context.Context, io.Writer, func(int)) error { return nil }

// watchReaders sees them only on Linux.
func watchReaders(*os.File) (atWork func() bool) { return nil }
