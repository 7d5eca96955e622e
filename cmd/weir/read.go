package main

import (
	"cmp"
	"context"
	"math"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/cli/bulk"
)

// readerFlags is what `weir read` and `weir tail` share.
type readerFlags struct {
	connection  cli.Connection
	signing     cli.Signing
	format      cli.RecordFormat
	start       client.Query
	rewind      bool
	filter      api.Filter
	last, limit uint64
}

func (r *readerFlags) declare(cmd *cobra.Command, fromDefault string) {
	flags := cmd.Flags()
	r.connection.Flags(flags)
	r.connection.GRPCFlag(flags)
	r.format.Flags(flags)
	r.signing.Flags(flags)
	flags.Lookup("key").Usage = "read the gateway's own records with the key in this `file`, and no token"
	flags.Lookup("gateway").Usage = "print only the records of the gateway of this `name`"
	flags.Uint64Var(&r.start.From, "from", 0, "first `position` to print; 0 is the oldest held (default "+fromDefault+")")
	flags.Uint64Var(&r.start.Epoch, "epoch", 0, "the `epoch` that the positions belong to; needed once the log has had more than one")
	flags.String("cursor", "", "go on after the record with this `cursor`, which --json prints")
	flags.BoolVar(&r.rewind, "rewind", false, "if a new epoch has undone records that were read, go back to the first and do not stop, unless there is a filter")
	flags.Uint64Var(&r.last, "last", 0, "start this `many` records before the end")
	flags.Uint64Var(&r.limit, "limit", 0, "stop after this `many` records; 0 is no limit")
	cli.DeclareRanges(flags)
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) (err error) {
		if r.filter, err = cli.ParseFilter(flags); err != nil {
			return err
		}
		if r.start.Cursor, err = api.ParseCursor(flags.Lookup("cursor").Value.String()); err != nil || flags.Changed("cursor") && r.start.Cursor.IsZero() {
			return cli.BadFlag(api.ErrBadCursor)
		}
		if flags.Changed("last") && (!r.filter.IsZero() || r.signing.NamesKey()) {
			return cli.Usagef("--last counts all records, so it does not go with a range, --gateway or --key")
		}
		return nil
	}
	cli.Exclusive(cmd, "cursor", "from", "last")
	cli.Exclusive(cmd, "cursor", "epoch", "last")
	cli.Exclusive(cmd, "json", "raw")
}

// print runs read with a client and a printer.
func (r *readerFlags) print(cmd *cobra.Command, read func(*client.Client, *cli.RecordPrinter) error) error {
	if r.rewind && r.start.From > 1 && r.start.Epoch == 0 {
		return cli.Usagef("--rewind needs a --cursor, or the --epoch of --from, or it would go back at every start")
	}
	// With a filter, the next record printed may lie past the positions to undo, which would then never seem to go back.
	r.rewind = r.rewind && r.filter.IsZero() && !r.signing.NamesKey()
	aimCollector(readerHeap)
	return r.connection.Use(func(c *client.Client) error {
		printer := r.format.Printer(cmd.OutOrStdout())
		return cmp.Or(read(c, printer), printer.Flush())
	})
}

func newReadCommand() *cobra.Command {
	var (
		reader             readerFlags
		id, backup         string
		reference, created string
		minPosition        uint64
	)
	cmd := &cobra.Command{
		Use:   "read",
		Short: "Print records, or look one up by its ID or its reference",
		Long: `Print records in the log's order, up to its present end. Every write acknowledged
before the command began is there. The columns are position, time, gateway, ID and
payload.

` + cli.TimesHelp + `
The command fails if the search may reach into records that have been trimmed, or if
it leaves out records that have no time to test.

With --id it looks up one write, and with --reference and --created the transfer that
was put under them. With --key it needs no token, and prints only that gateway's records.
With --backup it reads a backup folder, and needs no cluster.

Control characters and bytes that are not UTF-8 appear as escapes. For a payload's exact bytes,
give --raw or --json.`,
		Example: `  weir read
  weir read --last 10
  weir read --from 5000 --limit 100 --json
  weir read --created-since 2030-01-01 --created-until 2030-02-01 --gateway shop-17
  weir read --key shop-17.key --created-since 2030-01-01 --created-until 2030-02-01
  weir read --backup /mnt/backups/weir --since 2029-06-01 --until 2029-07-01
  weir read --gateway shop-17 --reference order-1042 --created 2030-01-31T18:04:05.120Z
  weir read --gateway shop-17 --id 019a3f5e-7c20-7000-8000-000000000001
  weir read --key shop-17.key --id 019a3f5e-7c20-7000-8000-000000000001`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			flags := cmd.Flags()
			if reference != "" || created != "" {
				derived, err := cli.TransferID(reference, created)
				if err != nil {
					return err
				}
				id = derived.String()
			}
			if flags.Changed("last") && reader.last == 0 {
				return nil // and not the whole log
			}
			if flags.Changed("backup") {
				return reader.readBackup(cmd, backup, id)
			}
			return reader.print(cmd, func(c *client.Client, printer *cli.RecordPrinter) error {
				if id != "" {
					return reader.lookUp(cmd.Context(), c, printer, id)
				}
				return reader.readRange(cmd, c, printer, minPosition)
			})
		},
	}
	reader.declare(cmd, "0")
	flags := cmd.Flags()
	flags.StringVar(&id, "id", "", "look up the write with this `UUID`")
	flags.StringVar(&reference, "reference", "", "look up the transfer with this `reference`")
	flags.StringVar(&created, "created", "", "the transfer's `time` of creation, unless its reference is a UUIDv7 or a ULID")
	flags.StringVar(&backup, "backup", "", "read this backup `folder`, and not the cluster")
	flags.Uint64Var(&minPosition, "min-position", 0, "let any validator that has this `position` answer, even with no leader")
	for _, other := range append([]string{"cursor", "from", "last", "limit", "min-position", "epoch", "rewind"}, cli.RangeFlags...) {
		cli.Exclusive(cmd, "id", "reference", other)
	}
	for _, other := range []string{"min-position", "rewind", "key", "key-version"} {
		cli.Exclusive(cmd, "backup", other)
	}
	cli.Exclusive(cmd, "last", "min-position")
	return cmd
}

func (r *readerFlags) lookUp(ctx context.Context, c *client.Client, printer *cli.RecordPrinter, text string) error {
	id, err := bulk.ParseID(text)
	if err != nil {
		return cli.Usage(err)
	}
	record, err := r.signing.Lookup(ctx, &r.connection, c, id)
	if err != nil {
		return err
	}
	return printer.Print(&record)
}

func (r *readerFlags) readRange(cmd *cobra.Command, c *client.Client, printer *cli.RecordPrinter, minPosition uint64) error {
	ctx := cmd.Context()
	source, err := r.source(c)
	if err != nil {
		return err
	}
	query, limit, err := r.query(ctx, source.Read)
	if err != nil {
		return err
	}
	query.MinPosition = minPosition
	return cli.Resuming(query, r.rewind, cmd.ErrOrStderr(), func(query client.Query) error {
		if r.filter.IsZero() {
			return cli.ReadRange(ctx, cli.SizedToLine(source.Read), query, limit, printer.PrintUntil(ctx))
		}
		return cli.UnlessUndatedAreSkipped(cmd.Flags(), cli.Search(ctx, cli.SizedToLine(source.Read), query, limit, cmd.ErrOrStderr(), printer.PrintUntil(ctx)))
	})
}

// source is the gateway if the flags name its key, and then narrows the filter to it. A key that is merely at hand must not make a read partial.
func (r *readerFlags) source(c *client.Client) (cli.Source, error) {
	if !r.signing.NamesKey() {
		return c, nil
	}
	key, err := r.signing.Key(&r.connection)
	if err != nil {
		return nil, err
	}
	r.filter.Gateway = key.Gateway
	return c.Gateway(key)
}

// query returns what the flags ask for, and the most records to print.
func (r *readerFlags) query(ctx context.Context, read cli.Pages) (query client.Query, limit uint64, err error) {
	if query = r.start; r.last > 0 {
		query, err = cli.BeforeEnd(ctx, read, r.last)
	}
	query.Filter = r.filter
	return query, cmp.Or(r.limit, r.last, math.MaxUint64), err
}
