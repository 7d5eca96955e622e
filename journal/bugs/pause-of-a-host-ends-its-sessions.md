# A pause of a validator's own process ended its sessions

Found by a model that had not written the code, as it traced a chance failure of the tenfold flood. Release 0.6.0 has it.

## How it showed

Every process of `TestTenfoldFloodKeepsTheDiskBusy` was stopped for 0.5 to 0.6 s, 14 times, as a busy host does. There was no election, but 1,552 writes were answered `leader_lost`, and 4,954 `no_leader`. Those answers were true, and needless.

## Cause

Raft and the table of peers excused a pause of their own process, and sessions did not. After 0.4 s of standing still, each end gave the session up before it had read the messages that were waiting.

## Fix

`peers.Pauses` remembers when a goroutine stood still, and both ends take those pauses out of a session's silence.

| Option | Verdict |
| --- | --- |
| Excuse every gap between the ingress's turns, which the loop gives it | An independent check of this on 0.6.0 rejected it. A loop that stalled for 12 s passed for a pause, and writes waited 9 to 11 s. Pauses of 90 ms, one after another, kept a dead session for ever. |
| A longer timeout for sessions | Every real failure would be noticed later. |
| **A tick of the ingress's own, every 25 ms, and at most 2 s excused of one silence** | Chosen. A stalled loop ends the session after 0.4 s as before, and pause after pause ends it within 2.5 s. |

It costs 40 wake-ups a second. A validator that pauses while its leader dies may answer up to 2 s later, which is within the 5 s of a write.

A follower that alone is paused for over 0.4 s still loses its session, since the leader cannot tell it from a dead one. A leader that alone is paused is still replaced.

We looked at every other wait by which a validator blames something, and found [two more](pause-of-a-host-causes-an-election.md).

## Test

Each of these failed with its part of the fix taken out.

| Part | Test |
| --- | --- |
| The ingress's end | `TestAPauseOfItsOwnProcessEndsNoSession` |
| The leader's end | `TestAPauseOfTheLeaderClosesNoSession` |
| The limit of 2 s | `TestPausesHideADeadSessionOnlyBriefly` and `TestPauseAfterPauseKeepsNoDeadSession` |
| The ingress's own tick | `TestTheIngressHasItsTurnsWhileTheLoopStalls` |
| Both ends, in a simulated cluster | `TestAPauseOfTheWholeHostCausesNoElectionAndNoDoubt` |

The flood then passed with 22 pauses of 0.4 to 0.6 s.
