package node

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/voting"
)

// vouchLasts is short, so that an operator's word speaks for no later outage. The command repeats it while it waits.
const vouchLasts = 2 * time.Second

// vouch is an operator's word that the cluster is to go on with unproved disks.
type vouch struct {
	*wire.Vouch
	until time.Time
}

func (v *vouch) at(now time.Time) *wire.Vouch {
	if now.After(v.until) {
		return nil
	}
	return v.Vouch
}

// Vouch lets the validators in reach elect a leader without those that are named, or a sole voter
// elect itself. The winner begins an epoch. The caller repeats it until the answer is done or a refusal.
func (n *Node) Vouch(request *wire.Vouch) *wire.VouchAnswer {
	now := n.options.Now()
	answer := &wire.VouchAnswer{Epoch: n.State.Cluster().GetEpoch(), Waiting: n.obstacle(now)}
	for _, name := range request.Without {
		if name == n.options.Name || !n.knowsOf(now, name) && !covers(n.vouch.Vouch, []string{name}) {
			answer.Refusal = fmt.Sprintf("%q is not another validator of this cluster", name)
			return answer
		}
	}
	switch {
	case n.State.Cluster() == nil:
		answer.Refusal = answer.Waiting
	case !n.running():
	case n.raft.Leader() != 0 && !n.outlivedBy(request):
		inReach := slices.DeleteFunc(slices.Clone(request.Without), func(name string) bool { return !n.peers.Reachable(now, n.peers.Named(name)) })
		if n.progress.stalled() > 0 && len(inReach) > 0 {
			answer.Refusal = "nothing commits, but only a validator that is out of reach can be done without; stop " + strings.Join(inReach, ", ") + ", and repeat this"
		}
		n.vouch.until, answer.Done = time.Time{}, n.proved() && n.applied.Term == n.raft.Term() && n.progress.standstill() == 0
		answer.KeysSuspended = n.State.Cluster().KeysSuspended
		answer.KnowsToken = slices.ContainsFunc(n.State.Cluster().Tokens, func(t *wire.Token) bool {
			return bytes.Equal(t.Sha256, request.Rights.GetTokenSha256())
		})
		if recoveries := n.State.Cluster().Recoveries; len(recoveries) > 0 {
			answer.KeptThrough = recoveries[len(recoveries)-1].KeptThrough
		}
	case !n.outlivedBy(request) && n.vouchAwaitsArchive(now): // or else the Roll waits, since a leader must go first
	default:
		if trouble := n.archiveEnd.trouble; trouble != nil {
			answer.ArchiveTrouble = trouble.Error()
		}
		answer.Members, answer.InReach = n.membersToVouchFor(now)
		if answer.Refusal = n.refuseVouch(now, request); answer.Refusal == "" && request.Rights != nil {
			n.vouch = vouch{request, now.Add(vouchLasts)}
		}
	}
	return answer
}

// knowsOf includes the removed, since the vouch itself may have removed a name.
func (n *Node) knowsOf(now time.Time, name string) bool {
	cluster := n.State.Cluster()
	return n.peers.Roster().Member(name) != nil || cluster.GetRoster().Member(name) != nil || slices.Contains(cluster.GetRemoved(), name) ||
		n.options.Seeds[name] != "" || n.running() && slices.Contains(n.takeAttendance(now).Missing(), name)
}

func (n *Node) membersToVouchFor(now time.Time) (listed, inReach []string) {
	for _, m := range n.State.Cluster().Roster.Members {
		if m.Leaving && m.Name != n.options.Name {
			continue
		}
		if listed = append(listed, m.Name); n.peers.Reachable(now, n.peers.Named(m.Name)) {
			inReach = append(inReach, m.Name)
		}
	}
	return listed, inReach
}

// vouchAdvice gives the whole command, since the status may be read on any host.
func (n *Node) vouchAdvice(now time.Time, a *attendance) string {
	members, _ := n.membersToVouchFor(now)
	command := "weir vouch --members " + strings.Join(members, ",")
	if a.archiveHoldsMore() && len(a.Missing()) == 0 && a.Bereft != "" { // the status has then said what is lost
		command += " --drop-archived"
	}
	if len(a.Missing()) > 0 {
		command += " --without " + strings.Join(a.Missing(), ",")
	}
	host := cmp.Or(n.knowsOfLaterArchive(now), n.options.Name)
	if voters := a.named(voting.Seat.OnRoll); slices.Contains(a.Missing(), host) && len(voters) > 0 {
		host = voters[0]
	}
	return fmt.Sprintf("run `%s` on the host of %s, leaving out of --members any that was removed. That begins an epoch, since writes may be lost", command, host)
}

const vouchForMove = "this validator's folder was moved or copied, so it has no vote; if no other copy is in use, stop it and run `weir vouch` with no --without"

// awaitsVouchForMove reports whether a move has cost this validator its vote, and too few others have theirs to admit it again.
func (n *Node) awaitsVouchForMove(now time.Time) bool {
	if n.identity.movedID == 0 {
		return false
	}
	a := n.takeAttendance(now)
	return voting.Decide(&a.Attendance) == voting.TooFew && a.MostVotersLost()
}

func (n *Node) refuseVouch(now time.Time, request *wire.Vouch) string {
	a := n.takeAttendance(now)
	if n.outlivedBy(request) {
		a.distrustAll()
	}
	switch verdict := voting.Decide(&a.Attendance); {
	case verdict == voting.Ordinary:
	case n.awaitsVouchForMove(now):
		return vouchForMove
	case verdict == voting.TooFew:
		return "only a minority of the voters can be done without; start more of them, or see `weir recover`"
	case verdict == voting.MostHaveLost:
		return n.obstacle(now)
	case !covers(request, a.Missing()):
		return "the cluster waits for " + strings.Join(a.Missing(), ", ") + "; start each, or name it with --without"
	case a.archiveHoldsMore() && !request.DropArchived:
		return fmt.Sprintf("the archive holds entries that no voter in reach does: it ends at entry %d, with position %d. "+
			"Bring back the newest folders, or restore the archive; to give those entries up, add --drop-archived", a.archived.Index, a.archived.Position)
	case n.knowsOfLaterArchive(now) != "" && !request.DropArchived:
		return fmt.Sprintf("this validator has missed a change of the archive, and cannot tell whether that holds more than the voters; run this on the host of %s", n.knowsOfLaterArchive(now))
	}
	return ""
}

func covers(v *wire.Vouch, missing []string) bool {
	return v != nil && !slices.ContainsFunc(missing, func(name string) bool { return !slices.Contains(v.Without, name) })
}

// vouchedWithout takes the word that any member was given, since only the one with the best log can win.
func (n *Node) vouchedWithout(now time.Time, missing []string) *wire.Vouch {
	given := []*wire.Vouch{n.vouch.at(now)}
	for _, p := range n.peers.Members(now) {
		given = append(given, p.Pulse.Vouch)
	}
	if i := slices.IndexFunc(given, func(v *wire.Vouch) bool { return covers(v, missing) && v.Rights != nil }); i >= 0 {
		return given[i]
	}
	return nil
}
