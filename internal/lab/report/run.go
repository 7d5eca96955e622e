// Package report turns what a run measured into its figures, its summary and
// its plot, and merges the runs of several machines.
package report

import (
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
)

// FormatVersion is the version of Run's JSON form.
const FormatVersion = 2

// Run is everything measured, in a form that can be merged. Times
// count from the start of the load.
type Run struct {
	Version int `json:"version"`
	Header
	Groups  []Group  `json:"groups"`
	Regions []string `json:"regions"`
	Phases  []Span   `json:"phases"`
	Faults  []Event  `json:"faults"`

	ByPhase  Cells         `json:"by_phase"`
	BySecond Cells         `json:"by_second"`
	Activity Activity      `json:"activity"`
	Outboxes []int64       `json:"outboxes"` // at the end of each second
	Reported []Reported    `json:"reported"` // at the same moments
	Costs    []Cost        `json:"costs"`    // at the same moments
	Samples  []Sample      `json:"samples"`  // one for each second
	Chunks   []check.Chunk `json:"chunks"`
	Sums     []check.Sum   `json:"sums"` // of a part's own writes

	// A part's report may have less detail. Each of its Chunks then covers up to ChunkPositions,
	// and each "second" has been doubled Widened times.
	ChunkPositions uint64 `json:"chunk_positions"`
	Widened        uint8  `json:"widened"`
	Blurred        bool   `json:"blurred"`

	// Waits has an item for each phase. Of several parts, only the first has any.
	Waits []Waits `json:"waits"`

	Cluster      Cluster   `json:"cluster"`
	Counts       Counts    `json:"counts"`
	TailDelay    Histogram `json:"tail_delay"`
	OwnTailDelay Histogram `json:"own_tail_delay"`
	LookupWait   Histogram `json:"lookup_wait"`

	Violations []string `json:"violations"`
	Notes      []string `json:"notes"`
}

// Header says which run this is.
type Header struct {
	Name      string    `json:"name"`
	Seed      uint64    `json:"seed"`
	Scale     float64   `json:"scale"`
	StartedAt time.Time `json:"started_at"`
	LogID     api.LogID `json:"log_id"`
	// Parts lists, from 1, the shares of the gateways that were run, out of PartCount.
	Parts     []int    `json:"parts"`
	PartCount int      `json:"part_count"`
	DiskLimit *float64 `json:"disk_limit"`
	// DiskRate is zero for a disk with no set rate.
	DiskRate float64 `json:"disk_bytes_per_s,omitempty"`
}

// Group is a group of gateways.
type Group struct {
	Name        string  `json:"name"`
	RecordBytes float64 `json:"record_bytes"`
}

// Span is when a phase ran.
type Span struct {
	Name         string        `json:"name"`
	Start        time.Duration `json:"start"`
	End          time.Duration `json:"end"`
	UntilSettled bool          `json:"until_settled"`
	// Settle is the seconds until the outboxes held nothing old, if they did.
	Settle *float64 `json:"settle"`
}

// Event is a fault as it happened, in seconds from the start.
type Event struct {
	Do      string   `json:"do"`
	Targets []string `json:"targets"`
	At      float64  `json:"at_s"`
	Until   float64  `json:"until_s"`
	// GapMS is the longest gap from the fault until just after its undoing.
	GapMS int64 `json:"gap_ms"`
	// Unavailable counts the seconds, over the same time, in which light gateways were not served.
	Unavailable int `json:"unavailable_s"`
	// Withheld is the mean part of the time for which a withhold really stopped its targets.
	Withheld float64 `json:"withheld,omitempty"`
	Error    string  `json:"error,omitempty"`
}

func (e Event) String() string { return strings.TrimSpace(e.Do + " " + strings.Join(e.Targets, ",")) }

// Sample is the cluster's own account of one second: the highest of each count,
// and the latest of each setting.
type Sample struct {
	Backlog            int64   `json:"backlog"`
	FollowerLag        uint64  `json:"follower_lag"`
	VotersBehind       int     `json:"voters_behind"` // or out of reach
	Leader             string  `json:"leader"`
	WindowBytes        int64   `json:"window_bytes"`
	FairBytesPerSecond float64 `json:"fair_bytes_per_s"`
	CommitDelayMS      float64 `json:"commit_delay_ms"`
	TailDelayMS        int64   `json:"tail_delay_ms"` // the readers' own
	RSSMiB             float64 `json:"rss_mib,omitempty"`
	Growth             Growth  `json:"growth"`
}

// Cost is what the generator and the checker have used since the load began.
type Cost struct {
	CPU        float64 `json:"cpu_s"`
	PeakRSSMiB int64   `json:"peak_rss_mib"`
}

// Cluster is the figures of the validators. What only their host can tell is
// nil for a cluster that runs elsewhere.
type Cluster struct {
	BacklogCounted int64    `json:"backlog_by_validators"`
	BacklogBound   int64    `json:"backlog_bound"`
	UnresolvedMax  int64    `json:"unresolved_max"`
	Drain          *float64 `json:"drain_s"`
	LeaderChanges  int      `json:"leader_changes"`
	Voters         int      `json:"voters"`
	CurrentVoters  int      `json:"current_voters"`
	LastPosition   uint64   `json:"last_position"`

	IndexBytesWritten int64 `json:"index_bytes_written"`
	IndexBytesOwed    int64 `json:"index_bytes_owed"`

	ArchiveLag float64 `json:"archive_lag_s,omitempty"`

	PeakRSSMiB *float64 `json:"peak_rss_mib"`
	LogBytes   *int64   `json:"log_bytes"`
	CPU        *float64 `json:"cpu_s"`
	// CrossRegionBytes is what validators sent to those of other regions during the load.
	CrossRegionBytes *int64 `json:"cross_region_bytes"`
}

// Counts is the figures that add up over the parts of a run.
type Counts struct {
	ReadBacks            int64   `json:"read_backs"`
	ReadBacksUnavailable int64   `json:"read_backs_unavailable"`
	ReadBacksSkipped     int64   `json:"read_backs_skipped"`
	Lookups              int64   `json:"lookups"`
	LookupsUnavailable   int64   `json:"lookups_unavailable"`
	LookupsSkipped       int64   `json:"lookups_skipped"`
	UncheckedRecords     uint64  `json:"unchecked_records"`
	RereadRecords        int64   `json:"reread_records"`
	ReplayPerSecond      float64 `json:"replay_records_per_s"`
	SearchPerSecond      float64 `json:"search_records_per_s"`
	GeneratorCPU         float64 `json:"generator_cpu_s"`
	ProxyCPU             float64 `json:"proxy_cpu_s"`
}
