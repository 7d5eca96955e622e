# A leader that woke from a pause ordered overdue payments

**Found by:** A model that had not written the code, in a record of five validators among pauses and partitions. No release had deadlines.

**How it showed:** A payment with a deadline of 2 s was ordered 1.2 s after that. The leader had been paused, and then cut off. In a run with 17 such faults, the check for overdue payments failed 78 times, and 732 records were dated over 200 ms before they were sent. No answer was wrong, since nobody had been told `expired`.

**Cause:** A peer's clock was known only from its latest pulse. The pulses that had waited through the pause made every peer's clock seem as much behind, and so the agreed time went back until newer ones came.

**Fix:** A pulse that shows much less than the last one is taken to have been held up, unless it cannot have been under way for so long. The earlier reading then stands (`noteClock` in `internal/protocol/peers`). Three runs with 48 such faults then had no overdue payment and no early date.

**Test:** `TestAPulseThatHasWaitedDoesNotSetAPeersClockBack` failed without it.

**What else was weighed:** The leader could judge by the log's last date, but that may be from clocks that were wrong. Keeping the agreed time itself from going back would let one fast clock hold it ahead.
