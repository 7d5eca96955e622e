package metrics

import (
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
)

var phases = []api.Phase{
	api.PhaseEmpty, api.PhaseRecovering, api.PhaseUnproved, api.PhaseJoining,
	api.PhaseFollower, api.PhaseLeader, api.PhaseReplica, api.PhaseRemoved,
}

// failures lists every way for a write to fail, so that each series exists from
// the start and rate() sees its first rise.
var failures = map[api.Outcome][]api.Reason{
	api.Refused: {
		api.OverCapacity, api.OverShare, api.LookupsBusy, api.NoLeader, api.NoSpace, api.CatchingUp,
		api.OutOfOrder, api.WrongEpoch, api.UpgradeNeeded, api.Late,
	},
	api.Unknown: {api.LeaderLost, api.TimedOut},
	api.Invalid: {
		api.Malformed, api.TooLarge, api.UnknownGateway, api.UnknownKey,
		api.RetiredKey, api.BadSignature, api.Conflict, api.TooOld,
	},
}

func (s sink) validator(v *api.Status) {
	s.gauge("build_info", "Names the build, the validator and its log.", 1,
		"version", v.Version, "validator", v.Validator, "log_id", v.LogID.String())
	s.gauge("epoch", "Changes, to a random number, when an operator does something that may lose writes.", float64(v.Epoch))
	if v.Format != nil {
		s.gauge("format_level", "The log's level, which says which stored formats it may hold.", float64(v.Format.Level))
		s.flag("upgrade_complete", "1 while the log is at the highest level that any validator in reach reads.", v.Format.UpgradeComplete)
	}
	s.flag("ready", "1 while this validator has a session with the leader, and awaits no rejoins.", v.Ready)
	for _, phase := range phases {
		s.flag("phase", "1 for the phase that this validator is in.", v.Phase == phase, "phase", string(phase))
	}
	s.flag("is_leader", "1 while this validator leads.", v.Phase == api.PhaseLeader)
	s.flag("has_leader", "1 while this validator knows of a leader.", v.Leader != "")
	const awaitedHelp = "1 for each validator that the cluster waits for, since too few have proved their disks."
	for _, peer := range v.Validators {
		s.flag("awaited", awaitedHelp, slices.Contains(v.Awaited, peer.Name), "peer", peer.Name)
	}
	for _, name := range v.Awaited { // one that only a configuration lists
		if !slices.ContainsFunc(v.Validators, func(peer api.PeerStatus) bool { return peer.Name == name }) {
			s.flag("awaited", awaitedHelp, true, "peer", name)
		}
	}
	s.flag("trusts_own_disk", "1 if this validator runs with trust_own_disk.", slices.ContainsFunc(v.Validators, func(peer api.PeerStatus) bool {
		return peer.Name == v.Validator && peer.TrustsOwnDisk
	}))
	s.gauge("strangers", "Names under this validator's peers that are no members.", float64(len(v.Strangers)))
	s.flag("keys_suspended", "1 from a new epoch until the gateways' keys are confirmed.", v.KeysSuspended)
	s.gauge("forked_members", "Members that have applied other entries than this validator.", float64(len(v.ForkedFrom)))
	s.gauge("term", "The Raft term.", float64(v.Term))
	s.gauge("first_position", "The oldest record that can be read here.", float64(v.FirstPosition))
	s.gauge("last_position", "The newest record applied here.", float64(v.LastPosition))
	s.gauge("backed_up_position", "How far the last backup reaches.", float64(v.BackedUp))
	s.flag("retention_waits_for_backup", "1 while no trim may pass the last backup.", v.Retention.OnlyBackedUp != nil && *v.Retention.OnlyBackedUp)
	s.flag("clock_agreed", "1 while a majority of the voters agree on the time of day.", v.ClockAgreed)
	s.gauge("voters", "Votes in the cluster, counting those of validators that are down or rejoining.", float64(v.Voters))
	for _, region := range v.Regions {
		s.flag("region_spare", "1 while commits would go on without the region.", region.Spare, "peer_region", region.Name)
	}
	s.gauge("gateways", "Registered gateways.", float64(v.Gateways))
	s.gauge("max_backlog_writes", "The cluster's bound on accepted, uncommitted writes.", float64(v.Bound.MaxBacklog))
	s.gauge("max_backlog_bytes", "The cluster's bound on accepted, uncommitted bytes.", float64(v.Bound.MaxBacklogBytes))
}

func (s sink) flow(f *api.FlowStatus) {
	s.flag("over_capacity", "1 while the cluster is offered more than it can commit.", f.OverCapacity)
	s.flag("slack", "1 while the cluster holds back so that a validator catches up.", f.Slack)
	s.gauge("window_bytes", "The leader's limit on admitted, uncommitted bytes.", float64(f.WindowBytes))
	s.gauge("fair_share_bytes_per_second", "The share of a gateway of weight 1; 0 is no limit.", f.FairBytesPerSecond)
	s.gauge("commits_per_second", "The cluster's recent rate of committed writes.", f.CommitsPerSecond)
	s.gauge("commit_delay_seconds", "The recent time to commit, at the leader.", f.CommitDelayMS/1000)
	s.gauge("capacity_used_ratio", "The part of the narrowest measured limit that is committing.", f.CapacityUsed)
	for _, limit := range [...]api.Limit{api.LimitDisks, api.LimitCores, api.LimitLeader, api.LimitLinks} {
		s.flag("capacity_limit", "1 for the stage that is that limit.", f.Limit == limit, "stage", string(limit))
	}
	s.gauge("commits_stalled_seconds", "How long the log has waited with no commit; 0 unless that is over 5 s.", f.StalledSeconds)
	s.gauge("backlog_writes", "Accepted, uncommitted writes in the whole cluster.", float64(f.Backlog))
	s.gauge("backlog_bytes", "Accepted, uncommitted bytes in the whole cluster.", float64(f.BacklogBytes))
}

func (s sink) ingress(in *api.IngressStatus) {
	s.gauge("ingress_backlog_writes", "Writes accepted here and not yet settled.", float64(in.Backlog))
	s.gauge("ingress_backlog_bytes", "Bytes accepted here and not yet settled.", float64(in.BacklogBytes))
	s.gauge("ingress_unresolved_writes", "Writes forwarded in a session that died.", float64(in.Unresolved))
	s.gauge("ingress_backlog_peak_writes", "The largest backlog here since start-up.", float64(in.BacklogPeak))
	s.gauge("ingress_ceiling_writes", "This validator's part of the bound, in writes.", float64(in.Ceiling))
	s.gauge("ingress_ceiling_bytes", "This validator's part of the bound, in bytes.", float64(in.CeilingBytes))
	s.gauge("ingress_credit_bytes", "Credit that this validator holds.", float64(in.CreditBytes))
	s.counter("writes_accepted_total", "Writes that took credit here.", in.Accepted)
	s.counter("writes_forwarded_total", "Writes sent from here to the leader.", in.Forwarded)
	s.counter("writes_committed_total", "Writes that entered here and committed.", in.Committed)
	s.counter("writes_duplicate_total", "Retries answered with their original position.", in.Duplicates)
	for outcome, reasons := range failures {
		for _, reason := range reasons {
			s.counter("writes_failed_total", "Writes that entered here and were not acknowledged.", in.Failed[reason],
				"outcome", string(outcome), "reason", string(reason))
		}
	}
	s.counter("sessions_total", "Sessions opened with a leader.", in.Sessions)
}

func (s sink) storage(d *api.StorageStatus) {
	s.gauge("log_bytes", "The size of the log on disk.", float64(d.LogBytes))
	s.gauge("disk_free_bytes", "Free space under the data folder.", float64(d.FreeBytes))
	s.counter("syncs_total", "Syncs of the log.", d.Syncs)
	s.gauge("sync_delay_seconds", "The recent time to sync the log.", d.SyncDelayMS/1000)
	s.gauge("uncommitted_writes", "Writes in this log past the commit index.", float64(d.UncommittedWrites))
	s.gauge("index_bytes", "The size of the ID index on disk.", float64(d.IndexBytes))
	s.counter("index_written_bytes_total", "Bytes written to the ID index.", uint64(d.IndexBytesWritten))
	s.gauge("index_owed_bytes", "Bytes that the ID index has yet to write.", float64(d.IndexBytesOwed))
	s.gauge("damaged_entries", "Entries that await repair, and one each for damaged IDs and saved state.", float64(d.Damaged))
	s.gauge("scrub_age_seconds", "Time since the scrub last finished a pass over the log, or else since the start.", d.ScrubAgeSeconds)
	s.counter("repairs_total", "Repairs of entries, IDs and saved state.", d.Repairs)
	s.counter("transfers_total", "Checkpoints fetched from peers.", d.Transfers)
}

func (s sink) peer(p *api.PeerStatus) {
	label := []string{"peer", p.Name}
	s.flag("peer_reachable", "1 while the peer can be reached.", p.Reachable, label...)
	s.flag("peer_voter", "1 while the peer votes.", p.Voter, label...)
	s.flag("peer_current", "1 while the peer keeps up.", p.Current, label...)
	s.gauge("peer_lag_writes", "How far the peer is behind the most advanced validator.", float64(p.Lag), label...)
	s.gauge("peer_sync_delay_seconds", "The peer's recent time to sync its log.", p.SyncDelayMS/1000, label...)
	s.gauge("peer_round_trip_seconds", "The recent round trip to the peer.", p.RoundTripMS/1000, label...)
}

func (s sink) budget(b *limits.Budget) {
	s.quota("client_connections", "connections", "Open client connections.", &b.Connections)
	s.quota("grpc_calls", "grpc_calls", "Calls in progress over gRPC.", &b.Calls)
	s.quota("buffered_bytes", "buffered_bytes", "Request bytes held in memory.", &b.Bytes)
	s.quota("grpc_transit_bytes", "grpc_transit_bytes", "Bytes partly received or not yet sent over gRPC.", &b.Transit)
	s.quota("readers", "readers", "Reads and tails in progress.", &b.Readers)
	s.quota("own_readers", "own_readers", "Reads and tails in progress under gateways' passes.", &b.Owners.Quota)
}

func (s sink) quota(name, limit, help string, q *limits.Quota) {
	s.gauge(name, help, float64(q.Used()))
	s.gauge(name+"_limit", "The limit on weir_"+name+".", float64(q.Limit()))
	s.counter("limit_refusals_total", "Requests and connections turned away at a limit.", q.Refusals(), "limit", limit)
}
