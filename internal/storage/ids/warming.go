package ids

// Warming reports that filters or held runs, which a restart has lost, have yet to be read back.
func (x *Index) Warming() bool {
	v := x.view.Load()
	return v.toLoad != nil || v.toRebuild.run != nil
}

// Awaited reports that lookups are failing, or reading in vain, for lack of those.
func (x *Index) Awaited() bool {
	v := x.view.Load()
	return x.loadDue(v) || v.broken.run != nil && v.broken.run.wanted.Load()
}
