# Refusal by rank

## The problem

In 0.2.0 one steered number, the fair rate, decided who was refused and also how fast obedient gateways sent. A refusal pauses a whole gateway and so hides its demand, and the leader steered by guesses. Too high a rate fed flooders, and too low a rate idled the disks.
One gateway alone got 26,600 writes a second from disks that take 44,000. Each mend added a case, and there were 81 constants. A lull in a rush also lifted the rate, so the gateways that returned were queued and not refused.

"The model" below is `test/rush`, in simulated time. "Capped" is nine separate 4-core virtual machines whose disks were held to 11 MiB/s from outside.

## Options

| Option | Result |
| --- | --- |
| Solve for the share, from attempts and the reported outboxes | In the model, 42,000 to 44,000 for one heavy gateway, but 36,500 in bursts. Without reports its p99 was 235 ms. |
| A fair queue at the leader | In the model, 4,500 for 8,100 with eight gateways, and refusals up to 0.7 s late. The backlog is in paused gateways, so no queue of ours can keep the disks busy. |
| **Refuse by rank** | Chosen. Its prototype gave 44,200 for one gateway on real processes. |

A write's *rank* is the logarithm of what its gateway has written lately. Every 10 ms the leader sums the demand by rank, and finds the *cut* below which it fits. The cut has no memory and no gain, so it is right at the first step. The fair rate remains as advice, steered by one plain loop.

The capacity line and the dip of [the flow controller](flow-controller.md) stayed.
