package cli

import (
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestTheFirstLineOfTheStatusNamesEveryProblem(t *testing.T) {
	for want, status := range map[string]api.Status{
		"NOT TAKING WRITES: the gateways' keys are suspended":      {KeysSuspended: true},
		"taking writes, under capacity; THE ARCHIVE HAS A PROBLEM": {Archive: &api.ArchiveStatus{Problem: "gap"}},
		"taking writes, under capacity; A CONSUMER HAS STOPPED":    {Consumers: []api.ConsumerStatus{{}, {States: map[api.ShardState]int{api.ShardTrimmed: 1}}}},
	} {
		status.LogID, status.Ready = api.LogID{1}, true
		o := Overview{Status: status}
		if got := o.state(); !strings.HasPrefix(got, want) || o.TakesWrites() == status.KeysSuspended {
			t.Errorf("the state is %q, and TakesWrites %v; want %q", got, o.TakesWrites(), want)
		}
	}
}
