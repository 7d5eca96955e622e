package peers

import (
	"testing"
	"time"
)

func TestAPeerOutOfReachIsSoughtAtItsConfiguredAddressToo(t *testing.T) {
	now, e, founded := time.Unix(1000, 0), &end{}, cluster()
	founded.Roster.Member("b").Address = "listed:1"
	e.Table = New(now, Self{Name: "a"}, e, map[string]string{"b": "configured:1"})
	e.SetLog(founded)
	dialled := func() map[string]bool {
		seen := map[string]bool{}
		for range 100 {
			now = now.Add(100 * time.Millisecond)
			if p := e.Named("b"); p != nil {
				p.heard = [2]time.Time{now, now}
			}
			e.Tend(now)
			seen[e.addresses["b"]] = true
		}
		return seen
	}
	if seen := dialled(); !seen["listed:1"] || !seen["configured:1"] {
		t.Errorf("with no link, it dialled %v", seen)
	}
	// The listed address decides between two processes of one name.
	e.OnLinkUp(now, "b")
	if seen := dialled(); !seen["listed:1"] || len(seen) != 1 {
		t.Errorf("with a link, it dialled %v", seen)
	}
}
