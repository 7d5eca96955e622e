package cli

import (
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestAVoterMayNotStopWhileItAloneLinksTheOthers(t *testing.T) {
	o := &Overview{Status: api.Status{Voters: 3, Leader: "v1", Ready: true, Validators: []api.PeerStatus{
		{Name: "v1", Voter: true, Current: true},
		{Name: "v2", Voter: true, Current: true},
		{Name: "v3", Voter: true, Current: true, NoLinkTo: []string{"v2"}},
	}}}
	for _, names := range [][]string{nil, {"v1"}} {
		if err := o.CheckSpare(names); err == nil || !strings.Contains(err.Error(), "v2 has no link to v3") {
			t.Errorf("stopping %v: %v", names, err)
		}
	}
	if err := o.CheckSpare([]string{"v2"}); err != nil {
		t.Error(err)
	}
}
