package ingress

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

func TestANewLeaderInheritsARushAfterAnyOutageUnlessItHasSeenItEnd(t *testing.T) {
	now, saved := time.Unix(1e9, 0), &wire.Grant{FairRate: 300}
	longAgo := now.Add(-time.Hour)
	for name, c := range map[string]struct {
		view View
		want float64
	}{
		"it has just started":     {View{}, 300},
		"the outage was long":     {View{grant: &wire.Grant{FairRate: 500}, grantedAt: longAgo}, 500},
		"the rush has ended":      {View{grant: &wire.Grant{}, grantedAt: now}, 0},
		"an outage came after it": {View{grant: &wire.Grant{}, grantedAt: longAgo}, 0},
	} {
		if got := c.view.Inheritance(now, saved).GetFairRate(); got != c.want {
			t.Errorf("%s: the fair rate is %v, want %v", name, got, c.want)
		}
	}
}
