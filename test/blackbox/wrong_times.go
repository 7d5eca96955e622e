package main

// believed reports whether the fault kept the clocks wrong for long enough to date records by them.
func (f fault) believed() bool { return f.Skew.Abs() > agreement && f.length() > agreement }

// trueTime takes the clocks' error out of a record's time, and reports whether it had one.
// A jump may be believed only once it has held for a minute, less the time that it took to set the clocks.
func (f *facts) trueTime(t unixMS) (corrected unixMS, wrong bool) {
	for _, fault := range f.Faults {
		if fault.believed() && (span{fault.Start + agreement - stallTime, fault.End + agreement}).holds(t.instant()-fault.Skew) {
			return t - unixMS(fault.Skew.Milliseconds()), true
		}
	}
	return t, false
}
