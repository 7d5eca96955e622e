package state

import (
	"errors"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestAnEntryThatIsUnderstoodInPartIsNotApplied(t *testing.T) {
	const unknown = 99
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, unknown, protowire.VarintType), 1)
	command := func(text string, more []byte) *raftpb.Entry {
		data, err := proto.Marshal(&wire.Command{Json: []byte(text)})
		if err != nil {
			t.Fatal(err)
		}
		return &raftpb.Entry{Data: record.CommandData(append(data, more...))}
	}
	change := func(step wire.MemberChange_Step, more []byte) *raftpb.Entry {
		c, err := ConfChange(step, &wire.Member{Name: "a", Voter: 1}, 4, 0, 0)
		c.Context = append(c.Context, more...)
		data, marshalErr := proto.Marshal(c)
		if err := errors.Join(err, marshalErr); err != nil {
			t.Fatal(err)
		}
		return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data}
	}
	for name, e := range map[string]*raftpb.Entry{
		"a command's option":    command(`{"backed_up": {"position": 1, "where": "x"}}`, nil),
		"a field beside it":     command(`{"backed_up": {"position": 1}}`, unknownField),
		"a member's step":       change(unknown, nil),
		"a field beside a step": change(wire.MemberChange_ADD_LEARNER, unknownField),
	} {
		s := founded(t)
		before := s.Cluster()
		e.Index = new(s.Index() + 1)
		if _, err := s.Apply(e); err == nil || !strings.Contains(err.Error(), "a newer release") || s.Cluster() != before {
			t.Errorf("%s is unknown, and applying it gave %v", name, err)
		}
	}
}
