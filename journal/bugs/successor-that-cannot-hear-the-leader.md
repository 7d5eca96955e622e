# A leader kept choosing a successor that could not hear it

**Found** by the simulation, in seeds 721619 and 723804 at c4a9681.

**How it showed.** The leader's bulk lane to some voters was cut, and a healthy majority had no service for a minute. The leader tried to hand over every 3 s, always to one of those voters.

**Cause.** Its pulses still arrived, and in a quiet log it looked current. It was near, or had as long a log as any, so it was chosen each time. But a validator ignores a peer that it does not hear on both lanes.

**Fix.** A successor must say in its pulse that it trusts the link (`leader/handover.go`). That costs nothing.

**Test.** `TestWhenALeaderHandsOver` has the case, and failed without the fix. Both seeds pass with the fix applied to that commit.
