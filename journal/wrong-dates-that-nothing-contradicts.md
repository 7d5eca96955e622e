# Wrong dates that nothing contradicts

**Found** by black-box tests by a model that had not written the code. These three are open, and each has a script in `test/known/bugs`. In each, a read by time goes by the dates that the records carry, and so leaves out some that were written in the range.

| Script | The same log and answer come from this history too |
| --- | --- |
| `clocks-behind-from-the-founding` | Right clocks, and a log that was quiet for a day |
| `clocks-wrong-for-longer-than-their-error` | Right clocks, with each record written when it says |
| `last-wrong-clock-omits-records` | The same read a moment earlier, while every clock was still wrong |

**Why no rule mends them.** A validator has no source of time but the voters' clocks. Two histories that give it the same readings get the same answer, and for one of them that answer is wrong. To be safe in both, every range would have to hold every record, and never be `done`.

**What could narrow them, and why it was not built.**

- A running validator sees a sudden jump against its monotonic clock, and could write that in the log. But clocks are often put right by a reboot, or slewed by a time service, and neither shows as a jump. Nor does a jump say which side of it was right. A log whose first minute was dated 1970 would give all of that minute in every range up to the jump, which is harmless. But a validator that boots slow and is then set right would put all earlier history in doubt by the same amount. It also needs a new level of the log.
- Each page could wait for fresh readings of a majority's clocks. That closes only the one-way delay after the correction, out of a spell of over a minute in which the same read gets the same answer. It would end reads with `min_position` on a validator that is cut off.

The manual promises the recorded time in these cases. A period that must be exact is closed by position.
