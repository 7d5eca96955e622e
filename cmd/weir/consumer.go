package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

const (
	holdUsage  = "trim no record until the consumer has read it; the disks fill if it stops"
	allowUsage = "the `names` of the tokens that may work it, besides those of admins"
)

func newConsumerCommand() *cobra.Command {
	return newParent("consumer", "Add, list, resume and remove the named readers of the log",
		newConsumerAddCommand(), newConsumerListCommand(), newConsumerSetCommand(), newConsumerResumeCommand(),
		naming(&cobra.Command{
			Use:     "remove NAME",
			Short:   "Forget a consumer and its cursors",
			Example: `  weir consumer remove settlement`,
		}, func(name *api.Named) api.Command { return api.Command{RemoveConsumer: name} }))
}

func newConsumerAddCommand() *cobra.Command {
	var (
		a   admin
		add api.AddConsumer
	)
	cmd := a.with(&cobra.Command{
		Use:   "add NAME",
		Short: "Have the cluster keep a reader's place",
		Long: `Add a consumer. Each of its shards is a fixed part of the gateways, with its own cursor
and one worker at a time. The number of shards cannot be changed later.

A worker needs a read token that has the consumer's name, or a name in --allow.`,
		Example: `  weir consumer add settlement --shards 8 --hold-retention`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if add.Name = args[0]; add.Shards == 0 {
				return cli.Usagef("--shards must be from 1 to %d", api.MaxShards)
			}
			return a.do(cmd, api.Command{AddConsumer: &add})
		},
	})
	cmd.Flags().Uint32Var(&add.Shards, "shards", api.DefaultShards, "how `many` workers can share it")
	cmd.Flags().BoolVar(&add.HoldRetention, "hold-retention", false, holdUsage)
	cmd.Flags().StringSliceVar(&add.Tokens, "allow", nil, allowUsage+" (default the consumer's name)")
	cmd.Flags().Uint64Var(&add.From, "from", 0, "the first `position` that it reads (default the oldest that is served, which may be in the archive)")
	return cmd
}

func newConsumerSetCommand() *cobra.Command {
	var (
		a   admin
		set api.SetConsumer
	)
	cmd := a.with(&cobra.Command{
		Use:   "set NAME (--hold-retention[=false] | --allow NAMES)",
		Short: "Change whether retention waits for a consumer, or which tokens may work it",
		Example: `  weir consumer set fraud --hold-retention
  weir consumer set fraud --allow fraud,fraud-2`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if set.Name = args[0]; !cmd.Flags().Changed("hold-retention") && len(set.Tokens) == 0 {
				return cli.Usagef("give --hold-retention, --hold-retention=false or --allow with some names")
			}
			return a.do(cmd, api.Command{SetConsumer: &set})
		},
	})
	cmd.Flags().BoolVar(&set.HoldRetention, "hold-retention", false, holdUsage)
	cmd.Flags().StringSliceVar(&set.Tokens, "allow", nil, allowUsage)
	cli.Exclusive(cmd, "hold-retention", "allow")
	return cmd
}

func newConsumerResumeCommand() *cobra.Command {
	var (
		a      admin
		resume api.ResumeConsumer
		shard  uint32
		cursor string
	)
	cmd := a.with(&cobra.Command{
		Use:   "resume NAME",
		Short: "Let a consumer go on after a restore or a trim, or move it",
		Long: `Let a consumer go on after a restore or a trim, or move it.

After a new epoch, only a shard's worker knows how far its work stands. So end the worker,
and set its epoch to the new one if that began with a restore or a forced recovery. Then name
the highest record whose work it holds. If the log has lost that record, the command says
what to undo first. Otherwise the shard goes on after it, or after its saved cursor if that
is lower. A worker that cannot tell must read again, with --from.

A worker that stores its own cursor stops after a move, and says which cursor to store.

No shard moves forward without --skip-trimmed or --skip-unread. The answer says which
positions each shard gives up, and after which its worker must undo any work.`,
		Example: `  weir consumer resume fraud --shard 3 --cursor "$HIGHEST_HELD"
  weir consumer resume fraud --shard 3 --position 4999 --epoch 1
  weir consumer resume fraud --skip-trimmed
  weir consumer resume fraud --shard 3 --from 5000`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if resume.Name = args[0]; cmd.Flags().Changed("shard") {
				resume.Shard = &shard
			}
			if cmd.Flags().Changed("from") && resume.From == 0 {
				return cli.Usagef("--from must name a position, of which the first is 1")
			}
			if resume.SkipUnread && resume.From == 0 {
				return cli.Usagef("--skip-unread goes with --from")
			}
			var err error
			if resume.Cursor, err = api.ParseCursor(cursor); err != nil {
				return cli.Usagef("--cursor %s", api.ErrBadCursor.Message)
			}
			return a.do(cmd, api.Command{ResumeConsumer: &resume})
		},
	})
	cmd.Flags().Uint32Var(&shard, "shard", 0, "only the shard of this `number` (default all)")
	cmd.Flags().BoolVar(&resume.SkipTrimmed, "skip-trimmed", false, "give up the records that were trimmed before a shard had read them")
	cmd.Flags().StringVar(&cursor, "cursor", "", "the `cursor` of the highest record whose work the shard's worker holds")
	cmd.Flags().Uint64Var(&resume.Position, "position", 0, "that record's `position`, in place of its cursor")
	cmd.Flags().Uint64Var(&resume.Epoch, "epoch", 0, "the `epoch` that goes with --position")
	cmd.Flags().Uint64Var(&resume.From, "from", 0, "go back to this `position`, whatever the workers hold")
	cmd.Flags().BoolVar(&resume.SkipUnread, "skip-unread", false, "let --from move a shard forward, over records that it has not read")
	cli.Exclusive(cmd, "from", "skip-trimmed")
	cli.Exclusive(cmd, "from", "cursor", "position")
	return cmd
}

func newConsumerListCommand() *cobra.Command {
	var a admin
	return a.with(&cobra.Command{
		Use:     "list [NAME]",
		Short:   "Show each shard's worker and lag",
		Long:    "Show each shard's worker and lag. BEHIND counts the records of all shards after its cursor.",
		Example: `  weir consumer list`,
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.connection.Use(func(c *client.Client) error {
				consumers, err := c.Consumers(cmd.Context(), strings.Join(args, ""))
				if err != nil {
					return err
				}
				if a.json {
					return cli.PrintJSON(cmd.OutOrStdout(), api.ConsumerList{Consumers: consumers})
				}
				return cli.PrintShards(cmd.OutOrStdout(), consumers)
			})
		},
	})
}
