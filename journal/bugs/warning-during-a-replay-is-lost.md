# A rolled-back voter forgot a warning that came during its replay

**Found** by the simulation, in seed 7002718 at b4e4e10.

**How it showed.** A voter started on a snapshot. A peer's note showed that, but the peer was cut off half a second later. The voter kept its Raft ID and campaigned.

**Cause.** Since [a removed validator was believed](removed-validator-is-believed.md), a starting validator ignores every peer until it has replayed its log. The warning came only during that time.

**Fix.** It keeps the names of the peers that warned it, and acts on those that the replay does not show to be removed (`node/recall.go`). That costs nothing.

**Test.** `TestAWarningThatComesDuringAReplayIsHeededAfterIt` failed without the fix. The seed passes with the fix applied to that commit.

## Its test today

A validator no longer relies on a peer's warning, since it must [prove its own disk](../proved-disks.md). `TestARolledBackVoterErasesNoWriteWhileItsOtherHolderIsDown` and `TestASnapshotOfAVoterThatWasAloneLeadsNobody` start a snapshot that hears no warning at all. With `trust_own_disk` the harm is possible, as the manual says.
