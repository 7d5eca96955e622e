# One law for the wait outside the disks

**Problem.** With bundles, the peak on separate machines gave 1,836,000 to 2,494,000 writes a second at a p99 of 176 to 487 ms. The leader's trace showed why. The disks measured three times what was committing, and the queue's length was its bytes over that capacity, so it read zero while writes waited 110 ms. A slower stage was believed only once its queue had stood without a break, and on crowded cores none does: each pause leaves a backlog that soon drains. So only the ingresses' ceilings held the load, and light gateways were refused at them too.

## The law

The leader adds the wait before the proposal to the commit delay, and takes off distance and the disks' delay. In a rush it steers the rate so that this stays within 2.5 times what it was before the rush, and two fifths of the aim (`flow/stage.go`). The fair rate follows that, so obedient senders are slowed and not refused.

If the wait has not shortened at 80% of the best rate, or is still too long at 70%, it is not the load's doing, and is allowed for. A leader that begins in a rush allows for what it finds.

## Options

"The model" is `test/rush` with cores whose pauses grow with the load. Its goodput is a part of the rate that takes them for a third of the time. Each row is one seed.

| Option | In the model: goodput, p50 and p99 in ms, light first tries | Verdict |
| --- | --- | --- |
| As it was | 1.45, 71, 162, 97.8% | The ceilings held the load. |
| The law, with a quarter of the aim | 1.02, 45, 124, 99.9% | On separate machines a fifth gave less goodput, and no shorter wait. |
| **The law, with two fifths** | 1.08, 51, 143, 99.9% | Chosen. |
| Believe the disks only a little beyond commits while the wait is long | No gain | The peak's far p99 on steady disks rose from 85 to 122 ms. |

We guessed that the rate could be judged as soon as it had been lowered. Gateways follow it a second later, so the law gave up in one run of six. It now goes by what commits.

## On separate machines

These are single runs of the peak with bundles. All the hosts were busy, and they changed more between runs than the builds differ. Only the last two ran in turn.

| Build | Goodput | p50, p99 | Light first tries |
| --- | --- | --- | --- |
| `6dbeb83c` | 1,730,000 | 82, 221 | 97.6% |
| The same, with a fifth of the aim | 1,498,000 | 94, 242 | 98.5% |
| `0f98b8de`, without the law | 2,317,000 | 135, 393 | 94.9% |
| `778cd6d0`, which let the usual wait grow 3.5 times | 1,809,000 | 103, 242 | 97.8% |

**So the law trades a fifth of the goodput for a third of the wait, and 100 ms is still missed.** On such hosts no rate meets it. Seconds at 1,000,000 to 1,300,000 had a p99 of 100 to 230 ms, and 600,000 gave 76 to 112. The light gateways' 337,000 signatures a second take their cores whatever the wallets are given. The law was not run on calm hosts.

In the last run the law seldom bound, and the ceilings refused 132,000 writes a second. The first build's regions with no starved host refused 2,000 each. So the usual wait may now grow 2.5 times, which lies between them and was not run there.

## Beside it

- **One rule sets the cut** (`flow/cut.go`), where seven places did. It never cuts a gateway that is far under its share, which had cost a heavy urgent sender 2% of its first tries as a flood began.
- **The last 15% of a ceiling is kept from the heaviest senders.** The cut goes by the whole cluster, so wallets filled a starved validator's. In the model, light first tries there rose from 97.7% to 100%, and from 95.9% to 99.3% at the onset.
- **A load that begins from nothing** was refused for two reasons. The first signature check built the tables, and the forecast took that for slow cores. They are now built at the start. And credit before any commit ignored what the disks had measured. Together, these left no refusal at normal load in three runs of four on separate machines, where every earlier run had some. They were not measured apart.
- **A fair rate that slows nobody falls faster.** That took about 5 ms off the p99 of an onset's third and fourth seconds in the model, in a build that also had the narrower belief.

## On one machine

These ran in turn, three times each, on a 32-core AMD EPYC whose host withheld 1 to 3 cores, with rushes of 6 to 10 s.

| Scenario | `0f98b8de`: goodput, p99 in ms | `778cd6d0` |
| --- | --- | --- |
| `month-end` | 44,634 to 44,838, 89 to 92 | 44,716 to 44,804, 89 to 93 |
| `loop-limit` | 768,000 to 1,257,000, 344 to 991 | 853,000 to 1,069,000, 191 to 389 |
| Its light first tries | 63 to 74% | 72 to 86% |
| Refusals a second, in a step from nothing to 90,000 | 58, 50, 108 | 46, 0, 0 |
| `busy-hosts` | Not run | 76 to 78% of the disks, 168 to 182 |

**`busy-hosts` cannot reach 85%.** The law does not bind there, and entries wait 45 ms at the disks, so those never lack work. But a slowed disk is part of its validator's process, and seems to stand still with it. Without the fault they give 88 to 90%, and 85% of that is 75 to 77%. The pauses alone give a p99 of 101 to 122 ms at a tenth of the load.

## Tests that the last rewrite had dropped

The gauge's tests cover what those of the dips and of a sync's cost did, but for a throttle's stalls, and a rush that ends in silence. Both are tested again, and so is the cap that a new leader inherits. The test of a fast disk's window had lost its lower bound, and its upper one was twelve times the figure. It now has both, close to that.
