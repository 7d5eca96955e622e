package leader

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

var (
	someReport  = &api.Command{ReportBackup: &api.BackupReport{Folder: "x"}}
	someRemoval = &api.Command{RemoveToken: &api.Named{Name: "nightly"}}
)

// desk is a leader that only takes commands in.
type desk struct {
	*Leader
	t      *testing.T
	now    time.Time
	answer *wire.CommandAnswer
}

func newDesk(t *testing.T) *desk {
	d, s := &desk{t: t, now: time.Unix(1, 0)}, &state.State{}
	s.Restore(state.Snapshot{Checkpoint: &wire.Checkpoint{Cluster: healthy().Cluster}})
	d.Leader = New(d.now, Options{
		Name: "a", Raft: &stuckRaft{}, State: s, Random: rand.New(rand.NewPCG(1, 2)),
		Send: func(_ string, _ wire.Lane, m *wire.Message) { d.answer = m.CommandAnswer },
	})
	return d
}

// send returns nil if the command was taken for the log.
func (d *desk) send(token string, c *api.Command, ticket string) *wire.CommandAnswer {
	stored, err := state.Guarded(c, nil, ticket, &wire.Guard{TokenSha256: []byte(token)})
	if err != nil {
		d.t.Fatal(err)
	}
	d.answer = nil
	d.OnMessage(d.now, "b", &wire.Message{CommandRequest: &wire.CommandRequest{Command: stored}})
	d.answerQuestions(d.now)
	return d.answer
}

func (d *desk) takes(token string, c *api.Command) bool {
	return d.send(token, c, d.send(token, c, api.NewTicket).Ticket) == nil
}

func TestATicketFitsOnlyItsOwnTokenAndCommand(t *testing.T) {
	d := newDesk(t)
	ticket := d.send("admin", someRemoval, api.NewTicket).Ticket
	for token, c := range map[string]*api.Command{"nightly": someReport, "admin": someReport, "other": someRemoval} {
		if answer := d.send(token, c, ticket); answer.GetReason() != string(api.Malformed) {
			t.Errorf("%s used the ticket for %s, and got %v", token, state.Kind(c), answer)
		}
	}
	if answer := d.send("admin", someRemoval, ticket); answer != nil {
		t.Errorf("its owner got %v", answer)
	}
}

func TestBackupReportsLeaveRoomForOtherCommands(t *testing.T) {
	d := newDesk(t)
	for range 2 * maxCommands {
		d.now = d.now.Add(time.Second)
		d.takes("nightly", someReport)
	}
	if !d.takes("admin", someRemoval) {
		t.Errorf("behind reports that have yet to commit, a command got %v", d.answer)
	}
	taken := 0
	for range 1000 {
		d.now, d.commands = d.now.Add(time.Millisecond), nil
		if d.takes("nightly", someReport) {
			taken++
		}
	}
	if taken == 0 || taken > 10 {
		t.Errorf("the leader took %d reports in a second", taken)
	}
}

func TestACommandEndsWhenItsLeaderIsReplaced(t *testing.T) {
	f := Forwarder{Random: rand.New(rand.NewPCG(1, 2)), Send: func(string, wire.Lane, *wire.Message) {}}
	var got []error
	f.Forward(time.Time{}, "a", &wire.Command{}, func(_ api.CommandResult, err error) { got = append(got, err) })
	for _, step := range []struct {
		leader  string
		answers int
	}{{"a", 0}, {"", 0}, {"b", 1}, {"c", 1}} {
		if f.OnLeader(step.leader); len(got) != step.answers || len(got) > 0 && api.ReasonOf(got[0]) != api.LeaderLost {
			t.Fatalf("under leader %q, the answers are %v", step.leader, got)
		}
	}
}
