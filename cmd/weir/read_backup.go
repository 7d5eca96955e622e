package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/cli/bulk"
)

// readBackup is `weir read --backup`.
func (r *readerFlags) readBackup(cmd *cobra.Command, path, id string) error {
	dir, err := cli.ReadFolder(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	held, err := backup.FolderAt(dir, path).Reader(cmd.Context())
	if err != nil {
		return err
	}
	defer held.Close()
	first, last, whole := held.Span()
	printer := r.format.Printer(cmd.OutOrStdout())
	if id != "" {
		return cmp.Or(r.lookUpInBackup(cmd.Context(), held, printer, id), printer.Flush())
	}
	// A backup holds one history, so a position that names no epoch is one of that.
	if r.start.Epoch != 0 && r.start.From > 1 {
		r.start.Cursor = api.Cursor{Log: held.Info().LogID, Epoch: r.start.Epoch, Position: r.start.From - 1}
	}
	if cursor := r.start.Cursor; !cursor.IsZero() {
		if info := held.Info(); !info.Keeps(cursor) {
			return cli.WithCode(cli.ExitRecovered, fmt.Errorf("the backup is of log %s in epoch %d, which does not continue that history", info.LogID, info.Epoch))
		}
		if err := cursor.CheckFilter(r.filter); err != nil {
			return err
		}
		if cursor.Position > last && whole {
			return fmt.Errorf("the backup ends at position %d, before the cursor; run `weir backup` again first", last)
		}
		r.start = client.Query{From: cursor.Position + 1}
	}
	pages := func(ctx context.Context, query client.Query) (api.Page, error) {
		page, err := held.Read(ctx, query.From, query.Limit, query.Filter)
		tag := query.Filter.Tag()
		for i := range page.Records {
			page.Records[i].Cursor.Tag = tag
		}
		return page, err
	}
	// --last looks at the oldest page only to learn where the log ends.
	query, limit, err := r.query(cmd.Context(), func(ctx context.Context, query client.Query) (api.Page, error) {
		query.From = cmp.Or(query.From, first)
		return pages(ctx, query)
	})
	if err != nil {
		return err
	}
	return cmp.Or(cli.UnlessUndatedAreSkipped(cmd.Flags(), cli.Search(cmd.Context(), pages, query, limit, cmd.ErrOrStderr(), printer.PrintUntil(cmd.Context()))), printer.Flush())
}

func (r *readerFlags) lookUpInBackup(ctx context.Context, held backup.Reader, printer *cli.RecordPrinter, text string) error {
	id, err := bulk.ParseID(text)
	if err != nil {
		return cli.Usage(err)
	}
	if r.filter.Gateway == "" {
		return cli.Usagef("an ID belongs to one gateway; name it with --gateway")
	}
	record, err := held.Lookup(ctx, r.filter.Gateway, id)
	if err != nil {
		return err
	}
	record.Epoch = held.Info().Epoch
	return printer.Print(&record)
}
