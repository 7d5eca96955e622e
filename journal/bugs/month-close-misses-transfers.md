# The steps for closing a month missed transfers

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** `weir status` showed nothing waiting, while an outbox held a `lost` transfer of the month, or a gateway's second outbox held 20 that waited.

**Cause:** Reports counted only waiting transfers, and a gateway has one row, which the last report overwrites.

**Fix:** Reports now count `lost` and `too_old` transfers, with their age. The status still cannot show a second outbox, since a report does not name its sender. The runbook now has the operator ask each outbox of such a gateway. We considered holding the worse of two reports for a while, but that only guesses how long a second writer may be quiet.

**Test:** `TestTheClusterHearsOfALostTransferUntilItIsPutAgain` failed without it.

**Cost:** A gateway shows as waiting, or as silent, until such transfers are put again or pruned.

**The second outbox, later:** A report now names its source, which is a number from the folder's secret. A validator keeps up to 16 rows for a gateway and adds them up, and passes the source on to its peers. A report with no source is replaced by any later one, as before, so the upgrade of an outbox leaves no row behind. `TestTheOutboxesOfOneGatewayAddUp` and `TestTheStatusCountsWhatWaitsInEachOutboxOfAGateway` failed without it. An outbox that is given up with transfers waiting now stays `Silent` until the validators restart.
