package state

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// attempt is a command in an entry of term 2, and what must become of it.
type attempt struct {
	ticket     string
	command    api.Command
	by         string // the founder, if empty
	unticketed bool
	marks      bool
	want       string // "ran", or a part of the answer of one that does not run
}

func (a attempt) check(t *testing.T, s *State) {
	t.Helper()
	guard := &wire.Guard{By: "founder", TokenSha256: s.Cluster().Tokens[0].Sha256, Unticketed: a.unticketed, MarksNewcomer: a.marks}
	if a.by != "" {
		guard.By, guard.TokenSha256 = a.by, key(1)
	}
	stored, err := Guarded(&a.command, nil, a.ticket, guard)
	data, marshalErr := proto.Marshal(stored)
	before := s.Cluster()
	applied, applyErr := s.Apply(&raftpb.Entry{Index: new(s.Index() + 1), Term: new(uint64(2)), Data: record.CommandData(data)})
	if err := errors.Join(err, marshalErr, applyErr); err != nil {
		t.Fatal(err)
	}
	got := applied.Result.Message
	if applied.Ran != nil || s.Cluster() != before {
		got = "ran"
	} else if applied.Err != nil {
		got = applied.Err.Error()
	}
	if !strings.Contains(got, a.want) {
		t.Fatalf("ticket %s: got %q, want %q", a.ticket, got, a.want)
	}
}

func TestACommandRunsOnceAndNeverAfterALaterOne(t *testing.T) {
	addX := api.Command{AddToken: &api.AddToken{Name: "x", Role: api.RoleAdmin, SHA256: key(1)}}
	removeX := api.Command{RemoveToken: &api.Named{Name: "x"}}
	bound := func(writes int64) api.Command { return api.Command{SetBound: &api.Bound{MaxBacklog: writes}} }
	keep := func(seconds int64) api.Command {
		return api.Command{SetRetention: api.Retention{MaxSeconds: seconds}.Change()}
	}
	for name, script := range map[string][]attempt{
		"a repeat gets the first answer": {
			{ticket: "1-2-1", command: addX, want: "ran"},
			{ticket: "1-2-2", command: removeX, want: "ran"},
			{ticket: "1-2-1", command: addX, want: "token x may admin"},
			{ticket: "1-2-2", command: removeX, want: "token x is removed"},
		},
		"a later command counts even if it was rejected": {
			{ticket: "1-2-2", command: removeX, want: "ran"},
			{ticket: "1-2-1", command: addX, want: "a later command about token x"},
			{ticket: "1-2-2", command: removeX, want: "no token is named"},
		},
		"one overtaken by an unrelated command may begin again": {
			{ticket: "1-2-2", command: bound(50), want: "ran"},
			{ticket: "1-2-1", command: addX, want: "expired"},
			{ticket: "1-2-3", command: addX, want: "ran"},
		},
		"a ticket holds for one term, epoch and command": {
			{ticket: "1-1-9", command: addX, want: "expired"},
			{ticket: "0-2-1", command: addX, want: "too old"},
			{ticket: "1-2-1", command: addX, want: "ran"},
			{ticket: "1-2-1", command: removeX, want: "another command"},
		},
		"a removed token commands nothing": {
			{ticket: "1-2-1", command: addX, want: "ran"},
			{ticket: "1-2-2", command: removeX, by: "x", want: "ran"},
			{ticket: "1-2-3", command: addX, by: "x", want: "unauthorized"},
		},
		"nor does it once its name has passed to another": {
			{ticket: "1-2-1", command: api.Command{AddToken: &api.AddToken{Name: "x", Role: api.RoleAdmin, SHA256: key(2)}}, want: "ran"},
			{ticket: "1-2-2", command: bound(50), by: "x", want: "unauthorized"},
		},
		"without the caller's ticket, a repeat neither revives a token nor shortens retention": {
			{ticket: "1-2-1", command: addX, unticketed: true, want: "ran"},
			{ticket: "1-2-2", command: addX, unticketed: true, want: "ran"},
			{ticket: "1-2-3", command: removeX, unticketed: true, want: "ran"},
			{ticket: "1-2-4", command: addX, unticketed: true, want: "delayed copy"},
			{ticket: "1-2-5", command: keep(9000), unticketed: true, want: "ran"},
			{ticket: "1-2-6", command: keep(1800), unticketed: true, want: "ran"},
			{ticket: "1-2-7", command: keep(9000), unticketed: true, want: "ran"},
			{ticket: "1-2-8", command: keep(1800), unticketed: true, want: "delayed copy"},
			{ticket: "1-2-9", command: keep(1800), want: "ran"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := founded(t)
			for _, a := range script {
				a.check(t, s)
			}
		})
	}

	t.Run("a forgotten command does not run again", func(t *testing.T) {
		s := founded(t)
		attempt{ticket: "1-2-1", command: addX, want: "ran"}.check(t, s)
		for i := range uint64(rememberedCommands) {
			attempt{ticket: (&wire.Ticket{Epoch: 1, Term: 2, Serial: i + 2}).Text(), command: bound(50), want: "ran"}.check(t, s)
		}
		attempt{ticket: "1-2-1", command: addX, want: "too old"}.check(t, s)
		if kept := len(s.Cluster().PastCommands); kept != rememberedCommands {
			t.Errorf("%d commands are remembered", kept)
		}
	})
}

func TestARepeatedResumeSaysAllThatShardsGaveUp(t *testing.T) {
	positions := make([]uint64, api.MaxShards)
	for i := range positions {
		positions[i] = uint64(i)
	}
	s, ticket := withBooks(t, record.Level6, positions...), func(n int) string { return "1-2-" + strconv.Itoa(n+1) }
	books, skip := s.Consumers(), api.Command{ResumeConsumer: &api.ResumeConsumer{Name: "books", From: 2001, SkipUnread: true}}
	for n := range longAnswers + 1 {
		s.setConsumers(books)
		attempt{ticket: ticket(n), command: skip, want: "ran"}.check(t, s)
	}
	attempt{ticket: ticket(0), command: skip, want: "the rest of the first answer is not kept"}.check(t, s)
	attempt{ticket: ticket(1), command: skip, want: "shard 1023: positions 1024 to 2000 are given up"}.check(t, s)
}
