# One repeated payment held up a gateway's expiries for half a minute

**Found by:** A model that had not written the code, in a record of two outboxes with a deadline of 3 s, on slow disks under overload. No release had it.

**How it showed:** The outboxes showed overdue payments as `waiting`, and sent no voids, for 23 and 41 s after the load had ended. No answer was wrong.

**Cause:** A question about fates takes a turn from the gateway's budget of lookups if the log may hold any of its IDs, as when the other outbox has paid one. With no turn the whole question failed, and the client asked again with the same ID and ever more beside it. Four lookups that had waited for the same syncs were each charged in full, which left debts of up to 34 s.

**Fix:** With no turn, a validator answers the IDs that it knows from memory, and calls the rest `open`. A gateway's debt stops at what one slow lookup can leave, so it waits 8 s at most.

**Test:** `TestAnIDThatNeedsALookupHoldsUpNoOthersExpiry` and `TestLookupsThatWaitForOneSyncCostAGatewayAsMuchAsOne` failed without it.

**What else was weighed:** Questions could have a budget of their own, but they read the same disk. A payment that does need a lookup still waits for the budget, and an outbox's voids can wait behind one that has lost to a payment.
