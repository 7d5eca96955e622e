// Command weir runs, uses and measures a Weir cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	_ "golang.org/x/crypto/x509roots/fallback" // for a host with no CAs of its own, such as the container

	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/server"
)

func main() {
	// The first signal asks the command to stop; a second one kills it.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	server.Version = version()
	os.Exit(cli.Execute(ctx, newRootCommand()))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "weir",
		Short: "A replicated write log that refuses what it cannot finalize",
		Long:  "Weir is a replicated write log that refuses what it cannot finalize.\n\n" + cli.ExitCodes,
		Example: `  weir dev            # a local cluster; then, in the same folder:
  weir write hello
  weir read
  weir status`,
		Version:           version(),
		PersistentPreRunE: cli.CheckFlags,
	}
	root.AddCommand(newVersionCommand(), newProxyCommand())
	addGroup(root, "Write and read",
		newWriteCommand(),
		newOutboxCommand(),
		newSignCommand(),
		newReadCommand(),
		newTailCommand(),
	)
	addGroup(root, "Run a cluster",
		newDevCommand(),
		newInitCommand(),
		newServeCommand(),
		newEdgeCommand(),
		newCertsCommand(),
		newFoundCommand(),
	)
	addGroup(root, "Administer a cluster",
		newStatusCommand(),
		newGatewayCommand(),
		newTokenCommand(),
		newConsumerCommand(),
		newValidatorCommand(),
		newLeaderCommand(),
		newUpgradeCommand(),
		newBoundCommand(),
		newRetentionCommand(),
		newTrimCommand(),
	)
	addGroup(root, "Back up and recover",
		newArchiveCommand(),
		newBackupCommand(),
		newVerifyCommand(),
		newRestoreCommand(),
		newVouchCommand(),
		newRecoverCommand(),
	)
	addGroup(root, "Measure", newBenchCommand())
	root.AddCommand(helpTopics()...)

	return root
}

// addGroup lists commands under one heading of the help.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newParent returns a command that only holds others.
func newParent(use, short string, children ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short,
		// Without these two, a mistyped child prints the help and succeeds.
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(children...)
	return cmd
}
