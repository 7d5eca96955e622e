# A rejoin beside a full minority stopped all commits

**Found** by a black-box test by a model that had not written the code.

**How it showed.** Two of five disks were full, and a third validator was replaced. After its promotion nothing committed, not even a trim.

**Cause.** A validator that is nearly full holds entries back if the others have a majority with room. It counted them by the roster, which already named the new Raft ID. During the swap Raft also needs a majority of the old IDs, and so needed a full one.

**Fix.** It holds entries back only if each half of its own Raft configuration has such a majority too (`node/upkeep.go`).

**Cost.** During a swap, a full validator may use some of its spare space.

**Test.** `TestAValidatorRejoinsBesideAFullMinority`, in the simulation, failed without the fix. The first script passes.
