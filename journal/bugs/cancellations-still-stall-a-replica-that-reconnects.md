# Cancellations at one replica still stalled the other, unless it was restarted

Found by a black-box test by a model that had not written the code. Release 0.5.0 has it too.

## How it showed

An outbox was cut off with 16,000 transfers, which were cancelled at its replica. When its link returned it sent one write in each round trip, and a new transfer had not committed after 30 s. The script of [the first fix](cancellations-at-one-replica-stall-the-other.md) restarts the outbox, which hid this.

## Cause

After a failure the pacer sends one write at a time until one commits, and it ignored every `invalid` answer.

## Fix

In both clients, `conflict` and `too_old` count for the pacer as a commit does, since the leader has judged the write.

## Test

`TestTheLeadersVerdictOnAnIDEndsAProbeAndRenewsThePace`, and the conformance case "conflicts end a probe and lift a pace". The script is `test/known/fixed/cancellations-still-stall-a-replica-that-reconnects.py`, where the new transfer now commits in under 5 s.

## Cost

None.
