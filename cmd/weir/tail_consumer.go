package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// workerFlags make `weir tail` the worker of a consumer's shard.
type workerFlags struct{ worker client.Worker }

func (w *workerFlags) declare(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&w.worker.Consumer, "consumer", "", "work for the consumer of this `name`, from its saved cursor")
	flags.Uint32Var(&w.worker.Shard, "shard", 0, "the `number` of the consumer's shard, unless it has only one")
	flags.StringVar(&w.worker.Name, "worker", "", "this worker's `name`, which no other may share (default a random one)")
	for _, other := range append([]string{"cursor", "from", "last", "limit", "rewind", "gateway"}, cli.RangeFlags...) {
		cli.Exclusive(cmd, "consumer", other)
	}
}

func (w *workerFlags) check(cmd *cobra.Command) error {
	for _, name := range []string{"shard", "worker"} {
		if cmd.Flags().Changed(name) && w.worker.Consumer == "" {
			return cli.Usagef("--%s goes with --consumer", name)
		}
	}
	return nil
}

func (w *workerFlags) consume(cmd *cobra.Command, c *client.Client, printer *cli.RecordPrinter) error {
	// A worker outlasts any outage, so a wrong address has to show first.
	consumers, err := c.Consumers(cmd.Context(), w.worker.Consumer)
	if err != nil {
		return err
	}
	if len(consumers) == 1 && consumers[0].Shards > 1 && !cmd.Flags().Changed("shard") {
		return cli.Usagef("consumer %s has shards 0 to %d, so name one with --shard", w.worker.Consumer, consumers[0].Shards-1)
	}
	notice := rate.Sometimes{Interval: time.Minute}
	w.worker.OnStandby = func(err error) { notice.Do(func() { cmd.PrintErrln("standing by:", cli.Printable(err.Error())) }) }
	printer.Mend(cli.AfterSaved(cmd.Context(), c, w.worker.Consumer, w.worker.Shard), cmd.ErrOrStderr())
	working, stop := context.WithCancelCause(context.WithoutCancel(cmd.Context()))
	defer stop(nil)
	printing, stopPrinting := context.WithCancelCause(working)
	defer stopPrinting(nil)
	delivery := cli.NewDelivery(printing, printer, client.Done)
	w.worker.Apply = delivery.Apply
	defer context.AfterFunc(cmd.Context(), func() {
		delivery.AwaitFirst(working, func() {
			cmd.PrintErrln("waiting for the reader to finish its first record; a second signal ends the tail, and that record then comes again")
		})
		stopPrinting(context.Cause(cmd.Context()))
		delivery.Settle()
		stop(context.Cause(cmd.Context()))
	})()
	return c.Consume(working, w.worker)
}
