# The release check

The [black-box check](../test/blackbox/README.md) was repeated on commit `973f2e8`, on 5 January 2027. No promise that it checks was broken.

## How it was run

**One host.** Seeds 101 to 108, none used before, two on each of four 8-core virtual machines. Four had retention and four had none; four had a bound of 900 and four of 9,000. Every run was kept, and the evidence is their sum.

**Separate machines.** Nine validators on 8-core virtual machines and a tenth to record, with TLS, real syncs, a bound of 9,000 and 60 s of retention. Disks were capped at 2 MiB/s, which gave 1,100 to 1,400 commits a second between faults. One rush of under six minutes met these faults in turn:

1. A partition of four, the leader among them, from the other five.
2. The same in one direction only.
3. A power cut to all nine, about half a second apart. The first five to lose power were started first, and served by themselves before the others came back.
4. A power cut to the leader and three more.
5. One follower was killed, and started with its data folder deleted and its disk uncapped. It was current within 15 s. This stood in for replacing a machine.

## Results

| Promise | Check | One host: evidence | Result | Separate machines: evidence | Result |
| --- | --- | ---: | --- | ---: | --- |
| Acknowledged writes survive | Each is at its position, byte for byte, in the final reading; if trimmed by then, in an earlier one | 730,416 | held | 356,301 | held |
| No acknowledgement without a majority | Nothing new is acknowledged by a cut-off minority, or while a majority is paused or full, or sooner than a majority's sync | 479,379 | held | 49,958 | held |
| Commits go on without a minority | New writes commit in the last second of each minority fault of 3 s or more | 52 | held | 3 | held |
| One order | All acknowledgements, pages, tails and lookups agree on each position | 8,032,021 | held | 2,199,203 | held |
| No gaps | Pages and tails run on from where they were asked, and `next` fits | 80,211 | held | 37,318 | held |
| Later writes come later | A write comes after all that was known to be committed when it was first sent | 710,719 | held | 342,796 | held |
| Default reads are current | `last` covers all that anyone had been told before the read began | 46,212 | held | 23,431 | held |
| Lookups find acknowledged writes | Through any validator, with or without `min_position` | 51,501 | held | 28,153 | held |
| `min_position` is honoured | `last` is at least that | 29,685 | held | 11,825 | held |
| `min_position` needs no leader | A validator with no session serves what it has applied | 1,364 | held | 572 | held |
| Never twice | An ID has one position, and is acknowledged as new at most once | 36,250 | held | 14,543 | held |
| A resend gets its first position | With `duplicate`, even after a revocation | 24,764 | held | 10,207 | held |
| A reused ID is a conflict | It names the holder's position, and no other write is called one | 26,391 | held | 12,387 | held |
| IDs outlive a trim | The last two, for trimmed positions | 6,126 | held | 7,218 | held |
| Only retention trims | Without it nothing goes, and `trimmed` is said only below the first position | 6,448 | held | 6,722 | held |
| The log holds only what was sent | Every record is a valid write that had been sent by then | 710,719 | held | 342,796 | held |
| A refused attempt never commits | Another attempt accounts for each refused write in the log | 2,029,027 | held | 1,849,167 | held |
| Bad writes are rejected, and only those | Each flaw gets its reason, a bad write spoils no batch, and a new or revoked key counts at once | 10,741 | held | 6,116 | held |
| Answers carry their status and hint | Outcome, reason, HTTP status, `retry_after_ms` and `Retry-After` fit the table | 2,806,617 | held | 2,221,844 | held |
| Refusals come at once | Their p99 is within 50 ms of that of `/healthz` | 128,008 | held | 82,168 | held |
| Every write is answered in 5 s | Within 6 s | 602,636 | held | 311,952 | held |
| Light gateways are served | 98% at the first attempt, in overload without faults | 14,240 | held | 1,785 | held |
| Heavy gateways share the rest | The least served gets half as much as the most, flooders included | 64 | held | 8 | held |
| The bound holds, as validators count | The sum of their backlogs and unresolved writes, in writes and bytes | 64,108 | held | 28,235 | held |
| The bound holds, as gateways count | Accepted writes that were waiting at one time, less 250 ms at each end | 27,365 | held | 561 | held |
| The backlog drains in 60 s | From the end of the rush and the faults | 8 | held | 1 | held |
| Every validator comes back whole | With no command, each votes again and serves the whole log | 80 | held | 10 | held |
| Tails are kept alive | No silence of over 6 s | 201 | held | 12 | held |
| Reads need a token | An unknown one gets 401 | 2,610 | held | 1,323 | held |
| The epoch stays | On every answer to a write | 613,525 | held | 312,098 | held |
| No crash, and no flood of output | No validator exits by itself, or prints over 100 KiB a minute | 228 | held | 0 | not exercised |

On separate machines the last promise was checked by hand: no validator exited by itself, logged an error, or printed more than 11 KB in all.

| Figure | One host | Separate machines |
| --- | --- | --- |
| Light gateways' writes in at the first attempt | 98.3% to 98.9% | 98.9% |
| Refusals' p99 | 1.2 to 2.7 ms | 4.9 ms |
| Largest backlog | 855 of 900; 1,721 of 9,000 | 1,565 of 9,000 |
| Time to drain | 0.5 to 2.2 s | 6.2 s |
| A flooder's commits against an obedient heavy gateway's | 1.26 to 1.34 times | 1.40 times |

- **The limit for light gateways was lowered from 99% to 98% before these runs,** to follow the README, whose earlier claim was wrong for slow disks. All nine runs would have failed at 99%. It is measured in steady overload, and [the start of a rush](../docs/overload.md#what-a-gateway-sees) is worse.
- **Ignoring hints pays a little.** The last row is over 6 s of steady overload. The check allows a factor of two, so it does not test that a flooder gets "no more than its share".
- After the power cut to all nine, the first leader came 9 s after the fifth validator was in reach.

The check's list of promises was compared with the manual. It lacked goodput at the disk's limit, no refusals under capacity, weights, a flooder's share, slow syncs causing no election, a slow minority not setting the pace, and two rules for tokens. They are now listed as not checked.

## The tenfold flood

Commit `190c7c3` replaced this [fault test](fault-tests.md#a-second-reading) after it had failed. The aim is that at ten times the measured capacity, from gateways that ignore hints, there is no election, commits stay above 80% of that capacity, and memory and the time to refuse stay flat.

The new baseline is right, since the aim speaks of measured capacity, and the commit loosened no other check. But the test is not as strict as the aim, nor was it before. Both variants were run once with `-full`, with a line added to print the time to refuse, and passed.

| Aim | The test | 10 ms syncs | 2 ms syncs |
| --- | --- | --- | --- |
| Ten times capacity | Offers 5,000 a second | 15 times | 10 times the disk limit |
| No election | Checks it | none | none |
| 80% of capacity | Checks it only with `-full`, which CI does not run | 349 against 339 measured | 419 against a disk limit of 500 |
| Flat memory | Allows growth of half the bytes refused, over 1,200 MiB here | Nine grew by 118 MiB in all | 115 MiB |
| Flat time to refuse | **Does not check it,** beyond a timeout of 15 s | p99 1.2 ms | p99 1.2 ms |
