package sim

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestIDFilesThatOutliveTheirLogAreNotBelieved(t *testing.T) {
	for _, kept := range []string{"ids-tombstone", "ids-"} {
		t.Run(kept, func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				w.stopForWork(followers[:1])
				w.write(leader, 70)
				if kept == "ids-tombstone" {
					leader.process.trimThrough(60)
				}
				w.pass(5 * time.Second)
				left := leader.drive.disk.Clone()
				if err := disk.RemoveMatching(left, func(name string) bool { return !strings.HasPrefix(name, kept) }); err != nil || left.Used() == 0 {
					w.failf("the schedule missed its mark: %d bytes are left, after %v", left.Used(), err)
				}
				w.recoverFrom(followers[0])
				leader.kill()
				leader.drive.disk = left
				w.healAll()
				w.moveLeadTo(leader)
				c := w.newWrite(w.load.gateways[0])
				for range 2 {
					w.submit(leader.process, c.attempt())
					w.write(leader, 3)
				}
			})
		})
	}
}

// A peer's checkpoint would let it copy the other branch, and keep the sealed IDs of its own.
func TestAForkedFolderThatLosesItsCheckpointTakesNoneOfAnotherBranch(t *testing.T) {
	afterALostBranch(t, func(_ *world, forked, _ *machine) { forked.process.trimThrough(25) }, func(w *world, forked *machine, others []*machine) {
		if w.stopForWork([]*machine{forked}); !forked.holdsFile("ids-tombstone") {
			w.failf("the schedule missed its mark: nothing is sealed")
		}
		for range 40 { // elections, which take the others' checkpoints past the start of its log
			w.stopForWork(others)
			w.mend(others)
			w.pass(time.Second)
		}
		w.pass(8 * time.Second)
		if err := forked.drive.disk.Remove("state-checkpoint"); err != nil {
			w.failf("%v", err)
		}
		w.mend(w.machines)
		if w.pass(20 * time.Second); !strings.Contains(forked.process.node.Status().Waiting, "move the folder aside") {
			w.failf("%s goes on with the IDs of writes that the log lacks:\n%s", forked, w.describe())
		}
	})
}

// Nothing is left of the undone writes but their IDs.
func TestAForkedFolderWhoseLogIsCutShortBelievesNoIDsPastItsEnd(t *testing.T) {
	t.Run("with no checkpoint", func(t *testing.T) {
		withOnlyTheIDsOfALostBranch(t, func(w *world, forked *machine, _ *memdisk.Disk) {
			if err := forked.drive.disk.Remove("state-checkpoint"); err != nil {
				w.failf("%v", err)
			}
			w.mend(w.machines)
			if w.pass(20 * time.Second); !forked.process.node.Current() || forked.process.said.Indexed != nil {
				w.failf("%s has IDs as far as %v:\n%s", forked, forked.process.said.Indexed, w.describe())
			}
		})
	})
	// Its replay is blocked, so it needs a peer's checkpoint before it has told anyone of its epochs.
	t.Run("with damage that the others have trimmed", func(t *testing.T) {
		withOnlyTheIDsOfALostBranch(t, func(w *world, forked *machine, early *memdisk.Disk) {
			w.trimAfterVouch(w.leader().process, 40)
			w.pass(8 * time.Second)
			w.copyFiles("state-", early, forked.drive.disk)
			forked.damageRecord(5)
			w.mend(w.machines)
			w.pass(20 * time.Second)
			w.expectAdvice(forked, "move the folder aside")
		})
	})
}

// withOnlyTheIDsOfALostBranch leaves a voter stopped. Its folder was once as early, with the records through position 3.
func withOnlyTheIDsOfALostBranch(t *testing.T, then func(w *world, forked *machine, early *memdisk.Disk)) {
	schedule(t, 3, func(w *world, forked *machine, others []*machine) {
		early := forked.drive.disk.Clone()
		w.write(forked, 3)
		w.pass(1500 * ms) // it saves that they have committed
		w.stopForWork(w.machines)
		before, lost := forked.drive.disk.Clone(), newBranches(w)
		others[0].backUp()
		w.mend([]*machine{forked, others[0]})
		w.pass(2 * time.Second)
		for range 70 {
			lost.pay(forked.process, func() {})
			w.pass(50 * ms)
		}
		w.pass(3 * time.Second)
		w.stopForWork(w.machines)
		others[0].rollBack()
		w.branching = false
		w.isolate(others...)
		w.pass(time.Second)
		w.vouch(others[0], forked)
		w.write(others[0], 40)
		w.pass(8 * time.Second)

		forked.spoil(true)
		forked.reboot()
		w.copyFiles("ids-", forked.drive.disk, before)
		forked.drive.disk = before
		then(w, forked, early)
		forked.wipe()
	})
}

// trimAfterVouch uses the name that a vouch gives its token.
func (w *world) trimAfterVouch(p *process, position uint64) {
	mark, err := p.node.Reader.TrimMark(position)
	if err != nil {
		w.failf("%v", err)
	}
	w.operator.trims = append(w.operator.trims, mark.Index)
	c := w.newCommand(&api.Command{Trim: &api.Through{Position: position}})
	for range 2 { // the first gets a ticket
		trim, err := state.Guarded(c.Command, mark, c.ticket, &wire.Guard{By: "recovery", TokenSha256: founderToken[:]})
		if err != nil {
			w.failf("%v", err)
		}
		c.ticketedAt, w.operator.ticketed[c.ticket] = w.now, c
		p.onLoop(func() { p.node.Command(trim, func(_ api.CommandResult, err error) { c.ticket = api.TicketIn(err) }) })
		w.pass(time.Second)
	}
}

func (w *world) copyFiles(prefix string, from, to *memdisk.Disk) {
	matches := func(name string) bool { return strings.HasPrefix(name, prefix) }
	names, err := from.List()
	err = errors.Join(err, disk.RemoveMatching(to, matches))
	for _, name := range names {
		if matches(name) && err == nil {
			var file disk.File
			if file, err = to.Create(name); err == nil {
				err = errors.Join(disk.Copy(context.Background(), from, name, io.NewOffsetWriter(file, 0)), file.Sync(), file.Close())
			}
		}
	}
	if err != nil {
		w.failf("%v", err)
	}
}
