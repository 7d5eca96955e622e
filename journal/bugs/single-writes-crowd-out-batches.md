# A flood of single writes crowds out light gateways' batches (open)

Found by the project's own checks of a release. On an idle machine the light gateways committed [66% and 72%](../known-issues-tried-again.md).

## What was tried

The suspected cause was that a batch is refused for the wait at the signature checks, or by chance on swamped cores, whatever its rank. A trial build spared a gateway that is lighter than most from both. The machine was too crowded for the script's 20,000 requests a second, so the flood was scaled to what the core could read.

| Light writes that committed | As it is | The trial |
| --- | --- | --- |
| From the flood's start, at 4,000 and 7,000 a second | 75%, 47%, 100%, 87% | 81%, 86%, 81%, 93% |
| From four seconds into it, at 9,000 | 100%, 98% | 96%, 84% |

That is no gain, and it was dropped. A trace of each refusal showed two other causes.

- **The onset.** All twenty batches come in the flood's first instant, when they are the heaviest that the validators have seen. Limiting begins while they are checked, and no gateway has savings yet, so they are cut off at a bucket's depth. That is one round of the script's three. The manual allows refusals as a rush begins.
- **A flood beyond the cores.** From 12,000 a second on that core, the flooders timed out and connected again, and the batches waited for connections among them. Goodput fell from about 6,000 to 300 a second. That is [the flood of the cores](flood-of-the-cores-gives-timeouts.md), and a batch cannot be told apart before it is read.

`test/known/bugs/single-writes-crowd-out-batches.py` shows it.
