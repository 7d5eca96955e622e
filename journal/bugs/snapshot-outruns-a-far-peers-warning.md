# A validator on a snapshot went on before a far peer could warn it

**Found** in a review of the arguments that [a rolled-back voter](rolled-back-voter-erases-writes.md) and [a sole voter's snapshot](sole-voter-snapshot-forks.md) have no fix. Both assume that the peers who know better are out of reach.

**How it showed.** `sole-voter-snapshot-forks --linked --far` cuts nothing, and puts the peers 150 ms away. The validator answered 404 for an acknowledged write, and acknowledged five writes and a revocation that were lost. In the simulation, a voter of three backed a shorter log while the write's other holder was linked, and its first pulse was on its way.

**Cause.** A start waited 300 ms for the voters that it had not heard. A new link takes four and a half round trips to bring a pulse, and a sole voter must first be dialled.

**Fix.** The 300 ms now begin once no link is on its way: every address has been tried, no handshake is unfinished, and every linked peer has been heard (`transport/arrivals.go`, `node/identity.go`). That wait ends 3 s after the folder is opened, or 4 s for a sole voter. A sole voter that other hosts can reach also allows 2.15 s for their next dial.

**Cost.** Nothing if all voters are heard, or the missing ones refuse connections. A start takes about 1 s longer beside a host that does not answer, and 3 s beside a paused process. A cluster of one that listens beyond loopback restarts about 2 s later.

**Tests.** `TestARolledBackVoterWaitsForAFarHolder` and `TestAStartingMajorityWaitsForALinkThatIsBeingMade` fail without the wait. The script passes with `--linked --far`.

## Its test today

A validator no longer relies on a peer's warning, since it must [prove its own disk](../proved-disks.md). `TestARolledBackVoterErasesNoWriteWhileItsOtherHolderIsDown` and `TestASnapshotOfAVoterThatWasAloneLeadsNobody` start a snapshot that hears no warning at all. With `trust_own_disk` the harm is possible, as the manual says.
