//go:build !linux

package cli

import (
	"context"
	"io"
)

// AwaitRead waits only on Linux.
func AwaitRead(context.Context, io.Writer, func(int)) error { return nil }
