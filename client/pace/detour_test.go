package pace

import (
	"testing"

	"github.com/weirlog/weir/api"
)

var cutOff = &api.Result{Outcome: api.Refused, Reason: api.NoLeader, RetryAfterMS: 150, Scope: api.ScopeValidator}

func TestOneValidatorsRefusalsDoNotPauseTheGateway(t *testing.T) {
	var p Pacer
	for range 100 {
		p.Take(0, 2, 0.5)
		p.Answer(0, cutOff, 0.5)
		p.Answer(0, commit(0), 0.5)
	}
	wantTake(t, &p, 0, outbox)
}

func TestEveryValidatorsRefusalsDo(t *testing.T) {
	var p Pacer
	attempts := 0
	for ; attempts < 1000 && p.Take(0, 10, 0.5) == 10; attempts += 10 {
		for range 10 {
			p.Answer(0, cutOff, 0.5)
		}
	}
	if attempts != 10*(detours+1) || p.Next() != 150*ms {
		t.Fatalf("it made %d attempts, and pauses until %v", attempts, p.Next())
	}
	wantTake(t, &p, 150*ms, 1)
	p.Answer(150*ms, cutOff, 0.5)
	wantTake(t, &p, 299*ms, 0)
}

func TestAProbeThatOneValidatorTurnsAwayGoesAgainAlone(t *testing.T) {
	p := refused(100, 1)
	wantTake(t, p, 100*ms, 1)
	p.Answer(101*ms, cutOff, 0.5)
	wantTake(t, p, 101*ms, 1)
	if p.Pace() != 1 {
		t.Errorf("the pace is %v", p.Pace())
	}
}
