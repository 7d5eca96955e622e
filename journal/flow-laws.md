# The flow laws of release 0.1.0

These laws were replaced. [The flow controller](flow-controller.md) says why, and what took their place. Its fair rate was later replaced by [refusal by rank](refusal-by-rank.md).

## The problem

A discrete-event model made before the code had chosen laws for the window, its split, the fair rate and the hint. It predicted 92% of the disk limit at a p99 of 54 ms, and named its own weak spots:
the first seconds of a rush, a disk that changes speed, long round trips and bursts. Runs on real processes were too noisy to compare laws, so `test/rush` drives the real ingress, sequencer and client pacer in simulated time.
Every figure here comes from it unless it says otherwise: 35,000 gateways, Zipf 0.9, one seed. "Light" is the first-try rate of gateways under half the fair share. "Onset" is a rush's first two seconds.

## Left out of the model's laws

The model let a raise of one validator's credit wait until the others had acknowledged their cuts. The hard bound does not rest on credit, so we dropped that: credit is simply capped at the window less what the others hold.
We never built the acknowledged version, and no run has shown a need for it.

## The onset

| Law | Target | Light at the onset | Light later | Goodput, p99 later | p99 at the onset |
| --- | --- | --- | --- | --- | --- |
| The model's graded bucket | 70 ms | 0.82 | 0.994 | 95.6%, 72 ms | 93 ms |
| With a reserve by recent use | 105 ms | 0.92 | 0.9996 | 96.3%, 80 ms | 118 ms |
| And a window that starts small and grows slowly near the top | 105 ms | 0.90 | 0.9995 | 96.1%, 79 ms | 84 ms |
| A reserve of a fifth, not a quarter | 100 ms | 0.91 | 0.9993 | 96.7%, 79 ms | 82 ms |

The first row's light figures are some 0.3% low, from a counting error at the ends of phases. The last row let ten rogues push the merchants down to 0.968, so the reserve stayed at a quarter.
Buckets cannot help at the onset: while the fair rate is still high they leak at once, and hold no history.

## A flood that keeps the window full

At ten times capacity the buckets of 35,000 gateways take many seconds to fill, the window sits at its top, and the p99 was 113 ms. Letting the window also answer to the mean commit delay brought it to 81 ms, for 0.4 points of goodput.

## Letting go

| After a disk at quarter speed recovers | Goodput in the next 2 s | In the 3 s after |
| --- | --- | --- |
| The model's patience | 68% | 52% |
| Patience that fades in an underused cluster | 88% | 97% |

## How hard to cut

| Weight of starved writes | Light at the onset (hints obeyed) | Accepted on return, just after |
| --- | --- | --- |
| 12 | 0.87 | 0.996 |
| 14, chosen | 0.87 | 0.97 to 0.99 |
| 18 | 0.89 to 0.90 | 0.93 to 0.998 |
| 24 | 0.92 | 0.98, and 2 s longer to settle |

We first chose 18 on one seed. A second seed rang.

## A wrong guess: that fading patience was free

On nine separate machines whose disks were throttled in 100 ms slices, the fair rate swung tenfold within a second while the outboxes drained, and goodput was 27,000 a second where the same disks had given 41,000.
When a few heavy gateways make most of the load, each step of the rate moves nearly all of it, so the loop's gain was several times too high. Ingresses now report how much of their demand is near the fair rate, and the controller slows in proportion.

| Throttled disk, hints obeyed | Refusals a second | p99 | Light | Accepted on return |
| --- | --- | --- | --- | --- |
| No slowing | 2,476 | 152 ms | 0.957 | 0.83 |
| Up to 10 horizons | 3,345 | 144 ms | 0.948 | 0.81 |
| Up to 20, chosen | 417 | 94 ms | 0.998 | 0.98 |
| Up to 40 | 658 | 98 ms | 0.991 | 0.96 |

That made the end of a tenfold flood slow (1.4 s of refusals), so the slowing is dropped after three idle horizons. Two gave 0.7 s, but on six seeds of the throttled disk light was 0.94 to 0.999; three gave 0.956 on one seed and over 0.99 on the rest.

## Found by the fault tests

- On a disk of 0.5 MiB/s the first window was twelve times too large, and one flooding gateway cost the others 5 to 9%. An untested window now shrinks once syncs lengthen, and the lightest gateways always meet 12 KiB of credit: 0.15%.
- With 4 KB writes the rate swung and goodput was about half the limit. The laws had counted in writes of 250 bytes; they now use the measured mean.
- A new leader began with no fair rate, so each failover replayed the onset (light 0.78 for that second, on real processes). It now starts from the last grant that it saw.

## Longer hints at the onset: tried, and dropped

A rush's first second makes about 16,000 refusals, and a third of those gateways are refused again on return, since the fair rate has fallen further meanwhile. That holds a one-minute rush's `accepted_on_return` near 0.8, though it is 0.99 afterwards.

| Hints while the fair rate falls | Accepted on return (15 s, extended to a minute) | Cost |
| --- | --- | --- |
| Unchanged, chosen | 0.78 | |
| Up to 2 to 6 s longer | 0.95 | Light gateways sit out the pause too: 0.84 beside rogues, 0.83 on a throttled disk |
| Longer, but capped at 100 writes' time | 0.89 | Not examined further |
| Longer for heavy gateways only | 0.79 | Light 0.95 on a throttled disk |

## Forgeries as demand

On real processes, large forged requests cut goodput to 14,000: their tails found no credit before any signature was checked, and counted as starved demand. They now count only as far as the rest of the request was genuine.
That gave only 16,000, so most of the loss has another cause, not yet found. In requests of 32, on connections of their own, the same number of forgeries leave 40,500.

## Found in one-minute rushes on real processes

| Change | Goodput | p99 | Leader changes |
| --- | --- | --- | --- |
| Before | 41,682 | 103 ms | 1 |
| The index flushes over most of a table's life, and a leader may lag 1.5 s while others commit | 42,991 | 143 ms | 0 |
| The base delay rises by an eighth a probe at most, and the probe's head start is 2 ms | 42,830 | 90 ms | 0 |

One run each. The second row also holds a fix to index budget that had been saved up and spent at once. Its p99 doubled for the last 20 s with no lag anywhere.
We took that for two slow probes running, which would raise the horizon by four times their delay; we did not log the probes, but it has not come back since the third row.

With retention on, a fixed 14% of the log's bytes for sealing gave 37,640 on nine machines. A share that follows what the index owes gave 38,200 over the same minutes.

**Tried and dropped:** handing the log's writer its next sync in advance, so that it need not wait for the loop in between. Two floods gave 42,814 and 42,375 against 42,364 without it. That is within the noise, for a hundred lines of lock-free code beside the commit path. It was never committed.

Across 80 ms, with every gateway heavy, the slowed controller raised goodput by only 6% a second. It now runs at full speed while the commit delay is all distance: 150,000 a second over the first 20 s, where it had been 32,000.

## A damped controller

The sections above tuned a controller that answered only to the level of fullness. Fullness is already a sum of past excess, so the loop rang, and each cure had been to slow it. The slowing then needed two exceptions, for an idle cluster and a distant one. Both are gone.

| Part of the law | Why | Without it |
| --- | --- | --- |
| The rate also answers to the change in fullness | Damping, which allows four times the speed while few are held back | The rate rings about once a second while outboxes drain |
| Heaviness is graded, and taken over a quarter second | A falling rate is warned before it reaches the load | 100 even gateways: 38,700 at the onset, against 41,100 |
| Cuts are scaled by the queued part of the delay, and the rate follows a growing window | Far away, it is the window that runs out | A cold start at 30 ms: 43,000 in seconds 3 and 4, against 62,000 |
| Cuts are scaled by the latest commit's wait | A step in load fills a small window on any disk | A step to 78% of a fast disk: 25,500 of 50,000 in its first second |
| No steering while an entry is a horizon old (it was two) | A stall says nothing of shares | A 120 ms stall paused the heaviest gateways for 3 s |
| Hints look ahead at most three times as long as limiting has lasted | After a burst the low rate is gone in a moment | Bursts at 25,000 a second: 23,600 |
| Returns for credit are spaced at a quarter of capacity | New writes keep coming too | Accepted on return at the onset 0.68, against 0.83 |

Each row was measured on the law as it stood at that step. The next table is the final law, as the mean of three seeds that it was not tuned on.
In the fast-disk rows 100 gateways send records ten times the size, and the figures are multiplied by ten.

| Case | Before | After |
| --- | --- | --- |
| Month-end: goodput, p99 | 44,400, 75 ms | 44,200, 73 ms |
| Its onset: refusals a second, light, accepted on return | 8,481, 0.870, 0.67 | 1,541, 0.978, 0.87 |
| 80 ms, disks for 680,000, seconds 4 and 5, then 6 to 9 | 160,000, 298,000 | 630,000, 637,000 |
| The same under the default bound, with 610,000 offered | 141,000, 263,000 | 486,000, 485,000 |
| 30 ms from cold, first and next 2 s | 114,000, 372,000 | 490,000, 659,000 |
| Month-end across 80 ms, seconds 5 to 10: goodput, p99 | 41,100, 306 ms | 44,100, 386 ms |
| Tenfold flood on a quarter of the disk, p99 in the first second | 266 ms | 101 ms |
| Onset on disks for 640,000, first second | 506,000 | 608,000 |
| The 2 s after all nine restart in a rush | 39,800 | 43,600 |
| Outboxes draining: goodput, refusals a second, p99 | 40,900, 755, 96 ms | 41,900, 0, 48 ms |
| Half the load in bursts, in a rush: goodput, p99 | 37,000, 109 ms | 40,100, 176 ms |
| A million gateways: light in the first 4 s, and the next 5 | 0.66, 0.90 | 0.83, 0.98 |
| Ten rogues, first 3 s | 43,400 | 40,900 |

Over a whole minute of month-end, accepted on return is 0.933 to 0.941. Extending five steady seconds to a minute had promised 0.96: refusals grow rarer as the rush goes on, so the onset weighs more.

**The first window.** At about half a disk's capacity, commits take over twice the base delay. A log that is never idle and shows that delay now brings the window down to 1.5 times the load. At twice the load the flood's first p99 was 126 ms. A cluster that goes from idle straight to a flood still meets the first window.

**Tried and dropped.**

- A second leaky bucket to tell heavy gateways did no better than faded use.
- Longer hints for heavier gateways raised accepted on return, but the rate rang across 80 ms (light 0.88).
- No cuts at all without a queue left a distant cluster at its bound with no fair rate.
- Smoothing heaviness quickly both ways biased the damping: fullness sat at 0.76 for a target of 0.65.

**Goodput against waiting.** A longer target is the only lever found. Real processes lose about 3.5% more than this model and wait some 20 ms longer, so 95% there would need the last row.

| Target | Goodput | p99 |
| --- | --- | --- |
| 105 ms, chosen | 44,200 | 73 ms |
| 135 ms | 44,800 | 89 ms |
| 170 ms | 45,100 | 111 ms |
| 220 ms | 45,400 | 143 ms |

## A window that the fair rate keeps small

The window moves toward what commits in a horizon, and the fair rate keeps it about half full. So while gateways are limited, it seems to grow only if a write holds its credit for under half a horizon. Where a fixed delay is near that, and the probe does not see it, the window stays wherever it is. Two runs on separate machines showed this.

| Case | Window | Commit delay | Goodput |
| --- | --- | --- | --- |
| Disks capped at 2 MiB/s, which allowed 45 syncs a second however small | 32 to 40 KB | 45 ms, even at 300 writes a second; the first probe is quick | 500 to 950 |
| The same, with the rule for a half-used disk off while limiting | 32 to 40 KB | the same | 570 to 890 |
| The same, with `target_delay: 400ms` | 480 to 620 KB | 60 to 135 ms | 3,000 to 5,500 |
| `steady.yaml` from a cold start, in one run of three | 7 to 9 MB | 15 to 40 ms | 222,000, where the others gave about 560,000 with 20 MB |

The second row was a wrong guess: that rule does shrink the window before the rush, but it is not what holds it down. It also cost a burst test its margin, and was not committed.
In the third row fairness suffered: light gateways got 97.5%, and the most served heavy gateway 2.7 times the least. The black-box check fails both.

Not yet tried: let the window grow while gateways are limited and the commit delay is well under the target, and keep the growth only if the commit rate follows. The model in `test/rush` first needs a disk that charges its quota for each sync.

## Still weak

- With every disk stalling for 150 ms about once a second, goodput was 55 to 80% of the limit under every setting tried.
- Synchronized bursts wait in the outboxes, and the writes that get in see a p99 of 100 to 300 ms. Half a second's normal load is 270 ms of disk, so no law can both take it whole and keep waits under 100 ms.
- On a throttled disk a few seeds in sixteen still ring for some seconds, with light down to 0.97.
- With no leader the hint stays near 150 ms, so 35,000 waiting gateways make up to 170,000 attempts a second. That overruns the load generator in `chaos.yaml`, whose runs are therefore not valid for speed. A hint that grew with the outage would also slow gateways that reach one cut-off validator through a proxy.
- With 50 ms syncs and the default target, goodput is about half the limit.
- When gateways that ignore hints are so many that their buckets hold seconds of the disk, the rate falls too far while those fill. With 300 of them on a disk that drops to 500 writes a second, goodput is about a third for 2 s, some 7 s later.
