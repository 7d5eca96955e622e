package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
)

const consumersShown = 10

func lagTime(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }

// PrintShards writes a line for each shard.
func PrintShards(w io.Writer, consumers []api.ConsumerStatus) error {
	hold := uint64(math.MaxUint64)
	for _, c := range consumers {
		for _, shard := range c.Each {
			if c.HoldRetention {
				hold = min(hold, shard.Cursor.Position)
			}
		}
	}
	table := NewTable(w)
	fmt.Fprintln(table, "SHARD\tSTATE\tWORKER\tPOSITION\tBEHIND\tFOR\tRETENTION")
	for _, c := range consumers {
		for i, shard := range c.Each {
			retention := "does not wait"
			if c.HoldRetention && shard.Cursor.Position == hold && shard.Lag > 0 {
				retention = "holds the trim"
			} else if c.HoldRetention {
				retention = "waits"
			}
			fmt.Fprintf(table, "%s/%d\t%s\t%s\t%d\t%s\t%s\t%s\n", Printable(c.Name), i, Printable(string(shard.State)),
				Printable(cmp.Or(shard.Worker, "-")), shard.Cursor.Position, Number(shard.Lag), lagTime(shard.LagSeconds), retention)
		}
	}
	return table.Flush()
}

func printConsumers(consumers []api.ConsumerStatus, row func(label, text string)) {
	for _, c := range consumers[:min(len(consumers), consumersShown)] {
		text := fmt.Sprintf("%s is %s behind, for %s; workers hold %d of %s",
			c.Name, Number(c.Lag), lagTime(c.LagSeconds), c.States[api.ShardWorking], Count(int(c.Shards), "shard"))
		for _, state := range []api.ShardState{api.ShardStopped, api.ShardTrimmed} {
			if c.States[state] > 0 {
				text += fmt.Sprintf("; %d %s, see `weir consumer resume`", c.States[state], strings.ToUpper(string(state)))
			}
		}
		if c.HoldRetention {
			text += "; retention waits for it"
		}
		row("Consumer", text)
	}
	if more := len(consumers) - consumersShown; more > 0 {
		row("Consumer", fmt.Sprintf("and %d more, which `weir consumer list` shows", more))
	}
}
