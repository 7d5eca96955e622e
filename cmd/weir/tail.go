package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newTailCommand() *cobra.Command {
	var reader readerFlags
	cmd := &cobra.Command{
		Use:   "tail",
		Short: "Print records as they commit",
		Long: `Print records as they commit, until Ctrl-C. When a validator fails, the tail goes on
at another from the same position, so no record is missed or repeated.

To resume later, give the next position as --from, and the last record's epoch as
--epoch. The tail stops if a restore or a forced recovery has given out again a
position before --from.

` + cli.TimesHelp + `
With --since, the tail starts at that time. With --until, it ends once the log holds a
record dated then or later, since nothing less proves that the range is complete.`,
		Example: `  weir tail
  weir tail --last 10
  weir tail --gateway shop-17 --since 2030-01-31
  weir tail --from 5000 --epoch 1 --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			warning := rate.Sometimes{Interval: 5 * time.Second}
			reader.connection.OnFailure = func(err error) {
				warning.Do(func() { cmd.PrintErrln("trying another validator:", cli.Printable(err.Error())) })
			}
			err := reader.print(cmd, func(c *client.Client, printer *cli.RecordPrinter) (err error) {
				if !cmd.Flags().Changed("from") && reader.filter.Since.IsZero() {
					if reader.start.From, err = cli.BeforeEnd(ctx, c.Read, reader.last); err != nil {
						return err
					}
					reader.start.Epoch = c.Epoch()
				}
				return cli.Follow(ctx, c, reader.start, reader.filter, reader.limit, cmd.ErrOrStderr(), printer.Print)
			})
			if errors.Is(err, context.Canceled) && reader.filter.Until.IsZero() {
				return nil // the only way for such a tail to end
			}
			return err
		},
	}
	reader.declare(cmd, "the next to commit")
	cmd.Flags().String("gateway", "", "print only the records of the gateway of this `name`")
	return cmd
}
