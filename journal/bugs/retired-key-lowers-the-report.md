# A retired key could lower its gateway's report

**Found by:** A model that compared the manual with the code.

**How it showed:** From the code, whoever held a retired key could make the status say that one transfer waited where thousands did.

**Cause:** The report of a write that is rejected as `retired_key` counts, so that an outbox with an old key shows in the status. It replaced the gateway's row like any other.

**Fix:** Such a report can only raise the figures of the row that it replaces, and takes no other's place.

**Test:** `TestARetiredKeyHidesNothingThatWaits` failed without it.

**Cost:** The count of an outbox with a retired key does not fall until it has the new one.
