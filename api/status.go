package api

// Status is one validator's view of itself and of the cluster. Counters run
// from the start of its process.
type Status struct {
	Info
	// Short is set by a validator that cannot tell which tokens are valid. It then asks for none, and leaves
	// out all that its metrics do not show but what it waits for.
	Short bool  `json:"short,omitempty"`
	Lab   bool  `json:"lab,omitempty"`
	Phase Phase `json:"phase"`
	// Waiting says in words what keeps the validator from serving, if anything.
	Waiting string `json:"waiting,omitempty"`
	// Ready is true while it has a session with the leader, and writes wait for no validator to rejoin after a recovery.
	Ready  bool   `json:"ready"`
	RaftID string `json:"raft_id"`
	Term   uint64 `json:"term"`
	Leader string `json:"leader,omitempty"`
	// Awaited names the validators that the cluster waits for, while too few have proved their disks.
	// A sole voter that waits for `weir vouch` names itself.
	Awaited []string `json:"awaited,omitempty"`
	// ForkedFrom names the members that have applied other entries than this one, as after a rollback.
	ForkedFrom []string `json:"forked_from,omitempty"`
	// Problems is what FindProblems returns. A Short status leaves it out.
	Problems []Problem `json:"problems,omitempty"`
	// Strangers names those under this validator's peers that are no members. A unanimous election may wait for them.
	Strangers []string `json:"strangers,omitempty"`

	FirstPosition uint64 `json:"first_position"` // the oldest record that can be read
	LastPosition  uint64 `json:"last_position"`  // the newest that it has applied
	BackedUp      uint64 `json:"backed_up"`
	// ClockAgreed is true while a majority of the voters agree on the time of day. That outlasts their being in reach. Records get a time only then.
	ClockAgreed bool `json:"clock_agreed"`
	Gateways    int  `json:"gateways"`
	// Voters is how many votes the cluster has, counting those of validators that
	// are down or rejoining. A commit needs more than half.
	Voters int `json:"voters"`

	// KeysSuspended is true from a new epoch until the operator confirms the gateways' keys. Every write is refused meanwhile.
	KeysSuspended bool `json:"keys_suspended,omitempty"`
	// Unconfirmed is true while Gateways, Bound, Retention or Tokens may show a command that no majority
	// of all validators hold. That happens only while some have yet to rejoin after a recovery.
	Unconfirmed bool `json:"unconfirmed,omitempty"`

	Bound      Bound            `json:"bound"`
	Retention  Retention        `json:"retention"`
	Archive    *ArchiveStatus   `json:"archive,omitempty"`
	Consumers  []ConsumerStatus `json:"consumers,omitempty"`
	Tokens     map[string]Role  `json:"tokens,omitempty"`
	Flow       FlowStatus       `json:"flow"`
	Ingress    IngressStatus    `json:"ingress"`
	Storage    StorageStatus    `json:"storage"`
	Validators []PeerStatus     `json:"validators"`
	Regions    []RegionStatus   `json:"regions,omitempty"`
	// PreferredRegions is where the leader should be, best first.
	PreferredRegions []string `json:"preferred_regions,omitempty"`
	// A Short status has neither of these.
	Outboxes *OutboxStatus `json:"outboxes,omitempty"`
	Format   *FormatStatus `json:"format,omitempty"`
}

// FieldToken is the Field of a CatchingUp from a validator that does not know the token, which may be new.
const FieldToken = "token"

// Phase is how far a validator has come since it started.
type Phase string

// The phases.
const (
	PhaseEmpty      Phase = "empty"      // no log yet: waiting to be founded, or for a peer
	PhaseRecovering Phase = "recovering" // replaying, repairing or fetching what it lacks
	PhaseUnproved   Phase = "unproved"   // its disk may be a snapshot, as after any reboot
	PhaseJoining    Phase = "joining"    // catching up under a fresh Raft ID
	PhaseFollower   Phase = "follower"
	PhaseLeader     Phase = "leader"
	PhaseReplica    Phase = "replica"
	PhaseRemoved    Phase = "removed"
)

// FlowStatus is the whole cluster's flow control, as the leader last told it.
type FlowStatus struct {
	// Stopped is what every write is refused with, while no credit is given at all.
	Stopped      Reason `json:"stopped,omitempty"`
	OverCapacity bool   `json:"over_capacity"`
	WindowBytes  int64  `json:"window_bytes"`
	// FairBytesPerSecond is the share of a gateway of weight 1; zero is no limit.
	FairBytesPerSecond float64 `json:"fair_bytes_per_s"`
	CommitsPerSecond   float64 `json:"commits_per_s"`
	CommitDelayMS      float64 `json:"commit_delay_ms"`
	Backlog            int64   `json:"backlog"`
	BacklogBytes       int64   `json:"backlog_bytes"`
	// CapacityUsed is the part of the narrowest measured Limit that is committing, from 0 to 1.
	CapacityUsed float64 `json:"capacity_used"`
	Limit        Limit   `json:"limit,omitempty"`
	// StalledSeconds is how long the log has waited with no commit, once that is longer than a write waits.
	StalledSeconds float64 `json:"stalled_s,omitempty"`
	// Slack is true while the cluster holds back so that a validator catches up.
	Slack bool `json:"slack,omitempty"`
}

// Limit is a stage that limits the cluster's rate. The disks are measured at any load, and the others only once a queue has formed there.
type Limit string

// The limits.
const (
	LimitDisks Limit = "disks"
	// LimitCores is the reading and checking of requests.
	LimitCores Limit = "cores"
	// LimitLeader is the packing of writes, their way to the leader, and its work on them.
	LimitLeader Limit = "leader"
	// LimitLinks is the way of entries to the followers' disks, and back.
	LimitLinks Limit = "links"
)

// IngressStatus counts the writes that entered through this validator.
type IngressStatus struct {
	// Backlog is accepted and not yet settled, in a live session.
	Backlog      int64 `json:"backlog"`
	BacklogBytes int64 `json:"backlog_bytes"`
	// Unresolved was forwarded in a session that died, and is still counted.
	Unresolved   int64 `json:"unresolved"`
	BacklogPeak  int64 `json:"backlog_peak"`
	Ceiling      int64 `json:"ceiling"`
	CeilingBytes int64 `json:"ceiling_bytes"`
	CreditBytes  int64 `json:"credit_bytes"`

	Accepted   uint64            `json:"accepted"`
	Forwarded  uint64            `json:"forwarded"` // writes sent to the leader
	Committed  uint64            `json:"committed"`
	Duplicates uint64            `json:"duplicates"`
	Failed     map[Reason]uint64 `json:"failed"` // refused, unknown and invalid
	Sessions   uint64            `json:"sessions"`
	// MostRefused names the gateways refused most in the last few seconds.
	MostRefused []RefusedGateway `json:"most_refused,omitempty"`
}

// RefusedGateway is one gateway's recent refusals at one validator.
type RefusedGateway struct {
	Name      string  `json:"name"`
	PerSecond float64 `json:"per_s"`
}

// StorageStatus describes this validator's data folder.
type StorageStatus struct {
	LogBytes          int64   `json:"log_bytes"`
	FreeBytes         int64   `json:"free_bytes"`
	Syncs             uint64  `json:"syncs"`
	SyncDelayMS       float64 `json:"sync_delay_ms"`
	UncommittedWrites int64   `json:"uncommitted_writes"` // in its log, past the commit index
	IndexBytes        int64   `json:"index_bytes"`
	IndexBytesWritten int64   `json:"index_bytes_written"`
	IndexBytesOwed    int64   `json:"index_bytes_owed"`
	Damaged           int     `json:"damaged"` // entries that await repair, and one each for the IDs and the saved state
	Repairs           uint64  `json:"repairs"`
	// ScrubAgeSeconds is the time since it last finished checking its whole log, or else since it started.
	ScrubAgeSeconds float64 `json:"scrub_age_seconds"`
	Transfers       uint64  `json:"transfers"` // times it fetched a peer's checkpoint
}

// PeerStatus is one listed validator, this one included.
type PeerStatus struct {
	Name      string `json:"name"`
	Address   string `json:"address"`
	Region    string `json:"region,omitempty"`
	Voter     bool   `json:"voter"` // under the Raft ID that it now runs with
	Replica   bool   `json:"replica,omitempty"`
	Leaving   bool   `json:"leaving,omitempty"`
	Reachable bool   `json:"reachable"`
	Phase     Phase  `json:"phase,omitempty"`
	// Lag is how many writes it is behind the most advanced validator.
	Lag         uint64  `json:"lag"`
	Current     bool    `json:"current"`
	SyncDelayMS float64 `json:"sync_delay_ms"`
	RoundTripMS float64 `json:"round_trip_ms"`
	// CatchUpPerSecond is how many writes a second it takes in while it is behind.
	CatchUpPerSecond float64 `json:"catch_up_per_second,omitempty"`
	// CatchUpSeconds is how long it needs to be current. It is zero unless it gains.
	CatchUpSeconds float64 `json:"catch_up_seconds,omitempty"`
	// Why says in words why it is not current, and whether its removal waits for an epoch.
	Why string `json:"why,omitempty"`
	// Slow says why it would make a slow leader, or has lately been one.
	Slow string `json:"slow,omitempty"`
	// NoLinkTo names the voters with which it has no link that works both ways.
	NoLinkTo []string `json:"no_link_to,omitempty"`
	// TrustsOwnDisk is set if it runs with trust_own_disk, so that a snapshot of its disk could erase writes.
	TrustsOwnDisk bool `json:"trusts_own_disk,omitempty"`
}
