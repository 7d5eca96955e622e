# A read by time passed over trimmed records with wrong dates

**Found** in two forms. A black-box test by a model that had not written the code found the first, and the model of random clocks the second.

| Form | How it showed |
| --- | --- |
| The clocks go 150 s ahead, then a day ahead, and are put right | After a trim, a past range left out a record that was dated in it, and `weir read` exited with 0 |
| The clocks go a day ahead, then a day behind, and are put right | After a trim of all but the slow spell, a read of that time passed over the trim |

**Cause.** The state knew only where the dates went back. So a trimmed stretch that ended a year ahead might hold any date of that year, which barred every read of the present. [An earlier fix](range-omits-records-after-slow-clocks.md) got round that by ignoring the whole stretch, its right dates too.

**Fix.** A trimmed stretch counts again for every range that it may hold a date of. To keep the present readable, the checkpoint lists the 64 largest leaps forward of the dates, and the reader divides trimmed stretches at them. Each leap is a fact that only narrows a stretch, so a validator that lacks one says `trimmed` more often, and is never wrong. The list is an optional field outside `Cluster`, so old logs replay to the same state, and earlier releases ignore it.

One exception stays. A range with no `until` that has begun ignores a trimmed stretch whose dates are all still ahead.

**Weighed and not built.** The leader could date one batch a millisecond back before a leap, which release 0.3.0 would record as a step. That needs a batch to carry it, and a leader that outlasts the jump.

**Cost.** The checkpoint grows by up to 1.5 kB. If a spell of fast clocks lies behind a checkpoint of 0.3.0, reads by time need `from` from its trim until the present has passed its dates.

**Tests.** `TestWrongDatesDoNotHideATrim` has both forms, with the leaps known and forgotten. `TestARangeHoldsAllThatWasWrittenInItOrReportsATrim` has clocks of both signs on trimmed logs again, in 1,000 histories. Both fail on the old reader. `TestATrimmedSpellOfFastClocksLeavesThePresentReadable` holds the other side. Both scripts passed on real processes.
