package upkeep

import (
	"testing"
	"time"
)

func TestTurnsLeaveAMajorityFreeAndComeToAll(t *testing.T) {
	for members := 3; members <= 15; members++ {
		spare, turns := members-(members/2+1), make([]time.Duration, members)
		if turn, _ := TurnAt(time.Unix(1e9, 0), 0, members, spare); turn == NoTurns {
			if members%2 == 1 {
				t.Errorf("%d validators take no turns", members)
			}
			continue
		}
		for at := time.Duration(0); at < turnsPeriod; at += time.Millisecond {
			working := 0
			for i := range members {
				if turn, _ := TurnAt(time.Unix(1e9, 0).Add(at), float64(i)/float64(members), members, spare); turn == InTurn {
					working, turns[i] = working+1, turns[i]+time.Millisecond
				}
			}
			if working > spare {
				t.Fatalf("%d of %d validators work at once", working, members)
			}
		}
		for i, length := range turns {
			if (length - turnsPeriod/turnsPart).Abs() > time.Millisecond {
				t.Errorf("validator %d of %d has a turn of %v", i, members, length)
			}
		}
	}
}
