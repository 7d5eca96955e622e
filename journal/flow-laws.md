# The flow laws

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

## Still weak

- With every disk stalling for 150 ms about once a second, goodput was 55 to 80% of the limit under every setting tried.
- Synchronized bursts wait in the outboxes, and the writes that get in see a p99 near 300 ms.
- With 50 ms syncs and the default target, goodput is about half the limit.
