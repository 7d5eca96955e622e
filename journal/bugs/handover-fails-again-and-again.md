# On slow disks, a leader whose disk hung failed to hand over

Found by a black-box test by a model that had not written the code.

## How it showed

With syncs of 600 ms in a rush, a leader whose disk hung tried to hand over every 3 s, and still led after 40 s.

## Cause

Raft gives a successor one election timeout to store the log, and flow control keeps more than that waiting at such disks.

## Fix

This is only partly fixed. Every handover now waits for four of the successor's syncs and round trips, so the first attempt succeeds. It still took 12 s, where 5 s are promised. In the simulation, 7 s of that pass before the leader blames its own disk, since that must be four times slower than the median.

## Test

`TestOnSlowDisksALeaderWhoseDiskHangsHandsOverAtTheFirstAttempt`, in the simulation, which failed without the fix. `test/known` still shows the 12 s.

## What else was weighed

A lower limit, of twice the median and a second, was tried and undone. It took the simulation from 11 s to about 7, but the first script only from 9.3 s to 8.9. With syncs of 2 s everywhere, it would also blame a leader that is starting a new file. In the simulation, the successor then needs about 2 s to store the log and 2 s to be elected, so no limit reaches 5 s.

## Cost

No writes are taken while the successor catches up.

## A second look

Four more runs took 8.5 to 11.3 s, and a fifth 5.6. In the four, the leader blamed its disk after 4.3 to 7.3 s, and the handover then took 3.6 to 4.0 s, for the successor's backlog and the syncs of its election. Before the hang, the healthy leader's own delay reached 2.7 s, beside a median of 1.3 to 2 s. To meet 5 s it would have to give up after 1 s, and so would every healthy leader on such disks. A fix needs a shorter queue at slow disks, which costs their rate.

## A second attempt

A trial build blamed the leader's disk once it had waited 1.5 s, and half as long again as the median. In four runs of six, `weir found` then gave up, with the lead changing hands on healthy disks. In a fifth, leaders began five handovers before any disk hung, and the real handover took 9.6 s. The sixth took 6.8 s. So even a limit that unseats healthy leaders does not reach 5 s, and it was not kept. Without it, four runs were all set up, and took 6.7 to 9.9 s.

## A third look

Eight takeovers took 5.7 to 7.3 s. The leader blamed its disk after 2.6 to 3.9 s, and the handover took another 2.4 to 3.4 s. Two ways to overlap those were weighed, and neither was built. The leader could stop proposing once one sync outlasts two usual ones, but in a rush that is under a second before it is blamed. The followers' delay would then fall too, and with it the limit that protects a healthy leader. The successor could campaign before it has stored the log, which saves one sync. By calculation the two together leave 4.5 to 5.5 s.
