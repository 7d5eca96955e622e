package state

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestAResumeSkipsRecordsOnlyWhenToldTo(t *testing.T) {
	const beforeArchive, trim = 20, 100
	for name, c := range map[string]struct {
		position uint64
		resume   api.ResumeConsumer
		want     uint64
		rejected bool
	}{
		"in the log":                   {position: 150, want: 150},
		"in the log, skipping":         {position: 150, resume: api.ResumeConsumer{SkipTrimmed: true}, want: 150},
		"in the archive":               {position: 50, want: 50},
		"in the archive, skipping":     {position: 50, resume: api.ResumeConsumer{SkipTrimmed: true}, want: trim},
		"before the archive":           {position: 10, want: 10, rejected: true},
		"before the archive, skipping": {position: 10, resume: api.ResumeConsumer{SkipTrimmed: true}, want: trim},
		"moved into the archive":       {position: 10, resume: api.ResumeConsumer{From: 31}, want: 30},
	} {
		s := founded(t)
		draft := s.draft()
		draft.Trim, draft.Archive = &wire.Mark{Position: trim}, &wire.Archive{Progress: &wire.ArchiveProgress{After: beforeArchive}}
		s.cluster.Store(draft)
		s.setConsumers(Consumers{newConsumer("books", 1, c.position)}.stopped(c.position))

		c.resume.Name = "books"
		err := run(t, s, api.Command{ResumeConsumer: &c.resume})
		if shard := s.Consumers().Shard("books", 0); shard.Position != c.want || shard.Stopped != c.rejected || (err != nil) != c.rejected {
			t.Errorf("%s: the shard is now %v, and the answer was %v; want position %d", name, shard, err, c.want)
		}
	}
}
