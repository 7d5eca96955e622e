# A byte that was zero by chance hid damage to the last write

**Found** by a black-box test by a model that had not written the code.

**How it showed.** An acknowledged append began on the last byte of a sector, and that byte of a checksum was zero. After a power cut and one bad byte in its payload, the validator took it for torn, and helped a shorter log to win. The same happened when a sector lost its only set bit.

**Cause.** Start-up took any empty part of a sector for a tear. It could not know what had been written there.

**Why the bytes cannot be left out of it.** With one sync, an append that was synced and one that was not leave the same trace. A bare majority must elect a leader after a power cut, so not every cut tail can cost a vote. A second sync failed the fault tests with slow disks ([the first attempts](damaged-tail-is-cut-off.md)). So a tear must be told by its bytes. What could go is the guess at what those bytes had been.

**Fix.** The writer now states that, in the same write and sync (`logstore/preface.go`).

- A preface gives the append's end, so a short file is a fact. Before, rubbish in the last header could pass for one.
- It lists the sectors with fewer than eight bytes that are not zero, and those bytes. Such a sector is restored, and is never evidence.
- The closing frame is padded, so that no append has fewer than eight bytes in a sector.

An append is torn if the file ends before it does, or a sector that is not on the list is empty. All else is damage. The second sync for zeros is gone.

**Format.** A preface is a state frame and the padding a longer uvarint, which every earlier release reads. So the version stays 1, and a validator can go back.

**What is left.** Damage that empties a whole sector of the last append, or all of the append's eight or more bytes in it, is the same as a tear. An append by an earlier release has no preface, and is judged by its first bad frame alone, with [the search for one wrong bit](bad-bit-in-an-old-append-passes-for-a-tear.md).

**Cost.** About 39 bytes for each append, and a few more for each sparse stretch. A file system that leaves rubbish at a power cut now costs the vote.

**Tests.** `TestNoBadByteInTheLastAppendPassesForATear` and `TestNoPlaceInASectorHidesABadByte` fail without the preface and the padding. `TestATornAppendLeavesNoTailCut` holds the other side, now with sparse payloads too. The first script passes with `--sparse`. Its other form waits for an append on a sector's last byte, which no longer occurs, so it was run with the append as close to the end as it can be.

**Older tests that changed.**

- `TestCostOfWriting` allowed 64 bytes of framing for an append, and for a while allowed 96. It again holds all but the preface to 64, and takes 61. The preface, which is this fix's cost, has a limit of its own, of 32.
- The two schedules that use `trimAlone` need the peers' first file to stay open through the founding. Prefaces filled one of 2 KiB, so the peers trimmed too, and the schedule then destroyed every copy of some IDs. They use 4 KiB, and now fail if a peer has trimmed.
