package main

import (
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/server/logqueue"
)

// queueStderr is for a daemon, which must outlast a reader of its log that stops or goes.
// The daemon makes a logger of the queue the default one, and flushes the queue at its end.
func queueStderr(cmd *cobra.Command) *logqueue.Queue {
	lines := logqueue.New(cmd.ErrOrStderr(), func(lost int64) {
		slog.Warn("dropped lines of this log, because standard error was not being read", "lines", lost)
	})
	cmd.Root().SetErr(lines.Flushing())
	signal.Ignore(syscall.SIGPIPE)
	return lines
}
