package flow

// trial suspends slack for a moment of a rush. Slack is a part of the usual rate, which is only a guess
// until a rush has tested it, and commits that are held under that rate cannot show that it is too low.
type trial struct {
	running bool
	// before is the usual rate as it began. The catch-up slows the cluster, so a trial may only raise that.
	before float64
	// rushFor is the seconds that a rush has lasted with nothing held back. What that showed holds for trustedFor more.
	rushFor, trustedFor float64
	// A few seconds may have been slow by chance, so their rate is doubted once the cluster seems able to do far more.
	// But so does any full link or cap under slack. So doubts end once one has proved vain, or the rush has lasted.
	doubted, sure bool
}

// advance takes a step of some seconds.
func (t *trial) advance(step float64, c *capacity) {
	t.trustedFor = max(t.trustedFor-step, 0)
	if t.rushFor += step; !c.limiting || c.holdsBack() {
		t.rushFor = 0
	}
	if t.rushFor >= trialLength {
		t.trustedFor = trialEvery
	}
	switch {
	case t.rushFor >= usualMemory:
		t.doubted, t.sure = false, true
	case t.trustedFor == 0 && c.slack == 0:
		t.doubted, t.sure = false, false
	case t.trustedFor > 0 && !t.sure && c.holdsBack() && c.limit() > sameRate*c.usual:
		t.doubted, t.trustedFor = true, 0
	}
	switch due := c.slack > 0 && c.limiting && t.trustedFor == 0; {
	case due && !t.running:
		t.running, t.before, c.queuedFor = true, c.usual, timerNoise
	case !due && t.running:
		t.running, c.usual = false, max(c.usual, t.before)
		if t.doubted && t.trustedFor > 0 {
			t.doubted, t.sure = false, c.usual < sameRate*t.before
		}
	}
}
