# A check-in that nginx had held up hid a newer backlog

**Found by:** A reading of the [fix for drained gateways](drained-gateways-stay-silent.md). We then showed it on real processes.

**How it showed:** An idle outbox behind the shipped nginx checked in while a follower was paused. It then took 300 transfers, reported its backlog, and was killed. Six seconds later the status said that nothing waited there, in three runs of six. It should have listed the gateway as `Silent`, and operators close a month by that.

**Cause:** nginx holds a check-in for 6 s before it resends it. A resent one counted if it said that nothing waited, even over later reports.

**Fix:** It now counts only if the report that it replaces is at least 6 s old, and so came before it. The case then passed in twelve runs of twelve, and the drained gateways' case still passes.

**Test:** `TestAResentCheckInCountsOnlyIfNothingWaitsAndNoReportIsNewer` fails without it.

**Cost:** A last check-in that is resent sooner, as when its validator dies with it, does not count. The gateway is then `Silent` with an old count until its next report. A proxy that holds a check-in for longer, or resends it without saying so, can still hide reports until the next one.
