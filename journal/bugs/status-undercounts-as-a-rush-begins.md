# The status counted too few waiting writes as a rush began

Found by the project's own checks of release 0.3.0.

## How it showed

In a rush of twice what the disks take, the status counted 1,063, 2,033, 3,190 and 4,011 writes in its first seconds. A second before each, 1,182, 2,358, 3,556 and 4,773 had waited. At full size the count was up to 88% low.

## Cause

A gateway's count travelled only with a write that committed, since nothing else showed that it was the gateway's own. At the onset the heaviest gateways are paused for seconds, while their counts grow fastest.

## Fix

A gateway that a pace holds back sends the signed [check-in](idle-outbox-misses-a-recovery.md) that an idle outbox already sent. It does so when its last report is 0.4 s old, and its count has grown by a tenth and by at least 8. The rule is `pace.CheckIns`, which the Go client, the load generator and the model share. The TypeScript client has a copy. Validators are unchanged.

The same case then counted 1,704, 3,004, 4,014 and 5,172, against 1,207, 2,391, 3,622 and 4,811.

Taking reports from refused writes would let anybody spoil any row, and would not help during a pause.

## Tests

`TestTheWaitingCountIsRightSoonAfterARushBegins` in the model now judges from the first second. `TestAGatewayThatARushPausesReportsItsGrowingOutbox` and its TypeScript twin check the clients.

## Cost

In the model of month-end, about 130 check-ins a second over the first seven seconds, beside 45,000 writes. None is sent in an outage that begins outside a rush. A gateway with a client of its own, or of an earlier release, is counted as late as before.
