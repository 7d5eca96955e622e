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
| **Check in first** | Chosen. It is exact, and changes no format. |

## Test

`TestOrderHoldsFromTheMomentThatADeadlineIsOff` failed without it.

## Cost

Under a deadline, a transfer that is sent beside others leaves one or two check-ins later. Each is a round trip to a validator, and that one's to a majority. `--ordered=false` avoids the wait. We did not time it.
