# Gateways that had drained stayed in the status with writes waiting

Found by a black-box test by a model that had not written the code.

**How it showed.** A follower paused during a short rush behind nginx. Every write committed, and 30 s later the status still listed two to five gateways as `Silent` with writes waiting.

**Cause.** The last report to count need not be the last that was sent. A request that a proxy holds up and resends arrives after later ones, and a duplicate's report does not count. We did not trace which it was in each run.

**Fix.** Once nothing waits or is in flight, a client checks in if it has reported waiting writes, and any request was a duplicate or took over 0.4 s. The call waits up to 0.25 s for that, since the program may exit next. It is one attempt, so a check-in that meets a fault too leaves the old count until the gateway's next write.

With that alone the case still showed in two runs of seven, now with counts from the rush's height. nginx holds a check-in that went to the paused validator for 6 s, and then resends it. So a validator no longer counts a resent check-in, unless it says that nothing waits. The case then passed in eight runs of eight. A proxy that resends without saying so can still leave an old count.

**Tests.** `TestAGatewayThatHasDrainedSaysSoIfItsReportsAreInDoubt`, its twin in the TypeScript client, and `TestAResentCheckInCountsOnlyIfNothingWaitsAndNoReportIsNewer`.

**Cost.** One small request, and up to 0.25 s in one call, after such a fault.
