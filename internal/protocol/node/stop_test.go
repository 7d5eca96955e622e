package node

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// A forced recovery has clients undo all that the folder does not know to be committed.
func TestAStopSavesWhatWasAppliedThoughMoreIsOnItsWay(t *testing.T) {
	r := newRig(t)
	r.addGateway()
	r.write(api.ID{1}, nil)
	applied := r.applied.Index
	r.raft.Propose(nil)
	r.must(r.SaveCommit())
	r.must(r.Close())
	if _, found, err := logstore.OpenReadOnly(r.Disk, logstore.Options{}); err != nil || found.State.Commit < applied {
		t.Errorf("entry %d was applied, and the folder knows of %d: %v", applied, found.State.Commit, err)
	}
}

func TestAStopSavesWhatWasAcknowledgedThoughItIsNotApplied(t *testing.T) {
	r := newRig(t)
	r.addGateway()
	r.applierStuck = true
	r.write(api.ID{1}, nil)
	acknowledged := r.log.Last().Index
	r.must(r.SaveCommit())
	r.must(r.Close())
	if _, found, err := logstore.OpenReadOnly(r.Disk, logstore.Options{}); err != nil || found.State.Commit < acknowledged || r.applied.Index >= acknowledged {
		t.Errorf("entry %d was acknowledged and %d applied, and the folder knows of %d: %v", acknowledged, r.applied.Index, found.State.Commit, err)
	}
}
