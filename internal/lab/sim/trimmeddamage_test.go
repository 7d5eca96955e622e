package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	datafolder "github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// damageRecord flips the last byte of the entry that holds a position.
func (m *machine) damageRecord(position uint64) {
	f, err := datafolder.Inspect(m.drive.disk.Clone())
	var index uint64
	var at logstore.Extent
	if err == nil {
		index, err = f.Log.IndexOf(position)
	}
	if err == nil {
		at, err = f.Log.Locate(index)
	}
	if err != nil {
		m.failf("finding position %d: %v", position, err)
	}
	m.flipAt(at.File, at.Offset+at.Bytes-1)
}

func TestDamageBehindATrimIsGivenUpIfNoPeerCanMendIt(t *testing.T) {
	for name, then := range map[string]func(*world, *machine, *machine){
		"an emptied follower copies the rest": func(_ *world, _, follower *machine) { follower.wipe() },
		"the folder can be recovered":         func(w *world, leader, _ *machine) { w.recoverFrom(leader) },
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				w.write(leader, 6)
				leader.process.trimThrough(4)
				w.pass(6 * time.Second)
				for _, m := range w.machines {
					m.damageRecord(3)
				}
				w.pass(10 * time.Second)
				for _, m := range w.machines {
					if p := m.process; p.node.Status().Storage.Damaged != 0 || p.said.Unfit || p.said.Base.GetPosition() != 3 {
						w.failf("%s offers its log after %v, with %+v", m, p.said.Base, p.node.Status().Storage)
					}
					m.process.node.Serve(&wire.Fetch{Piece: wire.Fetch_CHECKPOINT}, func(answer *wire.Fetched) {
						if answer.Base.GetPosition() != 3 {
							w.failf("%s offers a backup its log after %v", m, answer.Base)
						}
					})
				}
				then(w, leader, followers[0])
			}, func(p *plan) { p.segmentBytes = 1 << 20 })
		})
	}
}
