package ingress

import (
	"testing"

	"github.com/weirlog/weir/api"
)

func TestARepeatOfAWriteInDoubtIsNotCalledRefused(t *testing.T) {
	r := newRig(t, 10)
	sameID := func(w *api.Write) { w.ID = api.ID{200} }
	r.writeSigned(sameID)
	r.advance(0)
	r.grant.Number++ // a grant is lost
	r.give()
	want(t, r.writeSigned(sameID), api.Unknown, api.LeaderLost)
	want(t, r.write(nil), api.Refused, api.NoLeader)
}
