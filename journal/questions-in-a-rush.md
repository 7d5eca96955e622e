# Questions in a rush

## The problem

Lookups, resends of old writes, replays and backups had only their CPU rationed. With random IDs, a storm of them left goodput at a fifth of the disk.

## The ration

In a rush they now share a thirty-second of the log's rate (`da8ec599`). Only bytes that came from the drive count, as the kernel reports them, and the bytes sent as well while the links are full (`4d1cbbc2`). The newest 512 MiB need no turn.

`scenarios/question-storm.yaml` has three validators on disks of 80 MiB/s, random IDs, 3,000 lookups a second, three replays, and a resend of every tenth write after 16 s. Each row is one run on a busy machine.

| Build | Goodput before the storm | In it | Of the disk | Its p99, ms |
| --- | --- | --- | --- | --- |
| The ration alone (`cf67a949`) | 89,291 | 88,907 | 88.2% | 262, and 590 in its worst second |
| With filters of the newest runs, and no merge forced by questions | 90,366 | 89,233 | 88.6% | 89 |
| `adfc81bb`, on 32 other cores | 89,813 | 90,094 | 89.5% | 92 |
| `e4ac3387`, in which [replays take what lookups leave](tails-at-the-peak.md#a-tail-that-never-caught-up) | 90,230 | 88,756 | 88.0% | 88 |

With the ration alone, each resend searched a dozen new runs for free before it was refused, and those reads in vain forced a merge. The price of it all is that about 50 old resends a second are answered in such a storm, and the rest get `lookups_busy`.

## Wrong guesses

- **That all of the process's reads are questions'.** The scrub or a peer's catch-up kept the ration in debt. Reads now count only around a question's turn. A validator that takes no writes rations no replays, since it had refused a read for a rush that was over.
- **That any read from the drive means a storm.** One stray read held lookups to 200 a second for 250 ms. Between machines, resends were refused in bursts of just that size, while the disks read next to nothing.
- **That a write which passes a sharp filter is a resend.** At the peak, 38 new IDs in a million do, mostly by sharing a 38-bit hash. One of them stops an ordered outbox. So an ordered write reads without a turn, unless its gateway has just done so for a real resend. An unordered one still waits with the resends.

## After a power cut

Two known issues were measured again, and stay.

| Issue | Measured | Why it stays |
| --- | --- | --- |
| Resends wait while held runs are rebuilt | 16 s, at 4 MiB/s. Goodput was 15,831 against 16,228 before. | Writing those runs [costs 6% of a JSON rush](a-horizon-for-ids.md). By calculation, 66 cold resends a second would then still need an eighth of that disk, four times the ration. |
| Random IDs wait for the filters | 11 s, for an index of 11 MB at 1 MiB/s | That is the disk's rate. Stored filters of 10 bits a key would take a quarter of the time, for a new format, a fifth more index and one lookup in a hundred writes. |

## Finer rules

The manual leaves these out. They held at release 0.7.0.

Reads yield to writes. Readers near the log's end share a quarter of a validator's cores, and those further back at most another quarter. To read faster, spread the readers over validators, or add a replica.

In a rush, lookups, retries, readers and backups together read from the disk a thirty-second of what the log writes, or more at followers that sync quickly. Cached records are exempt. A lookup beyond that gets `lookups_busy`, and a read that has waited 3 s gets `over_capacity`.

If a validator's links are full in a rush, it also slows those who read records from before the rush, cached or not. Together they keep a thirty-second of the log's rate, and at least 256 KiB a second. Their rate doubles every 15 s once the links clear or the rush ends.
