# If the disks fill during a rush, the rush never ends: expired IDs are not freed, a trim frees nothing for minutes, and the cluster stays stopped (open)

Found by a black-box test by a model that had not written the code.

**Steps.** Run three validators on small tmpfs disks, with a retention and the default `--remember-ids`. In a rush, let the disks reach the mark at which they count as full, and then end the load. Run `weir retention --remember-ids 5s`, which would free twice the space that is lacking.

With `--trim` there is no retention, and files and spans have their default sizes. The operator follows the runbook, and trims 1,100,000 of about 1,200,000 records.

**Expected:** the space is freed, and writes resume in seconds.

**What came:** 90 s later writes still got `no_space`, no ID had been freed, and the idle cluster still said `over_capacity`. It showed in 4 of 4 runs. In the control the rush ends before the disks fill, and writes resumed in 6 s (3 of 3).

With `--trim`, writes resumed after 145 s and 144 s, against 12 s and 11 s in its control.

**Cause.** `Controller.Advance` (`flow/controller.go`) does not steer while `Stopped`, so `pace.limiting()` stays true for as long as `no_space` lasts. Every grant carries that, and `keepUp` (`node/upkeep.go`) hands it to upkeep as `Rush`. So `calm` is never true. Forgetting is spare work (`toForget` in `ids/work.go`), and never runs. Sealing for a trim gets only what new records earn, or one step of 192 KiB a second. Each waits for the other: the rush ends only after `no_space`, and that only after the rush.

**Elsewhere,** by reading: the scrub, the check of state files and the archive's scrub stop too. `Reader.SetRush` makes an exception for a validator that is short of space, but upkeep does not.

**Fix.** Let the rush lapse while no credit is given, or give upkeep `Rush` only while `Flow.Stopped` is empty. Make forgetting due work on a disk that is short of space.

## Test

`test/known/bugs/disks-that-fill-in-a-rush-never-forget-ids.py` shows it.
