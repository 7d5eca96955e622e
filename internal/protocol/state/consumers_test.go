package state

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestAResumeSkipsRecordsOnlyWhenToldTo(t *testing.T) {
	const beforeArchive, trim, kept, present = 20, 100, 200, leastDrawnEpoch
	holds := func(position uint64) api.ResumeConsumer {
		return api.ResumeConsumer{Position: position, Epoch: api.FirstEpoch}
	}
	foreign := api.Cursor{Log: api.LogID{0xee}, Epoch: api.FirstEpoch, Position: 120}
	for name, c := range map[string]struct {
		position uint64
		resume   api.ResumeConsumer
		want     uint64
		rejected bool
	}{
		"in the log":                     {position: 150, resume: holds(150), want: 150},
		"in the log, by no word":         {position: 150, want: 150, rejected: true},
		"in the log, skipping":           {position: 150, resume: api.ResumeConsumer{SkipTrimmed: true}, want: 150, rejected: true},
		"in the archive":                 {position: 50, resume: holds(50), want: 50},
		"in the archive, skipping":       {position: 50, resume: api.ResumeConsumer{SkipTrimmed: true}, want: trim},
		"before the archive":             {position: 10, resume: holds(10), want: 10, rejected: true},
		"before the archive, skipping":   {position: 10, resume: api.ResumeConsumer{SkipTrimmed: true}, want: trim},
		"moved into the archive":         {position: 10, resume: api.ResumeConsumer{From: 31}, want: 30},
		"moved back":                     {position: 150, resume: api.ResumeConsumer{From: 121}, want: 120},
		"moved forward":                  {position: 150, resume: api.ResumeConsumer{From: 152}, want: 150, rejected: true},
		"holding less":                   {position: 150, resume: holds(120), want: 120},
		"holding more":                   {position: 150, resume: holds(kept), want: 150},
		"holding less than the archive":  {position: 150, resume: holds(10), want: 150, rejected: true},
		"holding undone work":            {position: 150, resume: holds(kept + 1), want: 150, rejected: true},
		"holding another restore's work": {position: 150, resume: api.ResumeConsumer{Position: 120, Epoch: present + 1}, want: 150, rejected: true},
		"by the listed cursor":           {position: 150, resume: api.ResumeConsumer{Position: 150, Epoch: present}, want: 150, rejected: true},
		"by another log's cursor":        {position: 150, resume: api.ResumeConsumer{Cursor: foreign}, want: 150, rejected: true},
	} {
		s := founded(t)
		draft := s.draft()
		draft.Trim, draft.Archive = &wire.Mark{Position: trim}, &wire.Archive{Progress: &wire.ArchiveProgress{After: beforeArchive}}
		descend(draft, &wire.Recovery{Epoch: present, KeptThrough: kept})
		s.cluster.Store(draft)
		s.setConsumers(Consumers{newConsumer("books", 1, c.position)}.stopped(c.position))

		c.resume.Name = "books"
		err := run(t, s, api.Command{ResumeConsumer: &c.resume})
		if shard := s.Consumers().Shard("books", 0); shard.Position != c.want || shard.Stopped != c.rejected || (err != nil) != c.rejected {
			t.Errorf("%s: the shard is now %v, and the answer was %v; want position %d", name, shard, err, c.want)
		}
	}
}

func TestOneWorkersRecordResumesOnlyItsOwnShard(t *testing.T) {
	s := founded(t)
	s.setConsumers(Consumers{newConsumer("books", 2, 50)})
	s.beginEpoch(&wire.Recovery{Epoch: leastDrawnEpoch, KeptThrough: 50}, nil)
	resume := api.ResumeConsumer{Name: "books", Position: 40, Epoch: api.FirstEpoch}
	if err := run(t, s, api.Command{ResumeConsumer: &resume}); api.ReasonOf(err) != api.Rejected {
		t.Errorf("with no shard named, the answer was %v", err)
	}
	resume.Shard = new(uint32(1))
	err := run(t, s, api.Command{ResumeConsumer: &resume})
	if shards := s.Consumers().Named("books").Shards; err != nil || !shards[0].Stopped || shards[1].Stopped || shards[1].Position != 40 {
		t.Errorf("the shards are now %v, and the answer was %v", shards, err)
	}
}
