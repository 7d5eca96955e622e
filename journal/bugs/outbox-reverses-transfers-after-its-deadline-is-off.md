# An outbox went on reversing transfers after its deadline was taken away

A model that had not written the code found it. No release had it.

## How it showed

After `weir gateway deadline shop off`, refunds committed before their charges. That lasted until the outbox's next check-in, which is up to 30 s when it is idle and minutes when it is busy.

## Cause

Under a deadline the outbox sends the newest first. It went by what it had last heard, and no answer to a write says that a deadline is gone.

## Fix

Before a transfer may pass another, the outbox checks in, and that check-in must have begun after the transfer was accepted. One check-in covers every transfer that is stored by then. A lone transfer needs none, and neither does an outbox with `--ordered=false`.

| Option | Verdict |
| --- | --- |
| Tell it in each write's answer | The first batch is already reversed by then. |
| Trust a deadline for a few seconds, and have the command wait that long | It costs no round trip, but rests on timers at both ends, and on every caller of the API waiting. |
| Have each write state that it assumes a deadline | It is exact and free, but changes what is signed, in both clients. |
| Check in first, and wait for the answer | It is exact, and we built it first. See below. |
| **Check in first, and wait for a twentieth of the deadline** | Chosen. It changes no format. |

## What failed

Another model that had not written the code broke the first version in two ways. Behind the shipped proxies, one hung follower held the check-in for over five seconds, and 52 to 71 of 400 payments expired, where 0 or 1 had before. In a flood, validators turned the check-in away, and about 100 of 240 verdicts came late, by up to 12 s. With the bounded wait, none of 400 expired, and no verdict was a second late, in one run each.

So an outbox whose check-ins get no answer still goes by its last word. So does a far one with a short deadline: at 80 ms and 1 s, the first refund passed its charge. That is [a known issue](../../docs/known-issues.md). Having each write state what it assumes would end it.

## Test

`TestOrderHoldsFromTheMomentThatADeadlineIsOff` failed without it, and `TestACheckInThatHangsCostsPaymentsATwentiethOfTheirDeadlineAtMost` failed on the first version.

## Cost

Under a deadline, a transfer that is sent beside others leaves one or two check-ins later. Each is a round trip to a validator, and that one's to a majority, and lasts a twentieth of the deadline at most. `--ordered=false` avoids the wait. We did not time it.
