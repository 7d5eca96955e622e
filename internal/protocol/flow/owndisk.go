package flow

// ownDisk is the leader's. It shows the one change that capacity hides: slower syncs on a faster disk.
// The other disks may differ, and a busy host lengthens syncs too, so it only calls for a dip. Times are in seconds.
type ownDisk struct {
	emptySync float64
	// It calls for none for quietFor. Each doubles the next such pause, which is slowly forgotten.
	quietFor, pause float64
}

func (o *ownDisk) hear(elapsed, emptySync float64) {
	if o.emptySync, o.quietFor = emptySync, o.quietFor-elapsed; o.quietFor < 0 {
		o.pause *= kept(elapsed, dipEvery)
	}
}

func (o *ownDisk) callsForDip(c *capacity) bool {
	slower := *c
	slower.fixed, slower.disks.slowestSync = o.emptySync, 0
	return o.quietFor < 0 && slower.wait() > dipChange*c.wait()
}

// seemsFarQuicker is for the end of very slow syncs, which a rush hides by filling the queue that they were given.
func (o *ownDisk) seemsFarQuicker(c *capacity) bool {
	return o.quietFor < 0 && c.limiting && c.fixed > slowSyncWait && o.emptySync > 0 && 2*o.emptySync < c.fixed && c.recent.busy > 0
}

func (o *ownDisk) onDip() {
	o.pause = clamp(2*o.pause, 1, dipRarely)
	o.quietFor = o.pause
}
