package kafka

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
)

func TestAMemberIsNotStoppedForAnotherClientsTopic(t *testing.T) {
	withPort(t, 10, func(p *port) {
		p.shards, p.listTime = make([]api.ShardStatus, 2), 10*time.Millisecond
		stray, member, refusal := p.logIn(), p.logIn(), make(chan code, 1)
		go func() { refusal <- stray.joinFor("weir-4").ErrorCode }()
		synctest.Wait()
		failure := member.join().ErrorCode
		if failure == coordinatorLoading {
			failure = member.join().ErrorCode
		}
		if other := <-refusal; failure != noError || other != groupStopped {
			t.Errorf("the member got error %d, and the client with another topic %d", failure, other)
		}
	})
}
