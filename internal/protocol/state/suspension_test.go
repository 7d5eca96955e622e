package state

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestRelease040RefusesACheckpointWhoseKeysAreSuspended(t *testing.T) {
	s := founded(t)
	s.Cluster().RaisedLevel, s.Cluster().KeysSuspended = uint32(record.Level3), true
	if format := s.Snapshot().Checkpoint.Format; format <= uint32(record.Level3) {
		t.Errorf("while the keys are suspended, the format is %d", format)
	}
	mustRun(t, s, api.Command{ConfirmKeys: true})
	if format := s.Snapshot().Checkpoint.Format; format != uint32(record.Level3) {
		t.Errorf("once they are confirmed, the format is %d", format)
	}
}
