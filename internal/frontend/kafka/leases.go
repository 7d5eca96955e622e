package kafka

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
)

const (
	renewEvery = time.Second
	// releaseWait is how long a coordinator that leaves tries to spare the next one the rest of its leases.
	releaseWait = time.Second
)

var errBackPastTrim = api.Errorf(api.Trimmed, "a commit cannot take a cursor back to records that are gone")

// leases is a group's hold on its shards. One goroutine makes every save, so none overtakes another.
type leases struct {
	*Server
	group *group
	// These are by shard. One is stopped while its cursor is known to be at its next record.
	saves   []api.Save
	stopped []bool
	// untouched is as in api.ShardStatus.
	untouched []bool
}

// commit is the positions that a client has read through, by shard.
type commit struct {
	epoch     uint64
	positions map[uint32]uint64
	// atOldest has the shards for which it gave oldestOffset instead.
	atOldest []uint32
	notes    map[uint32]string
	done     chan<- error // with room
}

func (s *Server) takeLeases(g *group, token string) (*leases, error) {
	self := s.svc.Info().Validator
	switch coordinator, consumer, err := s.coordinatorOf(g.name); {
	case err != nil:
		return nil, err
	case coordinator.name != self:
		return nil, errOtherCoordinator
	case consumer.Shards != 0 && consumer.Shards != g.shards:
		return nil, errOtherTopic(consumer.Shards)
	}
	wanted := make([]api.Claim, g.shards)
	for i := range g.shards {
		wanted[i] = api.Claim{Consumer: g.name, Shard: i, Worker: state.KafkaWorker(self), CreateShards: g.shards, CreateFrom: g.createFrom, Token: token}
	}
	given, err := s.svc.Claim(g.alive, wanted...)
	if err != nil {
		return nil, err
	}
	consumer, err := s.consumer(g.name)
	if err != nil {
		return nil, err
	} else if consumer.Shards != g.shards { // an operator has just changed it
		return nil, errOtherTopic(consumer.Shards)
	}
	l := &leases{Server: s, group: g, stopped: make([]bool, g.shards)}
	for i, lease := range given {
		save := lease.Save(lease.Cursor)
		save.Passed, save.Note = consumer.Each[i].Passed, consumer.Each[i].Note // only this lease can change those, and it saves nothing once fenced
		l.saves, l.untouched = append(l.saves, save), append(l.untouched, consumer.Each[i].Untouched)
	}
	return l, nil
}

// keep saves commits and renews the leases, until the group ends or they are lost.
func (l *leases) keep() {
	defer l.release()
	ticker := time.NewTicker(renewEvery)
	defer ticker.Stop()
	var passing <-chan pass
	for renewed := time.Now(); time.Since(renewed) < api.LeaseTime; {
		var err error
		select {
		case <-l.group.alive.Done():
			return
		case first := <-l.group.commits:
			err = l.saveCommits(first)
		case p := <-passing:
			passing = nil
			l.endPass(p)
		case <-ticker.C:
			if passing == nil {
				passing = l.startPass()
			}
			if _, err = l.svc.Save(l.group.alive, l.saves...); err == nil {
				renewed = time.Now()
			}
		}
		if reason := api.ReasonOf(err); reason == api.Fenced || reason == api.WrongEpoch {
			return
		}
	}
}

func (l *leases) release() {
	l.group.end()
	for i := range l.saves {
		l.saves[i].Release, l.saves[i].CutShort = true, !l.group.unused.Load()
	}
	ctx, cancel := context.WithTimeout(l.running, releaseWait)
	defer cancel()
	_, _ = l.svc.Save(ctx, l.saves...) // or else they run out
}

// saveCommits takes all that are waiting.
func (l *leases) saveCommits(first commit) error {
	commits := []commit{first}
	for waiting := true; waiting && len(commits) < maxMembers; {
		select {
		case next := <-l.group.commits:
			commits = append(commits, next)
		default:
			waiting = false
		}
	}
	changed, refusals := map[uint32]api.Save{}, make([]error, len(commits))
	for i, c := range commits {
		refusals[i] = l.take(c, changed)
	}
	_, err := l.svc.Save(l.group.alive, slices.Collect(maps.Values(changed))...)
	for i, c := range commits {
		c.done <- cmp.Or(refusals[i], err)
	}
	return err
}

// take moves the cursors of a commit, and adds their saves to changed.
func (l *leases) take(c commit, changed map[uint32]api.Save) error {
	beforeOldest, unknown := l.beforeOldest() // which only a commit that goes back needs
	for _, shard := range c.atOldest {
		if unknown != nil {
			return unknown
		}
		c.positions[shard] = min(beforeOldest, l.saves[shard].Cursor.Position) // only an operator gives records up
	}
	for shard, position := range c.positions {
		switch save := l.saves[shard]; {
		case c.epoch != save.Epoch:
			return errEpochUnsure
		case position >= save.Cursor.Position-save.Passed, l.untouched[shard]:
		case unknown != nil:
			return unknown
		case position < beforeOldest:
			return errBackPastTrim
		}
	}
	for shard, position := range c.positions {
		// A cursor that has only passed other shards' records since then stays where it is.
		save := &l.saves[shard]
		if position > save.Cursor.Position || position < save.Cursor.Position-save.Passed {
			save.Cursor, save.Passed, l.stopped[shard], l.untouched[shard] = save.Cursor.At(position), 0, false, false
		}
		save.Note = c.notes[shard]
		changed[shard] = *save
	}
	return nil
}
