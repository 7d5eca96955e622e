package ingress

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
)

func TestAWriteIsAcceptedOnlyInTheEpochThatItMeans(t *testing.T) {
	for name, c := range map[string]struct {
		own, leader, named uint64
		want               api.Reason
	}{
		"none named, never restored":         {1, 1, 0, ""},
		"none named, restored":               {9, 9, 0, api.WrongEpoch},
		"the present named":                  {9, 9, 9, ""},
		"another named":                      {9, 9, 10, api.WrongEpoch},
		"the leader has just begun an epoch": {1, 9, 1, api.CatchingUp},
		"that one named":                     {1, 9, 9, api.CatchingUp},
	} {
		r := newRig(t, 10)
		snapshot := r.State.Snapshot()
		cluster := proto.CloneOf(snapshot.Checkpoint.Cluster)
		cluster.Epoch = c.own
		snapshot.Checkpoint.Cluster, r.grant.Epoch = cluster, c.leader
		r.State.Restore(snapshot)
		r.give()

		if got := r.write(func(w *api.Write) { w.Epoch = c.named }); got.Reason != c.want {
			t.Errorf("%s: got %+v", name, got)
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
