package ingress

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestAWriteIsAcceptedOnlyInTheEpochThatItMeans(t *testing.T) {
	for name, c := range map[string]struct {
		level              record.Level
		own, leader, named uint64
		want               api.Reason
		holdsLevel         bool
	}{
		"none named, never restored":         {record.Level4, 1, 1, 0, "", false},
		"none named, restored":               {record.Level4, 9, 9, 0, api.WrongEpoch, false},
		"none named, restored, upgrading":    {record.Level3, 9, 0, 0, "", true},
		"the first named, upgrading":         {record.Level3, 9, 0, 1, api.WrongEpoch, false},
		"the present named":                  {record.Level4, 9, 9, 9, "", false},
		"another named":                      {record.Level4, 9, 9, 10, api.WrongEpoch, false},
		"the leader has just begun an epoch": {record.Level4, 1, 9, 1, api.CatchingUp, false},
		"that one named":                     {record.Level4, 1, 9, 9, api.CatchingUp, false},
	} {
		r := newRig(t, 10)
		snapshot := r.State.Snapshot()
		cluster := proto.CloneOf(snapshot.Checkpoint.Cluster)
		cluster.Epoch, cluster.RaisedLevel = c.own, uint32(c.level)
		snapshot.Checkpoint.Cluster, r.grant.Epoch = cluster, c.leader
		r.State.Restore(snapshot)
		r.give()

		forged := r.write(func(w *api.Write) { w.Epoch = c.named; w.Signature[0]++ })
		if forged.Outcome == "" || r.State.TakeTolerated() != nil {
			t.Errorf("%s: a forgery got %+v, or holds the level back", name, forged)
		}
		got := r.write(func(w *api.Write) { w.Epoch = c.named })
		held := r.State.TakeTolerated()
		if got.Reason != c.want || c.holdsLevel != (held != nil && held.What == api.OutdatedEpoch) {
			t.Errorf("%s: got %+v, and the level is held by %v", name, got, held)
		}
	}
}

func TestKeysThatAreSuspendedDuringARequestSignNothing(t *testing.T) {
	r := newRig(t, 10)
	r.Refresh = func() bool {
		r.State.Cluster().Epoch, r.State.Cluster().KeysSuspended = 9, true
		return true
	}
	known := api.Write{Gateway: "shop", ID: api.ID{1}, Epoch: 9}
	signature := r.signer.Sign(known.AppendSigned(nil, api.LogID{}))
	known.Signature = signature[:]
	stranger := known
	stranger.Gateway = "stranger"
	results := make([]api.Result, 3)
	r.Submit([]api.Write{known, stranger, known}, results, func() {})
	for i := range results {
		want(t, &results[i], api.Refused, api.CatchingUp)
	}
}
