# `weir leader move` waited for a handover that had been given up

Found by a model that had not written the code, as it repeated the test of an upgrade with single processes stopped now and then.

## How it showed

The successor was stopped for 0.55 s just as the handover began. The command waited its whole 30 s and exited with 3, though the successor had long been well again. On three idle validators, a successor that was stopped for 1.2 s showed it three times of three.

## Cause

A leader gives a handover up when its successor goes out of reach, so that writes do not wait for it. The command asked once, and then only watched.

## Fix

While it waits, the command asks again 3 s after it last asked, unless a handover or an election is under way. A new handover would cost a slow successor its election. The same three tries then ended with the right leader, in 3 to 4 s.

The leader could have remembered the wish instead. But it would then need its own end for that wait, and a leader of 0.6.0, as in that test, would still forget.

`weir leader prefer` and a removal are stored in the log, so a leader already tries those again.

## Test

`TestAMoveIsAskedForAgainOnceItsHandoverIsGivenUp`.
