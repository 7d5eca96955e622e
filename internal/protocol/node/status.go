package node

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
)

// Info may be called from any goroutine.
func (n *Node) Info() api.Info {
	info := n.State.Info()
	info.Validator, info.Version = n.options.Name, n.options.Version
	info.Region = n.State.Cluster().GetRoster().Member(n.options.Name).GetRegion()
	info.EpochUnconfirmed = !n.confirmed.Load()
	info.Behind = !info.EpochUnconfirmed && !n.Current()
	info.Leads = n.isLeader.Load()
	return info
}

// Status describes the validator and its view of the cluster. The caller adds Ingress.Status, off the loop.
func (n *Node) Status() api.Status {
	now, cluster := n.options.Now(), n.State.Cluster()
	status := api.Status{
		Info: n.Info(), Lab: cluster.GetLab(), Phase: n.reportedPhase(), Waiting: n.obstacle(now), Ready: n.ingressView().Ready,
		RaftID: fmt.Sprintf("%016x", n.peers.Self.RaftID), Term: n.writer.State().Term, Leader: n.knownLeader().Name,
		FirstPosition: n.Reader.First(), LastPosition: n.applied.Position,
		BackedUp: cluster.GetBackedUp(), Gateways: n.State.Gateways.Count(), Voters: state.Counted(cluster, n.peers.Roster(), nil),
		Bound:     api.Bound{MaxBacklog: cluster.GetMaxBacklog(), MaxBacklogBytes: cluster.GetMaxBacklogBytes()},
		Retention: state.Retention(cluster),
		Tokens:    map[string]api.Role{}, Storage: n.storageStatus(), Validators: []api.PeerStatus{},
	}
	_, status.Awaited = n.awaitedForProof(now)
	if n.Current() {
		status.Strangers = n.strangers()
	}
	_, status.ClockAgreed = n.clock.Read(now)
	status.Outboxes, status.Format = new(n.outboxes.Status()), n.formatStatus(now)
	status.Flow = n.ingressView().Flow
	status.ForkedFrom, status.Unconfirmed = n.ForkedFrom(), n.HeldIndex() < n.State.Commanded()
	status.Flow.StalledSeconds = n.progress.stalled().Round(time.Second).Seconds()
	for _, token := range cluster.GetTokens() {
		status.Tokens[token.Name] = api.Role(token.Role)
	}
	for _, m := range n.listed() {
		status.Validators = append(status.Validators, n.peerStatus(now, m))
	}
	n.nameSlowVoters(now, status.Validators)
	status.Regions, status.PreferredRegions = describeRegions(&status), n.peers.Roster().GetPreferred()
	if m := n.unsavedLeaver(); m != nil {
		status.Validators = append(status.Validators, api.PeerStatus{Name: m.Name, Address: m.Address, Region: m.Region, Replica: m.Replica, Leaving: true, Why: "its removal is being saved"})
	}
	return status
}

// Removed reports whether the cluster no longer lists the validator.
func (n *Node) Removed() bool { return n.reportedPhase() == api.PhaseRemoved }

// listed is the roster, or before there is one, the founding list.
func (n *Node) listed() []*wire.Member {
	if roster := n.peers.Roster(); roster != nil {
		return roster.Members
	}
	var members []*wire.Member
	for _, name := range slices.Sorted(maps.Keys(n.options.Seeds)) {
		members = append(members, &wire.Member{Name: name, Address: n.options.Seeds[name]})
	}
	return members
}

func (n *Node) storageStatus() api.StorageStatus {
	damaged, repairs := n.upkeep.Damage()
	status := api.StorageStatus{
		LogBytes: n.log.Bytes(), FreeBytes: n.upkeep.FreeBytes(), Syncs: n.writer.Syncs(), SyncDelayMS: millis(n.writer.Delay()),
		ScrubAgeSeconds: n.upkeep.ScrubAge(n.options.Now()).Seconds(),
		Damaged:         len(n.log.Damaged()) + damaged, Repairs: n.transfers.Repairs + repairs, Transfers: n.transfers.Resets,
	}
	if n.running() {
		status.UncommittedWrites = n.raft.UncommittedWrites()
	}
	if n.index != nil {
		stats := n.index.Stats()
		status.IndexBytes, status.IndexBytesWritten, status.IndexBytesOwed = stats.Bytes, stats.BytesWritten, stats.BytesOwed
	}
	return status
}

func (n *Node) peerStatus(now time.Time, m *wire.Member) api.PeerStatus {
	status := n.peerHealth(now, m)
	if c := n.State.Cluster(); m.Leaving && c != nil {
		up := func(name string) bool { return n.peerHealth(now, c.Roster.Member(name)).Current }
		if state.AwaitsEpochToLeave(c, m, state.Lagging(c, m, up)) {
			status.Why = strings.TrimPrefix(status.Why+", and "+api.AwaitsEpochToLeave, ", and ")
		}
	}
	return status
}

func (n *Node) peerHealth(now time.Time, m *wire.Member) api.PeerStatus {
	status := api.PeerStatus{Name: m.Name, Address: m.Address, Region: m.Region, Replica: m.Replica, Leaving: m.Leaving, Voter: m.Voter != 0}
	p := n.peers.Named(m.Name)
	switch {
	case m.Name == n.options.Name:
		p = &peers.Peer{Pulse: n.pulse()}
		p.Pulse.RaftId = n.peers.Self.RaftID
	case p == nil:
		status.Why = "there is no link to it"
		return status
	case !n.peers.Reachable(now, p):
		status.Why = cmp.Or(n.mayBeFormer(m.Name), p.Distrust, "it is silent")
		return status
	}
	applied := p.Pulse.Applied.Value()
	status.Reachable, status.Phase, status.Voter = true, api.Phase(p.Pulse.Phase), n.peers.Votes(m.Name, p.Pulse.RaftId)
	status.Lag, status.NoLinkTo, status.TrustsOwnDisk = n.progress.lag(applied), p.Pulse.NoLinkTo, p.Pulse.TrustsOwnDisk
	n.progress.describeCatchUp(now, &status)
	status.SyncDelayMS, status.RoundTripMS = millis(p.SyncDelay()), millis(p.RoundTrip)

	switch behind := n.progress.behind(applied.Index); {
	case p.Pulse.Phase == "": // see Table.Dismiss
		status.Why = "it takes this validator for one that was removed"
	case p.Pulse.Reads() < state.LevelNeeded(n.State.Cluster()):
		status.Why = "it runs an older release, which cannot read this log"
	case state.AwaitsGrowth(n.State.Cluster(), m):
		status.Why = api.AwaitsGrowth
	case !p.In(api.PhaseLeader) && !p.In(api.PhaseFollower) && !p.In(api.PhaseReplica):
		status.Why = "it is " + p.Pulse.Phase
	case status.Voter && n.swappingIn(p.Pulse.RaftId):
		status.Voter, status.Why = false, "it is taking the place of its old Raft ID"
	case p.Pulse.ShortOfSpace:
		status.Why = "its disk is full"
	case behind && p.SyncDelay() > slowDisk:
		status.Why = "its disk is slow, or busy catching up"
	case p.SyncDelay() > hungDisk:
		status.Why = "its disk is stalled"
	case m.Name == n.options.Name && n.knownLeader().Name != "" && !n.raft.CaughtUp(): // it has not yet watched the others for long enough to tell
		status.Why = "it is catching up"
	case behind || applied.Index < n.peers.Roster().GetIndex():
		status.Why = "it is catching up"
	case status.Voter && p.Pulse.MembersUnsaved:
		status.Why = "it is saving a change of members"
	default:
		status.Current = true
	}
	return status
}

// swappingIn reports whether a new voter's ID is only in the later half of a joint
// configuration. Until that ends, it makes the cluster no safer than a learner.
func (n *Node) swappingIn(id uint64) bool {
	outgoing := n.State.Cluster().GetConf().GetVotersOutgoing()
	return len(outgoing) > 0 && !slices.Contains(outgoing, id)
}

// obstacle says what keeps the validator from serving, if anything does.
func (n *Node) obstacle(now time.Time) string {
	roster := n.peers.Roster()
	forProof, _ := n.awaitedForProof(now)
	earlierIntact, earlier := n.outgoingVoters(now)
	switch {
	case n.peers.Self.RaftID == 0:
		return "it is saving a new identity; if this lasts, its disk is full or stalled"
	case n.epochObstacle() != "":
		return n.epochObstacle()
	case n.knownLeader().Name == "" && len(n.outdatedPeers()) > 0:
		return "a release older than 0.6.0 runs on " + strings.Join(n.outdatedPeers(), ", ") + ", and cannot work beside this one; upgrade all validators to 0.6.0 first, or stop all and start them on this release"
	case roster == nil && n.remains:
		return "its checkpoint is damaged or missing, and it needs a peer that has one; with none, see `weir recover` and `weir restore`"
	case roster == nil:
		return "it has no log: start the other validators, and for a new cluster run `weir found` once"
	case roster.Member(n.options.Name) == nil:
		return "the cluster does not list it: run `weir validator add " + n.options.Name + " " + n.options.Seeds[n.options.Name] + "`, or shut it down"
	case !n.running() && n.replay.blockedAt != 0:
		why := fmt.Sprintf("entry %d is damaged, and it needs a peer with a good copy", n.replay.blockedAt)
		if trouble := n.transfers.Trouble(); trouble != nil {
			why += fmt.Sprintf("; it last failed with %s: %v", n.transfers.Source(), trouble)
		}
		return why
	case !n.running() && !n.reachesBase() && n.transfers.Trouble() != nil, errors.Is(n.transfers.Trouble(), errMoveAside) && !n.Current():
		return fmt.Sprintf("it is fetching a checkpoint or IDs, and last failed with %s: %v", n.transfers.Source(), n.transfers.Trouble())
	case n.transfers.AwaitsStart():
		return "the leader's log starts past the trim point, so it waits for a voter that has the rest; start every voter, or remove those that are gone"
	case n.transfers.LacksStart():
		return fmt.Sprintf("it lacks the records before position %d, which no known trim has reached, and fetches its log again once the others can spare its vote", n.log.Base().Position+1)
	case !n.running() && !n.reachesBase():
		return "it is fetching a checkpoint or IDs from a peer"
	case !n.running():
		return "it is replaying its log"
	case n.knownLeader().Name == "" && n.intactVoters(now) < roster.Majority():
		why := fmt.Sprintf("only %d of %d voters are in reach with their data intact, and %d are needed; missing: %s",
			n.intactVoters(now), roster.Voters(), roster.Majority(), strings.Join(n.missingVoters(now), ", "))
		if n.awaitsVouchForMove(now) {
			why += "; " + vouchForMove
		}
		return why
	case n.knownLeader().Name == "" && earlier > 0 && earlierIntact <= earlier/2:
		return fmt.Sprintf("a change of members is half done, and only %d of the %d earlier voters are in reach with their data intact; %d are needed",
			earlierIntact, earlier, earlier/2+1)
	case forProof != "":
		return forProof
	case n.congestion.Congested():
		return "its link to the leader is too slow to answer writes in time, so it refuses them"
	case n.returning(n.options.Name) && len(n.missingVoters(now)) > 0:
		return "its name was once removed, so it joins only once every voter has heard that it is back; start or remove: " + strings.Join(n.missingVoters(now), ", ")
	case !n.proved():
		return "its disk is unproved, until a leader admits it or every voter agrees on one"
	case n.knownLeader().Name == "":
		return "there is no leader yet"
	case state.AwaitsRejoins(n.State.Cluster()):
		return fmt.Sprintf("after a recovery, it takes no writes until a majority, which is %d validators, vote; start the others, or remove those that are gone", roster.Validators()/2+1)
	case state.CommitsOnTooFew(n.State.Cluster()) && n.intactVoters(now) < state.Copies(n.State.Cluster(), roster, nil):
		return fmt.Sprintf("some validators have not rejoined after a recovery, and only %d voters are in reach; writes need %d, so start the others, or remove those that are gone",
			n.intactVoters(now), state.Copies(n.State.Cluster(), roster, nil))
	case n.upkeep.Trouble() != nil:
		return n.upkeep.Trouble().Error()
	}
	return ""
}

// outgoingVoters counts the earlier half of a joint configuration, and those of it in reach.
func (n *Node) outgoingVoters(now time.Time) (intact, all int) {
	outgoing := n.State.Cluster().GetConf().GetVotersOutgoing()
	for _, id := range outgoing {
		if id == n.peers.Self.RaftID || n.peers.Reachable(now, n.peers.WithID(id)) {
			intact++
		}
	}
	return intact, len(outgoing)
}

func (n *Node) missingVoters(now time.Time) (names []string) {
	for _, m := range n.peers.Roster().Members {
		if status := n.peerStatus(now, m); m.Voter != 0 && (!status.Reachable || !status.Voter) {
			names = append(names, m.Name)
		}
	}
	return names
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
