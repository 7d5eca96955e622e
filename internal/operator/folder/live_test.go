package folder

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestWhatCountsAsARunningCluster(t *testing.T) {
	ours := api.LogID{1}
	old := &wire.Cluster{LogId: ours[:], Roster: &wire.Roster{Members: []*wire.Member{
		{Address: "a", Voter: 1}, {Address: "b", Voter: 2}, {Address: "c", Voter: 3},
	}}}
	type answer struct {
		wire.Standing
		err error
	}
	working, mute := answer{Standing: wire.Standing{LogID: ours, Working: true}}, answer{err: wire.ErrNoStanding}
	for name, c := range map[string]struct {
		answers map[string]answer
		live    bool
	}{
		"silence":                         {},
		"a survivor with no majority":     {map[string]answer{"a": {Standing: wire.Standing{LogID: ours}}}, true},
		"an empty validator":              {answers: map[string]answer{"a": {}}},
		"another log":                     {answers: map[string]answer{"a": {Standing: wire.Standing{LogID: api.LogID{2}, Working: true}}}},
		"one member that will not say":    {map[string]answer{"a": mute}, true},
		"one member with a majority":      {map[string]answer{"c": working}, true},
		"a member added since the backup": {map[string]answer{"d": working}, true},
	} {
		founder := Founder{Peers: map[string]string{"v4": "d"}, Inquire: func(_ context.Context, address string) (wire.Standing, error) {
			if a, ok := c.answers[address]; ok {
				return a.Standing, a.err
			}
			return wire.Standing{}, errors.New("no answer")
		}}
		if err := founder.checkDown(t.Context(), old); errors.Is(err, ErrLive) != c.live || !c.live && err != nil {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAMovedClusterAccountsForAMajorityOfTheOld(t *testing.T) {
	old := &wire.Cluster{Roster: &wire.Roster{}}
	for i, name := range []string{"a", "b", "c"} {
		old.Roster.Members = append(old.Roster.Members, &wire.Member{Name: name, Address: name, Voter: uint64(i + 1)})
	}
	for _, c := range []struct {
		membership Membership
		silent     string
		gone       []string
		want       string
	}{
		{NewMembers, "bc", nil, "--gone b,c"},
		{NewAddresses, "abc", []string{"a"}, "--gone a,b,c"},
		{NewAddresses, "bc", []string{"b", "c"}, ""},
		{NewAddresses, "bc", []string{"d"}, `named "d"`},
		{NewMembers, "c", nil, ""},
		{SameMembers, "abc", nil, ""},
	} {
		founder := Founder{Membership: c.membership, Gone: c.gone, Inquire: func(_ context.Context, address string) (wire.Standing, error) {
			if strings.Contains(c.silent, address) {
				return wire.Standing{}, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
			}
			return wire.Standing{}, &net.OpError{Op: "dial", Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
		}}
		if err := founder.checkDown(t.Context(), old); (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
