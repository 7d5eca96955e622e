package bench

import (
	"context"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/report"
)

const (
	samplePeriod = 50 * time.Millisecond
	// freshFor is how long a status stands when no newer one comes.
	freshFor = 500 * time.Millisecond
)

type sighting struct {
	api.Status
	asked time.Time
}

// logEnd is about the position of the last record in the validator's log.
func (s *sighting) logEnd() int64 { return int64(s.LastPosition) + s.Storage.UncommittedWrites }

// monitor keeps asking every validator for its status. It is safe for concurrent use.
type monitor struct {
	validators *fleet
	fronts     *fleet
	start      time.Time

	mu           sync.Mutex
	latest       map[string]sighting // by name
	term         uint64              // the highest that had a leader
	lastAccepted time.Time
	samples      []report.Sample
	cluster      report.Cluster
	probes       report.Activity
	loadEnded    time.Time // zero until it has
}

func newMonitor(s *site, start time.Time) *monitor {
	return &monitor{validators: &s.validators, fronts: &s.fronts, start: start, latest: map[string]sighting{}}
}

func (m *monitor) run(ctx context.Context) {
	var pollers sync.WaitGroup
	for _, front := range m.fronts.all() {
		pollers.Go(func() {
			m.poll(ctx, func(time.Time) { _ = front.get(ctx, api.PathHealth, new(struct{})) }) // only its timing matters
		})
	}
	m.validators.watchEach(ctx, func(v *validator, _ int) { m.poll(ctx, func(now time.Time) { m.ask(ctx, v, now) }) })
	pollers.Wait()
}

// poll asks on the same ticks as the other pollers, so that their answers add
// up to one moment, and notes when an answer is slow.
func (m *monitor) poll(ctx context.Context, ask func(now time.Time)) {
	for {
		now := time.Now()
		due := now.Add(now.Truncate(samplePeriod).Add(samplePeriod).Sub(now))
		if !pause.For(ctx, due.Sub(now)) {
			return
		}
		ask(time.Now())
		m.mu.Lock()
		m.probes.Probed(due.Sub(m.start), time.Since(m.start))
		m.mu.Unlock()
	}
}

func (m *monitor) ask(ctx context.Context, v *validator, now time.Time) {
	s := sighting{asked: now}
	if v.get(ctx, api.PathStatus, &s.Status) == nil {
		m.observe(s)
	}
}

func (m *monitor) observe(s sighting) {
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.latest[s.Validator]
	if s.Ingress.Accepted > before.Ingress.Accepted {
		m.lastAccepted = s.asked
	}
	m.latest[s.Validator] = s
	c := &m.cluster
	if s.Leader != "" && s.Term > m.term {
		if m.term > 0 {
			c.LeaderChanges++
		}
		m.term = s.Term
	}
	c.BacklogBound = max(c.BacklogBound, s.Bound.MaxBacklog)
	c.IndexBytesWritten = max(c.IndexBytesWritten, s.Storage.IndexBytesWritten)
	if s.Archive != nil {
		c.ArchiveLag = max(c.ArchiveLag, s.Archive.LagSeconds)
	}

	var backlog, unresolved int64
	sinceLoad := 0
	for _, other := range m.latest {
		if time.Since(other.asked) <= freshFor {
			backlog, unresolved = backlog+other.Ingress.Backlog, unresolved+other.Ingress.Unresolved
			if other.Ready && other.asked.After(m.loadEnded) {
				sinceLoad++
			}
		}
	}
	c.BacklogCounted, c.UnresolvedMax = max(c.BacklogCounted, backlog), max(c.UnresolvedMax, unresolved)
	// With no majority at work, a backlog of zero says only that nobody counts.
	if !m.loadEnded.IsZero() && c.Drain == nil && backlog == 0 && 2*sinceLoad > min(voters(&s.Status), len(m.validators.all())) {
		c.Drain = new(report.Seconds(time.Since(m.loadEnded)))
	}
	if s.asked.After(m.start) {
		m.sample(&before, &s, backlog)
	}
}

func voters(status *api.Status) (count int) {
	for _, peer := range status.Validators {
		if !peer.Replica {
			count++
		}
	}
	return count
}

func currentVoters(status *api.Status) (count int) {
	for _, peer := range status.Validators {
		if peer.Voter && peer.Current {
			count++
		}
	}
	return count
}

func (m *monitor) sample(before, s *sighting, backlog int64) {
	second := int(s.asked.Sub(m.start) / time.Second)
	for len(m.samples) <= second {
		m.samples = append(m.samples, report.Sample{})
	}
	sample := &m.samples[second]
	sample.Backlog = max(sample.Backlog, backlog)
	if s.Phase != api.PhaseLeader || s.Term < m.term {
		return
	}
	sample.Leader, sample.WindowBytes = s.Validator, s.Flow.WindowBytes
	sample.FairBytesPerSecond, sample.CommitDelayMS = s.Flow.FairBytesPerSecond, s.Flow.CommitDelayMS
	if before.Term == s.Term && before.Phase == s.Phase && before.FirstPosition == s.FirstPosition && before.Storage.LogBytes <= s.Storage.LogBytes {
		sample.Growth.Add(report.Growth{Bytes: s.Storage.LogBytes - before.Storage.LogBytes, Records: s.logEnd() - before.logEnd()})
	}
	sample.VotersBehind = max(sample.VotersBehind, voters(&s.Status)-currentVoters(&s.Status))
	for _, peer := range s.Validators {
		if peer.Reachable {
			sample.FollowerLag = max(sample.FollowerLag, peer.Lag)
		}
	}
}

// second returns the sample of one second of the load.
func (m *monitor) second(i int) report.Sample {
	m.mu.Lock()
	defer m.mu.Unlock()
	if i >= len(m.samples) {
		return report.Sample{}
	}
	return m.samples[i]
}

// reported returns what the ready validator that answered last says of the outboxes.
func (m *monitor) reported() (reported report.Reported) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var newest time.Time
	for _, s := range m.latest {
		if s.Ready && s.Outboxes != nil && s.asked.After(newest) {
			newest, reported = s.asked, report.Reported{Waiting: s.Outboxes.Waiting, ClearSeconds: s.Outboxes.ClearSeconds}
		}
	}
	return reported
}

// endLoad starts the clock for the backlog to drain.
func (m *monitor) endLoad(at time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.loadEnded = at
	for _, s := range m.latest {
		m.cluster.IndexBytesOwed = max(m.cluster.IndexBytesOwed, s.Storage.IndexBytesOwed)
	}
}

func (m *monitor) drained() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.cluster.Drain != nil
}

// accepting reports whether the cluster has lately taken writes.
func (m *monitor) accepting() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.lastAccepted) < answerTimeout
}

// allCurrent reports whether the leader, asked after a time, finds every voter
// current. It keeps the count for the report.
func (m *monitor) allCurrent(after time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := &m.cluster
	for _, s := range m.latest {
		if s.Phase != api.PhaseLeader || s.Term < m.term || s.asked.Before(after) {
			continue
		}
		c.Voters, c.CurrentVoters = voters(&s.Status), currentVoters(&s.Status)
		return c.CurrentVoters == c.Voters
	}
	return false
}

func (m *monitor) fill(run *report.Run) {
	m.mu.Lock()
	defer m.mu.Unlock()
	run.Cluster = m.cluster
	run.Activity.Merge(&m.probes)
}
