# Credit from commits

## The problem

Nine validators can check about 150,000 signatures a second and finalize about 40,000. Month-end offers 90,000 for forty minutes.
Anything that admits work at the speed of checking gathers 50,000 writes a second. Once the wait passes the gateways' timeout, each write that commits is one that nobody is waiting for,
and its retry is already in the queue. The cluster is then busy and useless, and stays so after the rush.

## What other systems do

This comes from a survey of their code and documents made before the design. We did not reread those sources for this page.

| System | Watches | When full | Why that is not enough here |
| --- | --- | --- | --- |
| etcd | Committed minus applied | Refuses | A slow commit never opens that gap. |
| NATS JetStream | Its inbound queue, 100,000 messages | Refuses | The queue holds seconds of work, so refusals and answers both come late. |
| CockroachDB | Bytes not yet on every live follower; later, on a quorum | Queues | The writer waits in silence. Tokens kept as counters have leaked. |
| MongoDB | The age of the majority's commit point | Queues | It reacts in seconds, and a rate with a floor is no bound. |
| TigerBeetle | Uncommitted batches | Drops silently | No refusal and no hint. |
| Kafka quotas | Each client's byte rate | Mutes the connection | Fixed limits, and a proxy's connection is everyone's. |

Those that watch the commit point make the writer wait. Those that refuse watch some other stage.

## Batching, pipelining and admission

- **Batching sets the capacity.** A sync costs a fixed time plus its bytes. With 2 ms fixed, a 20 ms cycle uses 90% of the disk and a 40 ms cycle 95%. So capacity is not a number to configure: it depends on how much is let in.
- **Batching also sets the wait.** A write waits for the sync under way, then for its own: one to two cycles. A p99 under 100 ms therefore caps the cycle near 45 ms, and goodput near 96%.
- **Pipelining keeps the disk busy** while acknowledgements travel. On one site, two batches in flight are enough. Across 80 ms the window must hold two round trips as well.
- **Group commit hides the floor.** Every delay grows with the window, so a controller that takes the least delay seen as its base runs away. The base needs a probe of an empty pipeline.
- **A queue is not a buffer here.** About 3,000 writes in flight fill the pipe. More only adds delay.

## What follows

1. Use a window, and free it only at commit. It shuts by itself when commits stop.
2. State credit as a limit against numbered writes, so a lost or repeated message cannot leak it. Tie it to a session that dies with the term.
3. Keep a fixed bound beneath the adaptive window, split by validator, so that it needs no agreement during a partition.
4. Refuse before verifying. Charge a gateway only after.
5. Key fairness on the signed gateway name. Every validator reads the log, so each knows every gateway's use without gossip.
6. Only gateways retry. A validator that resends is the feedback loop that keeps an overload alive.
7. Hint a pace for the whole gateway, not a time for one write. With a time alone, the gateway returns with its whole outbox.

[The flow laws](flow-laws.md) has the measurements behind the constants.
