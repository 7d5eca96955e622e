# Promises, evidence and results (0.7.0)

A model that had not written the code checked this release with its own load and checker, called the rig here. The rig runs validators, edges and outboxes as separate processes, records what its clients send and get back, and judges only that record. It signs bundles, orders, passes and questions from the manual's text, and not with the product's code.

The figures are from 31 runs on `47e869e9` and `ccf9225c`, of 15 to 90 s each and 3.1 million records in all. The host was shared, with a load of 50 to 170 on 32 cores. Disks were modelled, in most runs slow enough for overload.

Validators were killed, paused, starved, cut off in either direction, wiped, rolled back, rebooted and cut from power, and given wrong clocks and slow or full disks. The runs also had restores, recoveries, vouches, growths, changes of members, and the rolling upgrade from 0.6.0.

**"Held" covers the clause in its row, and no more.** The counts say how often a rule was checked.

## What was broken

| Promise | Evidence | Result |
| --- | --- | --- |
| A cursor is refused under a filter that would miss records. | Found by reading, and shown by a test. The rig's rule never met its short window. | **Broken,** and [fixed](bugs/gateways-tail-gives-a-cursor-with-no-filter.md) |
| An overdue payment gets its yes or no within a second, also in a rush. | Two outboxes with a deadline of 3 s were in a rush of 40 s, on disks of 0.3 MiB/s. In two runs, 4,515 and 8,399 answers said `waiting` when over 10 s overdue, and 405 and 96 callers had no final answer 40 s after the load. | **Broken,** and [partly fixed](bugs/one-repeat-holds-up-a-gateways-expiries.md). Those figures became 330 and 441, and every caller got its answer. A verdict that needs a lookup still came up to 35 s late. |

## The four promises

| Promise | Evidence | Result |
| --- | --- | --- |
| An acknowledged write is durable. | It is in the log, in its place (1,700,625). A new epoch keeps what it owes and what it says (414,179). No status shows a fork (118,598). | Held |
| There is one order, with no gaps. | No position is missing (3,076,821), every reader sees the same records (103,592), and the order follows real time (1,431,877). | Held |
| A client sees its acknowledged writes. | In pages (50,123) and in lookups (107,886) | Held |
| A refusal comes at once, with a hint. | Within 1.5 s (59,715), and with a hint (1,715,850). Any answer comes within 6.5 s (842,741). | Held |
| A retry commits once, and a refused attempt never. | No ID is there twice (3,076,821), and each record has an attempt that may have committed (1,690,174). | Held |
| The backlog is bounded, and drains in 60 s. | Statuses keep to the bound (79,992), and each run drains (31). | Held |
| A minority's fault costs under 5 s. | The longest halt of each fault that came alone (22) | Held |

## This release's features

| Promise | Evidence | Result |
| --- | --- | --- |
| A bundle commits whole, at consecutive positions. | In the log, also after restores (1,362,349), and in answers (111,603). No trim parts one (72,112). | Held |
| A record commits once, however its retries are bundled. | Retries in another bundle, or in none, got the first position (49,251). | Held |
| Only an allowed gateway has bundles, and `unbundle` has a listed cause. | Records (1,362,349) and answers (214,743) | Held |
| A signed order commits only in its place. | Writes that were moved, or stripped of their order (28,945) | Held |
| Legs commit together or not at all. | Through the Go client (607,462), and through two outboxes, among cancellations and restores (245,480) | Held |
| `expired` is never paid in its epoch. | Questions raced payments, bundles, repeats and changes of the deadline (63,120). The Go client's verdicts were checked too (73,573). | Held |
| What an outbox calls `expired` stays unpaid through a restore. | Two outboxes that both kept running (15,934) | Held |
| Only an overdue payment is late, and none is ordered. | Refusals and verdicts (460,418), and commits (66,498), with 300 ms of slack. Other fates agree with the log (175,952). | Held |
| After a restore, no deadline applies to an earlier ID. | Refusals and verdicts (40,869), beside 19,076 such payments that committed | Held |
| A pass gives all of its gateway's records, and no others. | Pages and tails among trims and wipes (18,420). `Follow` gave each record once, also through restores (46,543). | Held |
| A pass ends with its key, and opens nothing else. | No later record (18,420), tails that end within 5 s (44), and other routes, gateways and times (11,044) | Held |
| A retry of a trimmed record gets its position, or `conflict`. | Among others, in runs with a retention of 150 KB, before and after dense runs were taken out (18,576). `too_old` came only for forgotten IDs (36,347). | Held |
| `slow` comes only with a validator's commit, and from the slowest. | Answers (87,347). A follower that was stopped for a third of the time said it with 42 to 76% of its commits, and no other with over 2% (3). | Held |
| After a restore, a payment that another outbox has found keeps its order. | Such payments (514). Earlier runs of the rig had to excuse this rule. | Held |

## The rest

| Promise | Evidence | Result |
| --- | --- | --- |
| Ordered writes commit as a prefix. | Requests (294,168) and sequences (4,354) | Held |
| An outbox pays once, in order, and its final answers stand. | Positions (149,443), voids (44,446), order (270,985), and answers through new epochs (54,760) | Held |
| Workers and followers get each record. | Once with a cursor of their own (3,076,852), and at least once without (2,638,999) | Held |
| A filter omits nothing. | Pages and tails (40,828) | Held |
| A cursor passes into a later epoch only if its record is there. | Reads (13,067) | Held |
| Forgeries, retired keys and removed tokens get nothing. | Writes and bundles (15,808), records (2,836,570) and reads (20,476) | Held |
| No trim passes the backup or the archive. | Statuses (99,916) | Held |

## That the rules can fail

The rig spoils copies of a record in 74 ways, of which 28 are new, and each was caught by the rule meant for it. Two of the new ones only flip a verdict that the rig makes on the spot.

Two faults were also built into the product. A leader that ignored deadlines paid 20 payments that had been called `expired`, in a run of 25 s. A pass that was not confined to its gateway broke 136 of 267 reads.

## Where the rig was wrong

These runs failed by the rig's fault, and the last ten broke no rule. Nobody but its author has judged the changes.

| Failure | Change |
| --- | --- |
| A starved follower said `slow` less often than another, which had been starved just before. That advice takes some seconds to fade. | The rule judges one long spell, from its seventh second. |
| After two voters had been removed, a newcomer waited for `weir validator grow`, as the manual says. | Most rules need one epoch, so a run removes one voter at most, and withdraws such a newcomer. |
| A bundle got `lookups_busy` for one write and `unbundle` for the other, which the manual allows. | The rule takes that as a cause. |
| A run found no dense files of IDs, since those had been taken out. | It looks for any sealed run. |

## Not tried

- Separate machines, real disks, TLS, damaged files, and any rate above a few thousand a second. So bodies were spread, and IDs sealed, only at that rate. No sealing was put off.
- More than one run of nine validators, and any run of over two minutes.
- The TypeScript client, Kafka's port, S3, proxies, and floods.
- That a client or an edge really leaves a slow validator, and the advice of a crowded leader.
- Salvages, a restore that is given up, an old cluster that comes back, and an outbox that is away during a restore.
- Wrong clocks on a majority, and the Go client's deadlines or legs across a restore.
- A tail that outlives its pass, more than a few own tails at once, and whether each of their `trimmed` was needed.
- A removal that waits for an epoch, turning bundles off, and spellings of references.
- Shares in a rush with no faults, and the manual's figures of speed.
