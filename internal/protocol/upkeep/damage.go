package upkeep

// damage is that of the files other than the log: the ID index and the saved state count as one each.
type damage struct {
	waiting int
	repairs uint64
}

// Damage is how many of those await repair, and how often one has been repaired.
func (u *Upkeep) Damage() (waiting int, repairs uint64) {
	return u.damage.waiting, u.damage.repairs + u.options.Log.Mends()
}

// OnStateLost notes that a start found no usable checkpoint. Install is the repair.
func (u *Upkeep) OnStateLost() { u.damage.waiting = 1 }

func (u *Upkeep) watchDamage() {
	waiting := 0
	for _, damaged := range []bool{u.index.AwaitsRepair(), u.checkpoints.damaged} {
		if damaged {
			waiting++
		}
	}
	u.damage = damage{waiting, u.damage.repairs + uint64(max(u.damage.waiting-waiting, 0))}
}
