package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/cli/bulk"
	"github.com/weirlog/weir/internal/operator/folder"
)

// readBackup is `weir read --backup`.
func (r *readerFlags) readBackup(cmd *cobra.Command, path, id string) error {
	dir, err := cli.ReadFolder(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	archive, err := folder.OpenArchive(cmd.Context(), dir)
	if err != nil {
		return err
	}
	defer archive.Close()
	printer := r.format.Printer(cmd.OutOrStdout())
	if id != "" {
		return cmp.Or(r.lookUpInBackup(cmd.Context(), archive, printer, id), printer.Flush())
	}
	// A backup holds one history, so a position that names no epoch is one of that.
	if r.start.Epoch != 0 && r.start.From > 1 {
		r.start.Cursor = api.Cursor{Log: archive.Info().LogID, Epoch: r.start.Epoch, Position: r.start.From - 1}
	}
	if cursor := r.start.Cursor; !cursor.IsZero() {
		if info := archive.Info(); !info.Keeps(cursor) {
			return cli.WithCode(cli.ExitRecovered, fmt.Errorf("the backup is of log %s in epoch %d, which does not continue that history", info.LogID, info.Epoch))
		}
		if last := archive.Log.Last().Position; cursor.Position > last && archive.Broken() == nil {
			return fmt.Errorf("the backup ends at position %d, before the cursor; run `weir backup` first", last)
		}
		r.start = client.Query{From: cursor.Position + 1}
	}
	pages := func(_ context.Context, query client.Query) (api.Page, error) {
		return archive.Read(query.From, query.Limit, query.Filter)
	}
	// --last looks at the oldest page only to learn where the log ends.
	query, limit, err := r.query(cmd.Context(), func(ctx context.Context, query client.Query) (api.Page, error) {
		query.From = archive.Log.Base().Position + 1
		return pages(ctx, query)
	})
	if err != nil {
		return err
	}
	return cmp.Or(cli.UnlessUndatedAreSkipped(cmd.Flags(), cli.Search(cmd.Context(), pages, query, limit, cmd.ErrOrStderr(), printer.Print)), printer.Flush())
}

func (r *readerFlags) lookUpInBackup(ctx context.Context, archive *folder.Archive, printer *cli.RecordPrinter, text string) error {
	id, err := bulk.ParseID(text)
	if err != nil {
		return cli.Usage(err)
	}
	if r.filter.Gateway == "" {
		return cli.Usagef("an ID belongs to one gateway; name it with --gateway")
	}
	record, err := archive.Lookup(ctx, r.filter.Gateway, id)
	if err != nil {
		return err
	}
	record.Epoch = archive.Info().Epoch
	return printer.Print(&record)
}
