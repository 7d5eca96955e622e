# A payment could follow a floor just after a gateway's first deadline

**Found by:** A model that had not written the code, by reading it. No release had it.

**How it showed:** In a scripted leader, a payment took its place behind a floor that covered its ID. A validator that had applied only the floor would have called it `expired`.

**Cause:** The leader tests no payment of a gateway that has never had a deadline, and goes by the state that it has applied. Another validator can apply the gateway's first deadline sooner, and ask for a floor. If some other gateway had a deadline, the leader proposed that floor, and did not heed it.

**Fix:** The leader refuses a request for floors until it has applied a deadline for each gateway in it. The senders ask again.

**Test:** `TestNoFloorIsProposedForADeadlineThatTheLeaderHasYetToApply` failed without it.

**What else was weighed:** The leader could look for a proposed floor for every gateway's payments. That would cost its one loop a lookup for each write, as soon as any gateway has a deadline.
