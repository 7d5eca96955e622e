package state

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func listed(t *testing.T, s *State, names ...string) {
	for _, name := range names {
		mustRun(t, s, api.Command{AddValidator: &api.AddValidator{Name: name, Address: "h:1"}})
	}
}

func TestAGrowthsEpochKeepsAllRightsAndCoversThoseListed(t *testing.T) {
	s := founded(t)
	listed(t, s, "d")
	if mustRun(t, s, api.Command{Grow: true}); s.Cluster().EpochDue {
		t.Fatal("a fourth validator needs an epoch")
	}
	listed(t, s, "e", "f", "g")
	if mustRun(t, s, api.Command{Grow: true}); !s.Cluster().EpochDue {
		t.Fatal("seven need no epoch")
	}
	mustRun(t, s, api.Command{ReportBackup: &api.BackupReport{ID: api.ID{1}, Folder: "nightly"}})
	s.beginEpoch(BeginLosslessEpoch(2, record.Mark{Position: 5}).BeginEpoch, nil)
	if Follows(s.Cluster(), &api.BackupReport{Folder: "scratch"}) {
		t.Error("retention would follow any backup")
	}
	c, info := s.Cluster(), s.Info()
	if kept, _ := info.KeptSince(1); kept != 5 || !info.LosslessSince(1) || len(c.Tokens) != 1 || c.KeysSuspended || c.EpochDue || !neverLost(c) {
		t.Errorf("the epoch leaves %v", c)
	}
	if listed(t, s, "h"); NeedsEpochToGrow(s.Cluster()) {
		t.Error("one of seven cannot be replaced")
	}
	if listed(t, s, "i"); !NeedsEpochToGrow(s.Cluster()) {
		t.Error("nine need no epoch")
	}
	if s.beginEpoch(BeginEpoch(3, 5, record.Mark{}).BeginEpoch, &wire.Rights{}); s.Info().LosslessSince(1) || neverLost(s.Cluster()) {
		t.Error("a vouch passes for a growth")
	}
}

func TestNoVoteIsWithheldBelowLevel6(t *testing.T) {
	s := founded(t)
	s.Cluster().RaisedLevel = uint32(record.Level5)
	if listed(t, s, "d", "e"); NeedsEpochToGrow(s.Cluster()) || s.Cluster().FewestToFork != 0 {
		t.Errorf("the state is %v", s.Cluster())
	}
}
