package upkeep

import (
	"cmp"
	"math"
	"time"

	"github.com/weirlog/weir/internal/storage/ids"
)

const (
	// In a rush the index gets small steps, and a part of the log's bytes that would
	// pay off what it owes over payoffBytes of log. That keeps its load even: trims
	// come in lumps, on every validator at once.
	indexStep   = 192 << 10
	payoffBytes = 256 << 20
	largestStep = 4 << 20
	slowestStep = time.Second
	// On top of that, each record earns this many bytes. Its 5 in a flush are then written in
	// a quarter of the time to the next, which keeps restarts short. Sealing ahead adds 24.
	flushingPace, sealingPace = 20, 32
	// Up to two runs are not yet sealed when a rush begins, so each is a small part of the log.
	runsInARetention = 16
	// Records are read for sealing this much faster than they arrive.
	readLead = 2

	// A rush leaves records unsealed for this many bytes of log at most, since older ones may
	// have left the page cache, and reading them back costs the disk as much as writing them did.
	// A retention that outlasts any rush is spared that.
	warmBytes                         = 640 << 20
	warmPace                          = 2 * sealingPace // since a run is read before it is written
	longRetentionBytes, longRetention = 128 << 30, 6 * time.Hour

	// In spare time a step is about as large as one of the log's own syncs, so that a write
	// that lands behind it hardly notices, and no larger than this. It grows if merging falls behind.
	calmStep           = 32 << 10
	runsForALargerStep = 256
)

// indexing is the job that writes the ID index.
type indexing struct {
	perLogByte          float64 // bytes earned for each byte of log
	earned              float64 // bytes, since the last step
	applied             int     // bytes of log, since the last step
	readSize, writeSize stepSize
	steppedAt           time.Time
	runs                int

	perRecord float64
	// overtaken is set once the trim point has passed the sealed IDs in this rush.
	overtaken bool
	// rushBytes and rushRecords have been applied in this rush.
	rushBytes, rushRecords float64

	roomAt time.Time
}

// IndexFullFor is how long the ID index has had no room for more keys.
func (u *Upkeep) IndexFullFor(now time.Time) time.Duration {
	if !u.index.Full() {
		return 0
	}
	return now.Sub(u.indexing.roomAt)
}

// planSealing has the index seal ahead of a retention, so that a rush finds that
// done. If the trim point reaches unsealed records all the same, the retention is
// shorter than the rush, and it is cheapest to seal the rest as they come.
func (u *Upkeep) planSealing(now time.Time, s *Situation) {
	x, cluster := &u.indexing, u.options.State.Cluster()
	x.overtaken = !u.calm(now) && (x.overtaken || s.TrimPoint.Position > u.index.Sealed())
	ahead := (cluster.GetRetainBytes() > 0 || cluster.GetRetainSeconds() > 0) && (u.calm(now) || x.overtaken) &&
		s.Running && !s.ShortOfSpace && s.Applied.Position >= u.index.Covered()
	var runWrites uint64
	switch x.perRecord = sealingPace; {
	case !ahead:
		x.perRecord = flushingPace
	case x.overtaken:
		runWrites = math.MaxUint64 // the largest runs take the fewest bytes
	default:
		runWrites = 1 + (s.Applied.Position-min(s.TrimPoint.Position, s.Applied.Position))/runsInARetention
	}
	u.index.SealAhead(runWrites)
	u.sealWhileWarm(now, s)
}

// sealWhileWarm keeps a rush that may outlast the retention from leaving a gap that is dear to seal.
func (u *Upkeep) sealWhileWarm(now time.Time, s *Situation) {
	x, cluster := &u.indexing, u.options.State.Cluster()
	if u.calm(now) {
		x.rushBytes, x.rushRecords = 0, 0
	}
	bytes, age := cluster.GetRetainBytes(), time.Duration(cluster.GetRetainSeconds())*time.Second
	short := bytes > 0 && bytes < longRetentionBytes || age > 0 && age < longRetention
	if warm := float64(cmp.Or(u.options.WarmBytes, warmBytes)); short && x.rushBytes > warm && s.Running && !s.ShortOfSpace {
		x.perRecord = max(x.perRecord, warmPace)
		u.index.Seal(s.Applied.Position - min(uint64(warm*x.rushRecords/x.rushBytes), s.Applied.Position))
	}
}

func (u *Upkeep) indexDue(now time.Time, s *Situation) bool {
	if !u.mayWork(now, s) {
		return false
	}
	x, urgency, calm := &u.indexing, u.index.Urgency(), u.calm(now)
	switch {
	case urgency == ids.Idle || urgency == ids.Spare && !calm:
		return false
	case urgency == ids.Pressing || calm:
		return true
	}
	return urgency == ids.Due && (x.earned >= indexStep || x.applied >= largestStep/2 || now.Sub(x.steppedAt) >= slowestStep)
}

// dropIdleSavings leaves merges to go at the pace of spare time.
func (u *Upkeep) dropIdleSavings(now time.Time) {
	if u.index.Urgency() <= ids.Spare {
		u.indexing.applied = 0
		u.indexing.forgoSavings(u.calm(now))
	}
}

// forgoSavings keeps bytes that were earned with nothing to write from being
// spent in one step, which would stall the disk.
func (x *indexing) forgoSavings(calm bool) {
	if x.earned = min(x.earned, indexStep); calm {
		x.earned = min(x.earned, leastStep)
	}
}

func (u *Upkeep) stepIndex(now time.Time, s *Situation) {
	x, index := &u.indexing, u.index
	calm := u.calm(now)
	// On a fast disk a step of the usual size would be all sync and no bytes.
	budget := ids.Budget{Write: min(max(indexStep, int(x.earned)), largestStep), Spare: calm}
	budget.ReadNew = max(indexStep, readLead*x.applied)
	budget.Read = budget.ReadNew
	// Steps are gentle while writes could notice them and nothing is falling behind.
	gentle := calm && now.Sub(u.appliedAt) < quietAfter && index.Urgency() != ids.Pressing
	switch {
	case gentle:
		least := min(min(x.writeSize.bytes(), calmStep)*(1+x.runs/runsForALargerStep), indexStep)
		budget.Write, budget.Read = min(max(least, int(x.earned)), largestStep), x.readSize.bytes()
	case x.applied == 0:
		budget.Read = max(budget.Read, x.readSize.bytes())
	}
	x.applied, u.scrub.wentLast = 0, false
	syncDelay := s.SyncDelay
	var spent ids.Spent
	u.run("writing the ID index", func() (err error) {
		spent, err = index.Step(budget)
		return err
	}, func(ok bool) {
		ended := u.options.Now()
		took := ended.Sub(now)
		if spent.Written > 0 {
			syncDelay *= 2 // it waited for a sync of its own too
		}
		if spent.Read >= budget.Read {
			x.readSize.fit(budget.Read, took, syncDelay)
		} else if gentle && spent.Written == budget.Write {
			x.writeSize.fit(budget.Write, took, syncDelay)
		}
		switch {
		case !ok:
			u.restUntil = ended.Add(troublePause)
		case gentle && spent != ids.Spent{}:
			u.rest(ended, took)
		}
		if spent.Written == 0 {
			x.forgoSavings(calm)
		} else {
			x.earned, x.steppedAt = max(x.earned-float64(spent.Written), 0), ended
		}
	})
}
