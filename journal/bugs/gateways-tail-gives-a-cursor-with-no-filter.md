# A gateway's tail could give a cursor that named no filter

**Found by:** A model that had not written the code, by reading it. No release had it.

**How it showed:** A tail of one gateway now and then gave a cursor that any read would take. A reader that went on from it under another filter was not refused, and silently missed the records that the tail had passed over. The cursor also named no term.

**Cause:** After its last turn, a piece skipped on over other gateways' records. If one had committed since that turn, the tail was beyond the end that it knew of, and a cursor there is made without its filter.

**Fix:** Within a piece, a tail skips only as far as the end that its last turn has checked.

**Test:** `TestAGatewaysTailGivesNoCursorThatForgetsItsFilter` failed without it.

**What else was weighed:** The cursor could ask for the log's end again. But that end may be of a later epoch, against which the reader's history has not been checked.
