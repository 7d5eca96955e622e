package main

import (
	"cmp"
	"context"
	"math"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/cli/bulk"
)

// readerFlags is what `weir read` and `weir tail` share.
type readerFlags struct {
	connection  cli.Connection
	format      cli.RecordFormat
	start       cli.Start
	last, limit uint64
}

func (r *readerFlags) declare(cmd *cobra.Command, fromDefault string) {
	flags := cmd.Flags()
	r.connection.Flags(flags)
	r.connection.GRPCFlag(flags)
	r.format.Flags(flags)
	flags.Uint64Var(&r.start.From, "from", 0, "first `position` to print; 0 is the oldest held (default "+fromDefault+")")
	flags.Uint64Var(&r.start.Epoch, "epoch", 0, "the `epoch` in which the positions before --from were read; --json prints each record's")
	flags.BoolVar(&r.start.Rewind, "rewind", false, "if a forced recovery has given positions out again since --epoch, go back to the first and do not stop")
	flags.Uint64Var(&r.last, "last", 0, "start this `many` records before the end")
	flags.Uint64Var(&r.limit, "limit", 0, "stop after this `many` records; 0 is no limit")
	cmd.MarkFlagsMutuallyExclusive("from", "last")
	cmd.MarkFlagsMutuallyExclusive("epoch", "last")
	cmd.MarkFlagsMutuallyExclusive("json", "raw")
}

// print runs read with a client and a printer.
func (r *readerFlags) print(cmd *cobra.Command, read func(*client.Client, *cli.RecordPrinter) error) error {
	if r.start.Rewind && r.start.From > 1 && r.start.Epoch == 0 {
		return cli.Usagef("--rewind needs the --epoch of --from, or it would go back at every start")
	}
	return r.connection.Use(func(c *client.Client) error {
		printer := r.format.Printer(cmd.OutOrStdout(), c.Epoch)
		return cmp.Or(read(c, printer), printer.Flush())
	})
}

func newReadCommand() *cobra.Command {
	var (
		reader      readerFlags
		signing     cli.Signing
		id          string
		minPosition uint64
	)
	cmd := &cobra.Command{
		Use:   "read",
		Short: "Print records, or look one up by its ID",
		Long: `Print records in the log's order, up to its present end. Every write acknowledged
before the command began is there. The columns are position, gateway, ID and payload.

With --id it looks up one write. That needs no token if you have the gateway's key.`,
		Example: `  weir read
  weir read --last 10
  weir read --from 5000 --limit 100 --json
  weir read --gateway shop-17 --id 019a3f5e-7c20-7000-8000-000000000001
  weir read --key shop-17.key --id 019a3f5e-7c20-7000-8000-000000000001`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if signing != (cli.Signing{}) && id == "" {
				return cli.Usagef("--gateway, --key and --key-version go with --id")
			}
			if cmd.Flags().Changed("last") && reader.last == 0 {
				return nil // and not the whole log
			}
			return reader.print(cmd, func(c *client.Client, printer *cli.RecordPrinter) error {
				if id != "" {
					return reader.lookUp(cmd.Context(), c, printer, &signing, id)
				}
				return reader.readRange(cmd, c, printer, minPosition)
			})
		},
	}
	reader.declare(cmd, "0")
	flags := cmd.Flags()
	flags.StringVar(&id, "id", "", "look up the write with this `UUID`")
	signing.Flags(flags)
	flags.Uint64Var(&minPosition, "min-position", 0, "let any validator that has this `position` answer, even with no leader")
	for _, other := range []string{"from", "last", "limit", "min-position", "epoch", "rewind"} {
		cmd.MarkFlagsMutuallyExclusive("id", other)
	}
	cmd.MarkFlagsMutuallyExclusive("last", "min-position")
	return cmd
}

func (r *readerFlags) lookUp(ctx context.Context, c *client.Client, printer *cli.RecordPrinter, signing *cli.Signing, text string) error {
	id, err := bulk.ParseID(text)
	if err != nil {
		return cli.Usage(err)
	}
	record, err := signing.Lookup(ctx, &r.connection, c, id)
	if err != nil {
		return err
	}
	return printer.Print(&record)
}

func (r *readerFlags) readRange(cmd *cobra.Command, c *client.Client, printer *cli.RecordPrinter, minPosition uint64) (err error) {
	ctx := cmd.Context()
	if err := r.start.InPresentEpoch(ctx, c, cmd.ErrOrStderr()); err != nil {
		return err
	}
	query := client.Query{From: r.start.From, MinPosition: minPosition}
	if r.last > 0 {
		if query.From, err = cli.BeforeEnd(ctx, c, r.last); err != nil {
			return err
		}
	}
	return cli.ReadRange(ctx, c, query, cmp.Or(r.limit, r.last, math.MaxUint64), printer.Print)
}
