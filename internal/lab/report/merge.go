package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/weirlog/weir/internal/lab/check"
)

// ReadPart reads the measurements in a part's report.
func ReadPart(path string) (*Run, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var part struct{ Raw []byte }
	if err := json.Unmarshal(text, &part); err != nil {
		return nil, fmt.Errorf("%s: not a report of this release: %w", path, err)
	}
	if part.Raw == nil {
		return nil, fmt.Errorf("%s: not the report of one part among several", path)
	}
	run, err := unpack(part.Raw)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: its measurements are damaged: %w", path, err)
	case run.Version != FormatVersion:
		return nil, fmt.Errorf("%s: its format is version %d, and this program reads %d", path, run.Version, FormatVersion)
	case len(run.Phases) == 0 || run.step() <= 0 || slices.ContainsFunc(slices.Concat(run.ByPhase.List, run.BySecond.List), func(c *Cell) bool {
		return c == nil || min(c.Second, c.Phase, c.Group, c.Region) < 0 || c.Group >= len(run.Groups) || c.Region >= max(len(run.Regions), 1)
	}):
		return nil, fmt.Errorf("%s: its counts do not fit its phases and groups", path)
	}
	return run, nil
}

// Merge joins all the parts of one run, and checks that they read the same log, with the bytes that they sent.
// It takes the parts over.
func Merge(parts []*Run) (*Run, error) {
	if len(parts) == 0 {
		return nil, errors.New("no parts to merge")
	}
	for _, part := range parts {
		for i, violation := range part.Violations {
			part.Violations[i] = fmt.Sprintf("%s (part %v)", violation, part.Parts)
		}
	}
	whole := parts[0]
	for _, part := range parts[1:] {
		if err := whole.matches(part); err != nil {
			return nil, fmt.Errorf("part %v does not belong with part %v: %w", part.Parts, whole.Parts, err)
		}
		whole.align(part)
		part.align(whole)
		whole.compareLogs(part)
		whole.add(part)
	}
	slices.Sort(whole.Parts)
	if len(whole.Parts) != whole.PartCount {
		return nil, fmt.Errorf("the run has %d parts, and only %v are here", whole.PartCount, whole.Parts)
	}
	whole.compareSums()
	return whole, nil
}

// compareSums checks the bytes of the parts that read only IDs.
func (r *Run) compareSums() {
	var violations check.Violations
	r.joinChunks(r.ChunkPositions)
	if unchecked := check.CompareSums(r.Chunks, r.Sums, r.ChunkPositions, &violations); unchecked > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("%d writes lay beside strangers' or unread records, so only parts with readers checked their bytes", unchecked))
	}
	r.Violations = append(r.Violations, violations.List()...)
}

func (r *Run) matches(other *Run) error {
	samePhase := func(a, b Span) bool { return a.Name == b.Name && a.End == b.End }
	switch {
	case r.Name != other.Name || r.Seed != other.Seed || r.Scale != other.Scale || r.PartCount != other.PartCount ||
		!slices.Equal(r.Groups, other.Groups) || !slices.Equal(r.Regions, other.Regions) || !slices.EqualFunc(r.Phases, other.Phases, samePhase):
		return errors.New("it ran another scenario, seed, scale or number of parts")
	case r.LogID != other.LogID:
		return errors.New("it wrote to another log")
	case !r.StartedAt.Equal(other.StartedAt):
		return errors.New("it started at another time")
	case slices.ContainsFunc(other.Parts, func(part int) bool { return slices.Contains(r.Parts, part) }):
		return errors.New("it is given twice")
	}
	return nil
}

// align gives up the detail that another part lacks.
func (r *Run) align(other *Run) {
	r.joinChunks(other.ChunkPositions)
	for r.Blurred = r.Blurred || other.Blurred; r.Widened < other.Widened; {
		r.widen()
	}
}

func (r *Run) compareLogs(other *Run) {
	if len(r.Chunks) == 0 || len(other.Chunks) == 0 {
		r.Chunks = append(r.Chunks, other.Chunks...)
		return
	}
	mine := make(map[uint64]check.Chunk, len(r.Chunks))
	for _, chunk := range r.Chunks {
		mine[chunk.First] = chunk
	}
	var violations check.Violations
	var compared uint64
	for _, chunk := range other.Chunks {
		if mine[chunk.First].Last == chunk.Last {
			compared += chunk.Last - chunk.First + 1
		}
		if chunk.Contradicts(mine[chunk.First]) {
			violations.Add(check.ReadersDisagree, "part %v read other records than the parts before it at %d to %d", other.Parts, chunk.First, chunk.Last)
		}
	}
	r.Violations = append(r.Violations, violations.List()...)
	r.Notes = append(r.Notes, fmt.Sprintf("compared %d records between part %v and those before it", compared, other.Parts))
}

// add sums what gateways counted. Every part watched the same cluster, so of
// its figures the worst stands.
func (r *Run) add(other *Run) {
	r.Parts = append(r.Parts, other.Parts...)
	r.Sums = append(r.Sums, other.Sums...)
	r.Waits = append(r.Waits, other.Waits...)
	r.ByPhase.merge(&other.ByPhase)
	r.BySecond.merge(&other.BySecond)
	r.Violations = append(r.Violations, other.Violations...)
	r.Notes = append(r.Notes, other.Notes...)
	r.Activity.Merge(&other.Activity)
	r.TailDelay.Merge(&other.TailDelay)
	r.OwnTailDelay.Merge(&other.OwnTailDelay)
	r.LookupWait.Merge(&other.LookupWait)
	for i := range min(len(r.Costs), len(other.Costs)) {
		r.Costs[i] = Cost{r.Costs[i].CPU + other.Costs[i].CPU, max(r.Costs[i].PeakRSSMiB, other.Costs[i].PeakRSSMiB)}
	}
	for i := range r.Phases {
		r.Phases[i].Settle = slowest(r.Phases[i].Settle, other.Phases[i].Settle)
	}
	for i := range min(len(r.Outboxes), len(other.Outboxes)) {
		r.Outboxes[i] += other.Outboxes[i]
	}
	for i := range min(len(r.Samples), len(other.Samples)) {
		delay := max(r.Samples[i].TailDelayMS, other.Samples[i].TailDelayMS)
		if other.Samples[i].Backlog > r.Samples[i].Backlog {
			r.Samples[i] = other.Samples[i]
		}
		r.Samples[i].TailDelayMS = delay
	}

	c, o := &r.Cluster, &other.Cluster
	c.BacklogCounted = max(c.BacklogCounted, o.BacklogCounted)
	c.UnresolvedMax = max(c.UnresolvedMax, o.UnresolvedMax)
	c.Drain = slowest(c.Drain, o.Drain)
	c.LeaderChanges = max(c.LeaderChanges, o.LeaderChanges)
	c.CurrentVoters = min(c.CurrentVoters, o.CurrentVoters)
	c.LastPosition = max(c.LastPosition, o.LastPosition)
	c.IndexBytesWritten = max(c.IndexBytesWritten, o.IndexBytesWritten)
	c.IndexBytesOwed = max(c.IndexBytesOwed, o.IndexBytesOwed)
	c.ArchiveLag = max(c.ArchiveLag, o.ArchiveLag)

	r.Counts.ReadBacks += other.Counts.ReadBacks
	r.Counts.ReadBacksUnavailable += other.Counts.ReadBacksUnavailable
	r.Counts.ReadBacksSkipped += other.Counts.ReadBacksSkipped
	r.Counts.Lookups += other.Counts.Lookups
	r.Counts.LookupsUnavailable += other.Counts.LookupsUnavailable
	r.Counts.LookupsSkipped += other.Counts.LookupsSkipped
	r.Counts.UncheckedRecords += other.Counts.UncheckedRecords
	r.Counts.RereadRecords += other.Counts.RereadRecords
	r.Counts.ReplayPerSecond += other.Counts.ReplayPerSecond
	r.Counts.SearchPerSecond = cmp.Or(r.Counts.SearchPerSecond, other.Counts.SearchPerSecond)
	r.Counts.GeneratorCPU += other.Counts.GeneratorCPU
	r.Counts.ProxyCPU += other.Counts.ProxyCPU
}
