# What the fixes of 0.4.0 cost at month-end

Many of them touch syncs, flow control or a write's path. They were timed together, at `74b2cce` against `3f5b9a9`, in alternating runs on a 32-core machine that ran nothing else. The scenario was `month-end.yaml`, with its phases cut to 10, 40 and 5 s.

| Build | Goodput in the rush | Its p99, ms | The host kept the cores waiting, s |
| --- | --- | --- | --- |
| `3f5b9a9` | 44,817 | 84 | 1 |
| | 44,562 | 84 | 3 |
| | 43,242 | 110 | 253 |
| `74b2cce` | 44,826 | 83 | 1 |
| | 44,118 | 116 | 189 |
| | 44,000 | 106 | 174 |

The median fell by 1%, which is inside the old build's range, and the slower runs of both builds are those that the host held up. Every promise held in all six. The worst validator's memory was 208 to 221 MiB, against 203 to 230.

In the five seconds after the rush, the generator fell behind and the p99 rose to over 600 ms in two runs of the new build and one of the old. The bench calls those three runs not valid. The cause was not traced.

## The later fixes

The preface of each append, the changes to flow control and the other fixes through `18df2bb` were timed in the same way, with `month-end-json.yaml` too. The host kept the cores waiting for under 20 s in each pair of runs.

| Scenario | Build | Goodput in the rush | Its p99, ms |
| --- | --- | --- | --- |
| Random payloads | `3f5b9a9` | 44,476, 44,827, 44,820 | 86, 84, 83 |
| | `18df2bb` | 44,786, 44,732, 44,782 | 84, 113, 97 |
| JSON | `3f5b9a9` | 89,865, 89,893, 89,893 | 85, 84, 85 |
| | `18df2bb` | 89,887, 89,882, 89,899 | 82, 80, 88 |

Goodput is level. With random payloads, the new build's p99 was above the old one's range in two runs of three. The generator again fell behind after the rush in one run of each build, which the bench calls not valid, and the run with 113 ms is one of those. Every promise held in all twelve.

The last of them, through `e967875`, were timed twice more with random payloads.

| Build | Goodput in the rush | Its p99, ms | Runs that were not valid |
| --- | --- | --- | --- |
| `3f5b9a9` | 44,538, 44,832, 44,861, 44,506, 44,804, 44,841 | 84, 83, 87, 84, 85, 84 | 2 of 6 |
| `e967875` | 44,754, 44,837, 44,872, 44,747, 44,824, 44,756 | 90, 84, 83, 127, 84, 91 | 5 of 6 |

The runs that were not valid met [a crowd of retries after the rush](bugs/retries-crowd-in-after-a-rush.md).

## Ordered gateways

Outboxes now send in order, and the lab's load does not. So `6d950a2` was timed against itself, with a change to the load generator that was not kept: every request was an ordered one, and each gateway had one request in flight. The phases were 10, 40 and 15 s, with `batch: 4096`, in three alternating runs.

| In the rush | Unordered | Ordered |
| --- | --- | --- |
| Goodput | 44,550, 44,812, 44,760 | 44,890, 44,854, 44,865 |
| p99 of commits, ms | 85, 85, 86 | 133, 135, 170 |
| p99 of refusals, ms | 59, 62, 62 | 221, 266, 389 |
| The validators' CPU, s | 314, 278, 280 | 472, 495, 495 |
| The worst validator's memory, MiB | 215, 223, 218 | 245, 239, 254 |
| Light gateways' writes that got in at the first try | 99.99% or more | 99.95%, 99.89%, 99.75% |

Goodput is level. Order costs about 70% more CPU, and answers take longer. The bench found every promise held in all six runs, but it called the three unordered ones not valid, for the crowd of retries after the rush. No ordered run had that crowd.

## All the fixes

`c833a24` was timed with random payloads and phases of 10, 40 and 15 s, in three alternating runs. No later commit changes a write's path.

| | `3f5b9a9` | `c833a24` |
| --- | --- | --- |
| Goodput in the rush | 44,422, 44,850, 44,824 | 44,786, 44,730, 44,783 |
| Its p99, ms | 87, 84, 84 | 83, 85, 83 |
| The p99 after the rush, ms | 565, 549, 549 | 83, 84, 82 |
| The validators' CPU, s | 305, 263, 274 | 267, 278, 265 |
| The worst validator's memory, MiB | 205, 213, 220 | 218, 217, 202 |
| The host kept the cores waiting, s | 1, 1, 1 | 1, 3, 1 |

The median goodput is 0.1% lower, and the median CPU 3% lower. An earlier comparison, of `95e46d1`, had the CPU 5% higher, and a worst p99 of 89 ms in the rush. Every promise held in all six runs. The bench called the three of `3f5b9a9` not valid, and each had the crowd of retries after the rush. The lab's load goes through its own proxies, so this does not time the rules that were added to the shipped HAProxy file.
