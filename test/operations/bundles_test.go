//go:build extras

package operations

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/folder"
)

func TestVerifyChecksABundleOnceAndNamesABadOne(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.refused("on or off", "gateway", "bundles", s.key.Gateway, "yes")
	s.weir("gateway", "bundles", s.key.Gateway, "on")
	g := s.gateway(s.key)
	for range 2 {
		s.must(g.Write(s.context(), &client.Entry{Payload: []byte("debit"), Legs: [][]byte{[]byte("credit"), []byte("fee")}}))
	}
	s.must(s.Stop(s.context(), 0))
	if verdict := weirJSON[folder.Verdict](s, "verify", s.DataDir(0)); verdict.Signatures != 2 {
		t.Fatalf("two bundles gave %+v", verdict)
	}
	s.spoilSignature(s.DataDir(0), 5)
	s.refused("the bundle at positions 4 to 6 has a bad signature", "verify", s.DataDir(0))
}

func TestATransfersNumberOfLegsIsComparedAfterItsTrimToo(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1, Retention: api.Retention{RememberIDSeconds: new(int64(api.Forever))}})
	s.weir("gateway", "bundles", s.key.Gateway, "on")
	g, legs := s.gateway(s.key), [][]byte{[]byte("credit"), []byte("fee")}
	transfer := func(id api.ID, further int) *client.Entry {
		return &client.Entry{ID: id, Payload: []byte("debit"), Legs: legs[:further]}
	}
	paid := []*client.Entry{transfer(datedID(0), 0), transfer(datedID(0), 0), transfer(datedID(0), 1), transfer(datedID(0), 2)}
	s.must(g.Write(s.context(), s.newEntries(1)...)) // so that the first two share a bundle
	s.must(g.WriteOrdered(s.context(), paid...))
	check := func(when string) {
		for _, first := range paid {
			for further := range 3 {
				repeat := transfer(first.ID, further)
				err := g.Write(s.context(), repeat)
				if same := further == len(first.Legs); same != (err == nil) || same == client.HasReason(err, api.Conflict) || repeat.Result.Position != first.Result.Position {
					t.Errorf("%s, a transfer with %d further legs was repeated with %d, and got %+v", when, len(first.Legs), further, repeat.Result)
				}
			}
		}
	}
	check("at first")
	s.must(g.Write(s.context(), s.newEntries(2000)...))
	s.weir("trim", "--through", "2008", "--yes")
	s.must(s.Stop(s.context(), 0))
	s.weir("verify", s.DataDir(0))
	s.must(s.Restart(0))
	check("after a trim")
}
