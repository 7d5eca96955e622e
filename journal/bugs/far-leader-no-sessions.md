# A leader over 200 ms away left the other validators refusing every write

Found by a black-box test by a model that had not written the code.

## How it showed

Four validators shared a site, and one was a round trip of 220 ms away. A routine restart handed it the lead. The four then refused every write for as long as it led, while the status said that all was well.

## Cause

The election timeout suits the round trip to a validator's nearest majority. Waits for one particular peer went by it too. An ingress asked for a session anew every 200 ms, and took only the answer to its newest request.

## Fix

Every fixed wait between validators was gone through.

| Wait | Was | Now |
| --- | --- | --- |
| For a session's first grant | Half a timeout | Two round trips to the leader more |
| The leader's, for a session's next message | A timeout | One round trip to that peer more |
| A read barrier: 0.5 s for an unknown gateway or token, 2 s for a restore's question, 3 s for a read | Fixed | Four round trips more, to the leader or to a majority |
| For a silent leader | Up to a timeout | Longer by as much as the leader is farther than a majority, since it sends fewer heartbeats |
| A voter's, for its candidate to win | Half a timeout, and three syncs | One round trip to the candidate more. Without it, the lead could not be moved to a site 450 ms away. |
| For a successor to store the log | One timeout, or 2 s if it was named | Four of its round trips and syncs more |
| For a successor to campaign | Two timeouts | One of its round trips and syncs more |
| A shutdown | Five timeouts | Four round trips to the farthest voter and six syncs more |
| For a relayed entry that is asked of the leader | A timeout | One round trip to the leader more |
| The lag at which a link counts as thin | Distance counted up to a timeout | The link's shortest round trip always counts |
| Silence on a link, or of a leader's grants | One to three timeouts | Unchanged: messages come at a steady rate, whatever the distance |
| Connecting (1 s), a handshake (5 s), a write (5 s), a command (10 s), being current (1 s) | Fixed | Unchanged: each allows for 600 ms |
| A fetch | 3 s and four round trips, doubling | Unchanged |
| A starting validator's, for notes from beyond a majority (300 ms) | Fixed | Unchanged: the distance is unknown before there is a link, and a late note is still acted on |

A leader that picks its own successor now also prefers a near one.

## Test

`internal/lab/sim/far_test.go` plays three and five validators with one at 220, 450 and 600 ms: a far follower, a far leader, a move under load, barriers, and a thin link. Each failed without the fix. The waits for a shutdown at a distance and for a relayed entry have no test of their own.

## What else was weighed

A timeout that suits the farthest peer would slow every election and failover at the main site. Taking a late grant for an earlier request would revive a session that the next request has fenced.

## Cost

The followers of a far leader take one round trip longer to give it up. Above a round trip of about 850 ms a validator never counts as current, as before.

## Its test today

`TestEveryValidatorTakesWritesUnderAFarLeader`, in that file, has the case that first showed.
