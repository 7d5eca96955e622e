// Command weir runs, uses and measures a Weir cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/cli"
	"github.com/weirlog/weir/internal/server"
)

func main() {
	// The first signal asks the command to stop; a second one kills it.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	server.Version = version()
	root, started := newRootCommand(), false
	onStart(root, func() { started = true })
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return
	}
	code, advice := cli.ExitCode(err), cli.Advice(err)
	if !started {
		code, advice = cli.ExitUsage, fmt.Sprintf("See `%s --help`.", cmd.CommandPath())
	}
	fmt.Fprintln(os.Stderr, "weir:", cli.PrintableLines(err.Error()))
	if advice != "" {
		fmt.Fprintln(os.Stderr, advice)
	}
	os.Exit(code)
}

// onStart has every command call started once its flags and arguments have
// passed, since cobra does not mark its own errors.
func onStart(cmd *cobra.Command, started func()) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			started()
			return run(cmd, args)
		}
	}
	for _, child := range cmd.Commands() {
		onStart(child, started)
	}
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
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(newVersionCommand())
	root.AddCommand(newProxyCommand())
	addGroup(root, "Write and read",
		newWriteCommand(),
		newSignCommand(),
		newReadCommand(),
		newTailCommand(),
	)
	addGroup(root, "Run a cluster",
		newDevCommand(),
		newInitCommand(),
		newServeCommand(),
		newCertsCommand(),
		newFoundCommand(),
	)
	addGroup(root, "Administer a cluster",
		newStatusCommand(),
		newGatewayCommand(),
		newTokenCommand(),
		newValidatorCommand(),
		newLeaderCommand(),
		newBoundCommand(),
		newRetentionCommand(),
		newTrimCommand(),
	)
	addGroup(root, "Back up and recover",
		newBackupCommand(),
		newVerifyCommand(),
		newRestoreCommand(),
		newVouchCommand(),
		newRecoverCommand(),
	)
	addGroup(root, "Measure", newBenchCommand())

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
