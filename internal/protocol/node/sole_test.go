package node

import (
	"testing"

	"github.com/weirlog/weir/internal/storage/logstore"
)

// It has no peer to ask, so its own disk must prove each sync before the answer.
func TestASoleVoterKnowsThatItsLastWriteIsDamaged(t *testing.T) {
	r := newRig(t)
	before := r.log.Last().Index
	r.raft.Propose(nil)
	r.await("the entry commits", func() bool { return r.raft.Commit() > before })
	last, err := r.log.Locate(before + 1)
	r.must(err)
	r.Restart()
	r.ForgetUnsyncedNames()
	file, err := r.Disk.Open(last.File)
	r.must(err)
	r.must(file.Truncate(last.Offset))

	if _, found, err := logstore.OpenReadOnly(r.Disk, logstore.Options{}); err != nil || found.Suspect == "" {
		t.Fatalf("the log opens with %+v, %v", found, err)
	}
}
