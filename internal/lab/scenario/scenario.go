// Package scenario reads the files that `weir bench` runs: a cluster, the
// traffic sent to it and the faults that hit it.
package scenario

import (
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

// recordOverhead is what the disk limit assumes a record adds to its payload.
const recordOverhead = 90

// Scenario is one file, with its defaults filled in.
type Scenario struct {
	Name           string    `yaml:"name"`
	Seed           uint64    `yaml:"seed"`
	Cluster        Cluster   `yaml:"cluster"`
	Proxies        int       `yaml:"proxies"`
	Proxy          string    `yaml:"proxy"`
	ProxyThreads   int       `yaml:"proxy_threads"`
	Edges          int       `yaml:"edges"`
	Interface      Interface `yaml:"interface"`
	Readers        int       `yaml:"readers"`
	ReplayReaders  int       `yaml:"replay_readers"`
	SearchReaders  int       `yaml:"search_readers"`
	StalledReaders int       `yaml:"stalled_readers"`
	Gateways       []Group   `yaml:"gateways"`
	Phases         []Phase   `yaml:"phases"`
	Faults         []Fault   `yaml:"faults"`

	folder string // in which a relative payload_file is found
}

// Interface is the protocol that gateways and readers speak.
type Interface string

// The interfaces.
const (
	HTTP Interface = "http"
	GRPC Interface = "grpc"
)

// Cluster describes the validators.
type Cluster struct {
	Validators int           `yaml:"validators"`
	Replicas   int           `yaml:"replicas"`
	MaxBacklog int64         `yaml:"max_backlog"`
	Signatures api.Scheme    `yaml:"signatures"`
	Disk       config.Disk   `yaml:"disk"`
	RoundTrip  time.Duration `yaml:"round_trip"`
	RetainMiB  float64       `yaml:"retain_mib"`
	TLS        bool          `yaml:"tls"`
	// RememberIDs is nil for the product's default.
	RememberIDs *Age `yaml:"remember_ids"`
	// Archive is empty, "folder" or a location.
	Archive string `yaml:"archive"`

	Regions             Regions                  `yaml:"regions"`
	RegionRoundTrips    map[string]time.Duration `yaml:"region_round_trips"`
	RegionMbitPerSecond float64                  `yaml:"region_mbit_per_s"`
}

// Group is a set of like gateways. Pointers mark the keys whose default is not
// zero; after Load, only PayloadBytes may be nil.
type Group struct {
	Name             string         `yaml:"name"`
	Count            *int           `yaml:"count"`
	Share            *float64       `yaml:"share"`
	Zipf             float64        `yaml:"zipf"`
	Arrivals         Arrivals       `yaml:"arrivals"`
	PayloadBytes     *Range         `yaml:"payload_bytes"`
	Payload          string         `yaml:"payload"`
	PayloadFile      string         `yaml:"payload_file"`
	Batch            *int           `yaml:"batch"`
	IDs              IDs            `yaml:"ids"`
	Timeout          *time.Duration `yaml:"timeout"`
	Retry            Retry          `yaml:"retry"`
	Resend           Resend         `yaml:"resend"`
	Conflicts        float64        `yaml:"conflicts"`
	BadSignatures    float64        `yaml:"bad_signatures"`
	Via              []int          `yaml:"via"`
	ReadBack         float64        `yaml:"read_back"`
	NoReports        bool           `yaml:"no_reports"`
	Through          string         `yaml:"through"`
	Region           string         `yaml:"region"`
	Weight           *float64       `yaml:"weight"`
	Outboxes         *int           `yaml:"outboxes"`
	Ordered          bool           `yaml:"ordered"`
	Bundles          bool           `yaml:"bundles"`
	Deadline         time.Duration  `yaml:"deadline"`
	LookupsPerSecond float64        `yaml:"lookups_per_s"`
	OwnTails         int            `yaml:"own_tails"`

	payloads payloads
}

// HasEdges reports whether any writes go through `weir edge`.
func (s *Scenario) HasEdges() bool { return s.Edges > 0 || s.Proxies > 0 && s.Proxy == "edge" }

// ThroughEdges is the one value of a group's Through.
const ThroughEdges = "edges"

// Senders counts the outboxes of all the group's gateways.
func (g *Group) Senders() int { return *g.Count * *g.Outboxes }

// Skew returns the part of the group's rate that each gateway has, by its rank from 0.
func (g *Group) Skew() func(rank int) float64 {
	var total float64
	for rank := range *g.Count {
		total += math.Pow(float64(rank+1), -g.Zipf)
	}
	return func(rank int) float64 { return math.Pow(float64(rank+1), -g.Zipf) / total }
}

// IDs is how a group chooses its IDs.
type IDs string

// The kinds of ID.
const (
	Ordered IDs = "ordered"
	Derived IDs = "derived"
	Random  IDs = "random"
)

// Resend sends some acknowledged writes again.
type Resend struct {
	Fraction float64       `yaml:"fraction"`
	After    time.Duration `yaml:"after"`
}

// Phase is a stretch of steady load.
type Phase struct {
	Name         string             `yaml:"name"`
	For          time.Duration      `yaml:"for"`
	Rate         float64            `yaml:"rate"`
	Shares       map[string]float64 `yaml:"shares"`
	UntilSettled bool               `yaml:"until_settled"`
}

func (p *Phase) share(g *Group) float64 {
	if share, ok := p.Shares[g.Name]; ok {
		return share
	}
	return *g.Share
}

func (s *Scenario) totalShare(p *Phase) (total float64) {
	for i := range s.Gateways {
		total += p.share(&s.Gateways[i])
	}
	return total
}

// Rate is how many writes a second a group offers in a phase.
func (s *Scenario) Rate(phase, group int) float64 {
	p := &s.Phases[phase]
	if p.Rate == 0 {
		return 0
	}
	return p.Rate * p.share(&s.Gateways[group]) / s.totalShare(p)
}

// Duration is how long the phases take if none ends early.
func (s *Scenario) Duration() (total time.Duration) {
	for _, phase := range s.Phases {
		total += phase.For
	}
	return total
}

// GatewayCount is the number of gateways in all groups.
func (s *Scenario) GatewayCount() (total int) {
	for i := range s.Gateways {
		total += *s.Gateways[i].Count
	}
	return total
}

// OwnTails counts the gateways that follow their own records.
func (s *Scenario) OwnTails() (total int) {
	for i := range s.Gateways {
		total += s.Gateways[i].OwnTails
	}
	return total
}

// SenderCount is the number of outboxes in all groups.
func (s *Scenario) SenderCount() (total int) {
	for i := range s.Gateways {
		total += s.Gateways[i].Senders()
	}
	return total
}

// DiskLimit is the disk's byte rate over the mean size of the records offered,
// in writes a second. It is zero for a disk with no set rate.
func (s *Scenario) DiskLimit() float64 {
	var writes, bytes float64
	for p, phase := range s.Phases {
		for g := range s.Gateways {
			n := s.Rate(p, g) * phase.For.Seconds()
			writes += n
			bytes += n * s.Gateways[g].RecordBytes()
		}
	}
	if writes == 0 {
		return 0
	}
	return s.Cluster.Disk.BytesPerSecond() * writes / bytes
}

// smallGroup is the count under which a group does not shrink, since its shape is the point of it.
const smallGroup = 10

// Scaled returns a copy whose rates, gateway counts, retention and byte rates of disks
// and links are multiplied by factor. A group keeps at least one gateway.
func (s *Scenario) Scaled(factor float64) *Scenario {
	c := *s
	c.Gateways, c.Phases, c.Faults = slices.Clone(s.Gateways), slices.Clone(s.Phases), slices.Clone(s.Faults)
	c.Cluster.Disk.MiBPerSecond *= factor
	c.Cluster.RetainMiB *= factor
	c.Cluster.RegionMbitPerSecond *= factor
	c.Cluster.Disk.CapMiBPerSecond *= factor
	c.Cluster.Disk.SyncBytes = int64(float64(c.Cluster.Disk.SyncBytes) * factor)
	for i := range c.Gateways {
		g := &c.Gateways[i]
		if g.LookupsPerSecond *= factor; *g.Count >= smallGroup || factor > 1 {
			g.Count = new(max(1, int(math.Round(float64(*g.Count)*factor))))
			g.OwnTails = min(int(math.Ceil(float64(g.OwnTails)*factor)), *g.Count)
		}
	}
	for i := range c.Phases {
		c.Phases[i].Rate *= factor
	}
	for i := range c.Faults {
		c.Faults[i].MiBPerSecond *= factor
		c.Faults[i].MbitPerSecond *= factor
	}
	return &c
}
