package metrics

import "github.com/weirlog/weir/api"

func (s sink) consumers(all []api.ConsumerStatus) {
	for _, c := range all {
		s.gauge("consumer_lag_records", "Records in the log after the cursor of the consumer's slowest shard.", float64(c.Lag), "consumer", c.Name)
		s.gauge("consumer_lag_seconds", "The age of the oldest of those records.", c.LagSeconds, "consumer", c.Name)
		s.flag("consumer_holds_retention", "1 if retention waits for the consumer.", c.HoldRetention, "consumer", c.Name)
		for _, state := range []api.ShardState{api.ShardWorking, api.ShardIdle, api.ShardStopped, api.ShardTrimmed} {
			s.gauge("consumer_shards", "The consumer's shards in each state.", float64(c.States[state]), "consumer", c.Name, "state", string(state))
		}
	}
}
