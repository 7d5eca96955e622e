# The test of five leader changes counted writes that were never sent

**Found** by `TestFollowerKeepsForwardingThroughFiveLeaderChanges`, in one run of 18 on four shared cores. One change left 2,106 writes `unknown`, where 947 had been in flight. That run did not record its reasons.

**Reproducing it.** It failed once more in 18 such runs, with 4,268 against 399. One session had ended, which left 41 writes in doubt. The rest were the load generator's own timeouts.

**Cause.** A generator that is short of cores falls behind, and gives up a write that has waited half its timeout to be sent. It counted that as it does a write that got no answer. Once the two had different reasons, 16 loaded runs had up to 1,114 writes that were never sent, and none that got no answer. A second end of a session, which was the first suspect, came in none of 170 changes.

**Fix.** The generator reports such a write as `never_sent`. The test leaves those out of its limit, since no validator had them. A write that was sent and got no answer still counts. On a quiet host, as in `scripts/test-timed`, the limit holds for all of them together, as before.

**Test.** Those 16 runs passed. The workload and the limit are unchanged.
