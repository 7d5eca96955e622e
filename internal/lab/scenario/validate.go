package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/weirlog/weir/api"
)

// Limits on a scenario.
const (
	maxValidators = 15
	maxProxies    = 64
	maxReaders    = 10_000
	maxGateways   = 10_000_000
	maxDuration   = 7 * 24 * time.Hour
	// maxGroupName leaves room for a hyphen and a gateway's number.
	maxGroupName = api.MaxNameBytes - 9
	// maxOutboxes fits the bits that an ID has for an outbox's number.
	maxOutboxes = 1 << 15
	// maxWrites keeps a sender's sequence numbers inside 32 bits.
	maxWrites = 4e9
)

// place is a spot in the file, to which a problem can be pinned.
type place struct {
	node     *yaml.Node // of the value, or of the nearest one around it
	given    bool
	name     string
	problems *[]error
}

func (p place) key(name string) place {
	child := place{node: p.node, name: name, problems: p.problems}
	if p.given && p.node.Kind == yaml.MappingNode {
		for pair := range slices.Chunk(p.node.Content, 2) {
			if pair[0].Value == name {
				child.node, child.given = pair[1], true
			}
		}
	}
	return child
}

func (p place) item(i int) place {
	if p.node.Kind == yaml.SequenceNode && i < len(p.node.Content) {
		p.node = p.node.Content[i]
	}
	return p
}

func (p place) require(ok bool, format string, args ...any) {
	if !ok {
		*p.problems = append(*p.problems, lineError(p.node, "%s %s", p.name, fmt.Sprintf(format, args...)))
	}
}

func within[T cmp.Ordered](p place, value, low, high T) {
	p.require(value >= low && value <= high, "must be from %v to %v, not %v", low, high, value)
}

func notNegative[T ~int64 | ~float64](p place, value T) {
	p.require(value >= 0 && !math.IsInf(float64(value), 0), "must be zero or more, not %v", value)
}

func oneOf[T ~string](p place, value T, allowed ...T) {
	p.require(slices.Contains(allowed, value), "must be one of %v, not %q", allowed, value)
}

// validate reports every problem at once, each with its line.
func (s *Scenario) validate(root *yaml.Node) error {
	var problems []error
	top := place{node: root, given: true, problems: &problems}
	top.key("name").require(s.Name != "", "is missing")
	s.Cluster.validate(top.key("cluster"))
	within(top.key("proxies"), s.Proxies, 0, maxProxies)
	within(top.key("proxy_threads"), s.ProxyThreads, 0, maxProxies)
	within(top.key("edges"), s.Edges, 0, maxProxies)
	oneOf(top.key("proxy"), s.Proxy, "builtin", "nginx", "haproxy", "edge")
	oneOf(top.key("interface"), s.Interface, HTTP, GRPC)
	within(top.key("readers"), s.Readers, 0, maxReaders)
	within(top.key("replay_readers"), s.ReplayReaders, 0, maxReaders)
	within(top.key("search_readers"), s.SearchReaders, 0, maxReaders)
	within(top.key("stalled_readers"), s.StalledReaders, 0, maxReaders)

	groups := top.key("gateways")
	groups.require(len(s.Gateways) > 0, "must list at least one group")
	groups.require(s.SenderCount() <= maxGateways, "must number at most %d in all, counting each outbox", maxGateways)
	for i := range s.Gateways {
		s.validateGroup(groups.item(i), i)
	}
	s.validatePhases(top.key("phases"))
	for i := range s.Faults {
		s.validateFault(top.key("faults").item(i), &s.Faults[i])
	}
	if len(problems) == 0 {
		top.key("phases").require(s.mostWrites() <= maxWrites, "must offer at most %.0f writes from any one sender; give the heaviest gateway more outboxes", maxWrites)
	}
	return errors.Join(problems...)
}

func (c *Cluster) validate(p place) {
	c.validateRegions(p)
	within(p.key("validators"), c.Validators, 1, maxValidators)
	within(p.key("replicas"), c.Replicas, 0, max(maxValidators-c.Validators, 0))
	notNegative(p.key("max_backlog"), c.MaxBacklog)
	oneOf(p.key("signatures"), c.Signatures, api.Synthetic, api.Ed25519)
	notNegative(p.key("disk").key("sync"), c.Disk.Sync)
	notNegative(p.key("disk").key("mib_per_s"), c.Disk.MiBPerSecond)
	notNegative(p.key("disk").key("syncs_per_s"), c.Disk.SyncsPerSecond)
	notNegative(p.key("disk").key("cap_mib_per_s"), c.Disk.CapMiBPerSecond)
	notNegative(p.key("disk").key("sync_bytes"), c.Disk.SyncBytes)
	notNegative(p.key("round_trip"), c.RoundTrip)
	notNegative(p.key("retain_mib"), c.RetainMiB)
}

func (s *Scenario) groupIndex(name string) int {
	return slices.IndexFunc(s.Gateways, func(g Group) bool { return g.Name == name })
}

func (s *Scenario) validateGroup(p place, index int) {
	g := &s.Gateways[index]
	p.key("name").require(api.ValidName(g.Name) && len(g.Name) <= maxGroupName,
		"must be 1 to %d letters, digits, dots, hyphens or underscores, not %q", maxGroupName, g.Name)
	p.key("name").require(s.groupIndex(g.Name) == index, "%q is used by an earlier group", g.Name)
	within(p.key("count"), *g.Count, 1, maxGateways)
	notNegative(p.key("share"), *g.Share)
	within(p.key("zipf"), g.Zipf, 0, 10)
	g.openPayloads(p, s.folder)
	within(p.key("batch"), *g.Batch, 1, api.MaxRequestWrites)
	oneOf(p.key("ids"), g.IDs, Ordered, Derived, Random)
	within(p.key("timeout"), *g.Timeout, time.Millisecond, 10*time.Minute)
	within(p.key("resend").key("fraction"), g.Resend.Fraction, 0, 1)
	notNegative(p.key("resend").key("after"), g.Resend.After)
	within(p.key("conflicts"), g.Conflicts, 0, 1)
	within(p.key("bad_signatures"), g.BadSignatures, 0, 1)
	within(p.key("read_back"), g.ReadBack, 0, 1)
	within(p.key("outboxes"), *g.Outboxes, 1, maxOutboxes)
	p.key("weight").require(*g.Weight > 0 && !math.IsInf(*g.Weight, 0), "must be above zero, not %v", *g.Weight)
	p.key("ordered").require(!g.Ordered || g.Retry.Policy == Hint, "needs retry: hint, since an outbox keeps each write until it commits")
	p.key("ordered").require(!g.Ordered || g.BadSignatures == 0, "cannot go with bad_signatures, since an outbox stops at the first")
	if g.Deadline != 0 {
		within(p.key("deadline"), g.Deadline, api.ShortestDeadline, api.LongestDeadline)
		p.key("deadline").require(g.Retry.Policy == Hint && !g.Ordered && g.IDs != Random, "needs retry: hint, IDs that have a time, and no order")
		p.key("deadline").require(g.BadSignatures+g.Conflicts+g.Resend.Fraction == 0, "cannot go with bad_signatures, conflicts or resend")
	}
	notNegative(p.key("lookups_per_s"), g.LookupsPerSecond)
	within(p.key("own_tails"), g.OwnTails, 0, *g.Count)
	s.Cluster.validateRegion(p.key("region"), g.Region)
	endpoints := cmp.Or(s.Proxies, s.Cluster.Validators)
	if g.Through != "" {
		oneOf(p.key("through"), g.Through, ThroughEdges)
		p.key("through").require(s.Edges > 0, "needs edges to be 1 or more")
		endpoints = s.Edges
	}
	for _, via := range g.Via {
		within(p.key("via"), via, 0, endpoints-1)
	}
}

func (s *Scenario) validatePhases(list place) {
	list.require(len(s.Phases) > 0, "must list at least one phase")
	names := map[string]bool{}
	for i := range s.Phases {
		phase, p := &s.Phases[i], list.item(i)
		p.key("name").require(!names[phase.Name], "%q is used by an earlier phase", phase.Name)
		names[phase.Name] = true
		within(p.key("for"), phase.For, time.Millisecond, maxDuration)
		notNegative(p.key("rate"), phase.Rate)
		for _, name := range slices.Sorted(maps.Keys(phase.Shares)) {
			p.key("shares").require(s.groupIndex(name) >= 0, "names %q, which is no group of gateways", name)
			notNegative(p.key("shares").key(name), phase.Shares[name])
		}
		p.key("rate").require(phase.Rate == 0 || s.totalShare(phase) > 0, "is above zero, but every group's share is zero")
	}
	list.require(s.Duration() <= maxDuration, "must last at most %v in all", maxDuration)
}

// longestWithheld bounds how long another fault on the same validator waits.
const longestWithheld = 2 * time.Second

func (s *Scenario) validateFault(p place, f *Fault) {
	oneOf(p.key("do"), f.Do, slices.Sorted(maps.Keys(actionKeys))...)
	takes, known := actionKeys[f.Do]
	if !known {
		return
	}
	set := map[string]bool{
		"nodes": len(f.Nodes) > 0, "for": f.For != 0, "one_way": f.OneWay, "sync": f.Sync != 0,
		"mib_per_s": f.MiBPerSecond != 0, "copied_at": f.CopiedAt != nil, "in_place": f.InPlace, "proxies": len(f.Proxies) > 0,
		"syncs_per_s": f.SyncsPerSecond != 0, "round_trip": f.RoundTrip != 0, "mbit_per_s": f.MbitPerSecond != 0,
		"part": f.Part != 0, "pauses": len(f.Pauses) > 0,
	}
	if region := p.key("region"); f.Region != "" {
		region.require(!set["nodes"], "cannot go with nodes")
		set["nodes"] = slices.Contains(takes.required, "nodes")
		region.require(set["nodes"], "does not apply to %s", f.Do)
		s.Cluster.validateRegion(region, f.Region, LeaderRegion)
	}
	for _, key := range slices.Sorted(maps.Keys(set)) {
		if slices.Contains(takes.required, key) {
			p.key(key).require(set[key], "is needed by %s", f.Do)
		} else {
			p.key(key).require(!set[key] || slices.Contains(takes.optional, key), "does not apply to %s", f.Do)
		}
	}
	within(p.key("at"), f.At, 0, s.Duration())
	within(p.key("for"), f.For, 0, maxDuration)
	notNegative(p.key("sync"), f.Sync)
	notNegative(p.key("mib_per_s"), f.MiBPerSecond)
	notNegative(p.key("syncs_per_s"), f.SyncsPerSecond)
	notNegative(p.key("round_trip"), f.RoundTrip)
	notNegative(p.key("mbit_per_s"), f.MbitPerSecond)
	p.key("part").require(f.Part >= 0 && f.Part < 1, "must be above 0 and below 1, not %v", f.Part)
	if len(f.Pauses) > 0 {
		p.key("pauses").require(len(f.Pauses) == 2 && slices.IsSorted(f.Pauses), "must be the shortest and the longest, such as [2ms, 80ms]")
		for _, pause := range f.Pauses {
			within(p.key("pauses"), pause, time.Millisecond, longestWithheld)
		}
	}
	if f.CopiedAt != nil {
		within(p.key("copied_at"), *f.CopiedAt, 0, f.At)
	}
	for _, proxy := range f.Proxies {
		p.key("proxies").require(proxy >= 0 && proxy < s.Proxies, "lists %d, but there are %d, numbered from 0", proxy, s.Proxies)
	}

	validators, followers := s.Cluster.Validators, 0
	for _, other := range s.Faults {
		if other.Do == AddValidator && other.At <= f.At {
			validators++
		}
	}
	nodes := p.key("nodes")
	for _, node := range f.Nodes {
		nodes.require(int(node) <= validators+s.Cluster.Replicas, "lists %d, but there are %d validators", node, validators+s.Cluster.Replicas)
		if node == Follower {
			followers++
		}
	}
	nodes.require(followers < validators, "lists %d followers, but there are %d validators", followers, validators)
	if f.Do == MoveLeader {
		nodes.require(len(f.Nodes) <= 1 && !slices.Contains(f.Nodes, All), "must name the one validator to lead")
	}
}

// CheckOverrides checks a scale, and a number of proxies that was set after Load.
func (s *Scenario) CheckOverrides(scale float64) error {
	if !(scale > 0) {
		return fmt.Errorf("the scale must be above zero, not %v", scale)
	}
	if float64(s.SenderCount())*scale > maxGateways || s.Scaled(scale).mostWrites() > maxWrites {
		return fmt.Errorf("a scale of %v passes the limit of %d gateways, or of %.0f writes from one sender", scale, maxGateways, maxWrites)
	}
	if s.Proxies < 0 || s.Proxies > maxProxies {
		return fmt.Errorf("proxies must be from 0 to %d, not %d", maxProxies, s.Proxies)
	}
	return nil
}

// mostWrites is how many the busiest sender offers.
func (s *Scenario) mostWrites() (most float64) {
	for i := range s.Gateways {
		var total float64
		for p, phase := range s.Phases {
			total += s.Rate(p, i) * phase.For.Seconds()
		}
		most = max(most, total*s.Gateways[i].Skew()(0)/float64(*s.Gateways[i].Outboxes))
	}
	return most
}
