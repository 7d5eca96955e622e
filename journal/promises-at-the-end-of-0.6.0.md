# Promises, evidence and results on the last code of 0.6.0

These runs were made at `0b03fd26`. The product has not changed since. The load and its checker, called the rig here, are by a model that had not written the code, and the numbers are those of [the earlier table](promises-of-0.6.0.md).

The rig ran ten times on real processes, for 60 to 90 s each, with 3 to 9 voters and 1.26 million records. Its faults were kills, pauses, cuts, wipes, damage, full disks, power cuts on ext4, changes of members, restores, recoveries and vouches. **Every rule held. A rule covers only what its words say, which is often a part of its promise.**

Rolling upgrades under overload, from 0.5.0 and from 0.4.0, also lost, skipped and doubled nothing, in 5,081 and 5,121 records.

## What is broken

Each of [the known issues](../docs/known-issues.md) breaks a promise. The rig does not aim at them, so "held" below does not speak for those cases.

Forty more runs were made shortly before, at `0249e6c1` and `4840df26`, on a host that often had several times as much work as cores. No write was lost or doubled in them, but these rules broke.

| Rule | Runs | What we know |
| --- | --- | --- |
| A refusal comes at once | 16 | The ten last runs, on a calm host, all kept it. So we blame the host. |
| An answer comes within about 5 s | 5 | The same |
| A rush spares light and urgent gateways | 1 | The same |
| A tail is never silent for over 5 s | 2 | Both had power cuts and slow disks, and were neither traced nor repeated. |
| An outbox's caller gets a final answer within 40 s of the faults | 2 | One was [a slow drain](leads-of-0.6.0.md#clients-and-outboxes). The other had hung disks, and was not traced. |
| No status shows a fork | 1 | It was [a false alarm of the product's](bugs/returning-leader-with-a-tail-is-called-forked.md), which is fixed. |

## What was not tried on this code

- Real rates, 35,000 gateways, memory, and any run of over two minutes (B8, F10 to F16, C21). CI and [the timings](cost-of-the-fixes-of-0.6.0.md) cover some of that.
- Real proxies, XFS, NFS, S3, salvages, Kafka and the TypeScript client, apart from the project's own tests.
- Separate machines, and Kafka's Java client.
- Every promise that the table does not name.

## Every rule

A count is the cases that a rule checked, over the ten runs.

| Promise | Evidence: rule (cases checked) | Result |
| --- | --- | --- |
| B1 | an acknowledged write is in the log, in its place (979,268); a new epoch keeps what it owes and what it says (38,088) | held |
| B2 | a page or tail starts where asked, with no gap (44,628); every reader sees the same records, in order (60,585); no gap (1,262,983); order follows real time (924,358); the backup holds what readers saw (1,218,143); a position has one record in each epoch (92,098); every validator ends with the same log (18) | held |
| B3 | a lookup finds every earlier acknowledged write (69,632); a read sees all that was acknowledged or read before it (29,660) | held |
| B4 | a refusal comes at once (291,861); a refusal has a hint (2,098,391) | held |
| B5 | no ID commits twice (1,262,983) | held |
| B6 | all ingresses together keep to the bound (38,581); the backlog keeps to its bound (38,400) | held |
| B7 | the backlog drains within 60 s (10) | held |
| B9 | one leader a term (8,901) | held |
| B10 | the backlog drains within 60 s (10) | held |
| B11 | no flood of log lines (76) | held |
| B12 | a rush refuses heavy gateways, and rarely a light one (1) | held |
| C2 | commits resume within 5 s of a minority's fault (10) | held |
| C3 | an acknowledged write is in the log, in its place (979,268); the log never forks (41,362) | held |
| C5 | an unproved validator acknowledges nothing and serves no records (20,426) | held |
| C9 | the log never forks (41,362) | held |
| C11 | every reader sees the same records, in order (60,585); no gap (1,262,983); order follows real time (924,358); a position has one record in each epoch (92,098); every validator ends with the same log (18) | held |
| C12 | a lookup finds every earlier acknowledged write (69,632); a read sees all that was acknowledged or read before it (29,660) | held |
| C13 | a read sees its min_position (29,780) | held |
| C14 | in parts, a refusal waits for no commit (463,397); a refusal comes at once (291,861); a refusal has a hint (2,098,391); a refused or invalid attempt never commits (924,358); a refused or invalid attempt never commits (29,288) | held |
| C15 | an answer within about 5 s (737,840); a duplicate follows an attempt that may have committed (67,612) | held |
| C16 | no ID commits twice (1,262,983); a conflict names another payload or a void under that ID (23,101) | held |
| C17 | an outbox derives the documented ID (587,491) | held |
| C18 | a conflict names another payload or a void under that ID (23,101); a void needs no upgrade in a log that 0.5.0 founded (105,706) | held |
| C19 | too_old only under a forgotten ID (31,283); a random ID is never too old (31,283) | held |
| C20 | too_old only under a forgotten ID (31,283); a fast ID is kept until its date (31,283); a too-old write committed by that position, or never does (31,283); a write never commits after a lookup called it too old (7,845); a lookup says too_old only behind the horizon (7,845) | held |
| C22 | an ID is malformed if it is no UUID and no counter, and only then (27,830) | held |
| C23 | the committed results are a prefix (321,692); a shipped writer commits a prefix, in order (80,695); what commits of a request is a prefix, in order (59,613) | held |
| C24 | the committed results are a prefix (321,692) | held |
| C25 | a request commits only after all before its offset (4,254) | held |
| C26 | all ingresses together keep to the bound (38,581); the backlog keeps to its bound (38,400); the ceilings come down to a lowered bound (44) | held |
| C27 | all ingresses together keep to the bound (38,581); the ceilings come down to a lowered bound (44) | held |
| C28 | the backlog drains within 60 s (10) | held |
| C30 | commits resume within 5 s of a minority's fault (10) | held |
| C31 | commits resume within 5 s of a minority's fault (10) | held |
| C33 | no crash or power cut begins an epoch (38,581); a new epoch is listed with its parent (23) | held |
| C34 | a new epoch keeps what it owes and what it says (38,088); a refused or invalid attempt never commits (29,288); a new epoch is listed with its parent (23); a write commits only in the epoch that it names (84,524) | held |
| F2 | a rush refuses heavy gateways, and rarely a light one (1) | held |
| F3 | over_share comes with a pace (1,122,390) | held |
| F4 | a rush refuses heavy gateways, and rarely a light one (1) | held |
| F5 | an urgent gateway goes first (1) | held |
| A4 | answers state the epoch (757,206) | held |
| A5 | a forgery is turned away, and no other (5,040); each record is a genuine write, byte for byte (924,358) | held |
| A6 | a request that fails as a whole accepts nothing (20,852); an answer within about 5 s (737,840) | held |
| A7 | a write gets only a listed outcome and reason (3,332,748); the status fits the outcome (368,517); only one attempt is told that it committed the write (911,656); Retry-After is the hint rounded up (247,844); a refused or invalid attempt never commits (924,358); a duplicate follows an attempt that may have committed (67,612); a good write is never called invalid (1,144) | held |
| A8 | a write gets only a listed outcome and reason (3,332,748); the status fits the outcome (368,517); a conflict names another payload or a void under that ID (23,101); a good write is never called invalid (1,144) | held |
| A9 | an answer in parts has one result for each write (184,323); in parts, a refusal waits for no commit (463,397); an answer in parts has one or two lines (71,253) | held |
| A11 | a page or tail starts where asked, with no gap (44,628); a filtered page moves on (15,957); a page keeps to its limit and to the log (59,440) | held |
| A12 | a tail is never silent for over 5 s (1,112) | held |
| A13 | a lookup finds every earlier acknowledged write (69,632) | held |
| A14 | a lookup fails only for a listed reason (16,263); a read fails only for a listed reason (580) | held |
| A15 | a command never takes effect after a later one (7,462); a repeat gets the first answer (1,231) | held |
| A17 | an answer in parts has one result for each write (184,323) | held |
| A22 | a page or tail starts where asked, with no gap (44,628); every page and line has a cursor (60,517); a cursor passes into a later epoch only if its record is there (1,947); wrong_epoch only for a cursor beyond what was kept (997); a read goes on just after its cursor (3,198) | held |
| A23 | a cursor passes into a later epoch only if its record is there (1,947); wrong_epoch only for a cursor beyond what was kept (997) | held |
| A24 | a filter omits nothing before next (15,957); a filter gives only what it picks (571,940) | held |
| A26 | a record's time is when it committed (1,213,413); times rise (1,213,413) | held |
| A27 | a filtered page moves on (15,957); a filter omits nothing before next (15,957) | held |
| A28 | undated records are counted, or fail the read (14,635) | held |
| A29 | a filter omits nothing before next (15,957); undated records are counted, or fail the read (14,635) | held |
| G2 | a region is spare if the other current voters are a majority (41,925) | held |
| E5 | an edge exits within 6 s of SIGTERM (2); on SIGTERM the writes that were accepted are answered (5,650) | held |
| E6 | only one attempt is told that it committed the write (911,656) | held |
| E7 | a refused or invalid attempt never commits (924,358) | held |
| K1 | one worker holds a shard, and an older one is fenced (945); a gateway stays in one shard (2,803,820) | held |
| K2 | a worker or follower outlasts every outage (1,046) | held |
| K3 | one worker holds a shard, and an older one is fenced (945); every worker and follower reaches the log's end (60); a claim gets the last saved cursor (40); a lease lasts five seconds (40); a worker with no cursor gets each record at least once (1,223,590) | held |
| K4 | a worker or follower outlasts every outage (1,046); a worker with its own cursor applies each record once, in order (1,262,993) | held |
| K6 | a worker with its own cursor applies each record once, in order (1,262,993) | held |
| L1 | the client and a repeated job write each payload once (147,304) | held |
| L2 | what a shipped writer calls committed is at that position (126,472); the client calls no good write invalid (227,037); what the client calls refused never commits (101,137) | held |
| L10 | a worker or follower outlasts every outage (1,046); every worker and follower reaches the log's end (60); Follow yields each record once, in order (317,259) | held |
| L11 | Follow yields each record once, in order (317,259) | held |
| L18 | a shipped writer commits a prefix, in order (80,695) | held |
| L20 | the client and a repeated job write each payload once (147,304); repeating a job is harmless (805) | held |
| L21 | what a shipped writer calls committed is at that position (126,472); weir write exits with 0 only if every line has committed (32,106) | held |
| M3 | on SIGTERM the writes that were accepted are answered (5,650) | held |
| M16 | every series is described (3,899) | held |
| M19 | no flood of log lines (76) | held |
| O1 | an outbox derives the documented ID (587,491); the log holds only what callers gave the outboxes, under its derived ID (162,033); an outbox drains once the faults end (20) | held |
| O2 | a committed transfer is at its position, with its payload (56,716); a GET finds a transfer that the log holds (6,218); what an outbox has taken reaches the log, unless its folder is lost (10,947) | held |
| O3 | a POST answers for each transfer (114,156) | held |
| O5 | a committed transfer is at its position, with its payload (56,716); a cancelled transfer has a void in the log (20,362); the state conflict means paid, and 200 is for the paid payload (37) | held |
| O6 | a cancelled transfer has a void in the log (20,362); already_sent means paid (2,208); a conflict means that another payload has committed (3,686); an outbox gives only the listed answers (536,351) | held |
| O7 | a cancelled transfer has a void in the log (20,362); already_sent means paid (2,208) | held |
| O8 | one outbox commits in the order in which it accepted (127,144) | held |
| O9 | a transfer is too old only if the log forgot a later ID (90) | held |
| O10 | the log holds only what callers gave the outboxes, under its derived ID (162,033) | held |
| O11 | an outbox drains once the faults end (20); an outbox resends what a new epoch has undone (4,886); what an outbox has taken reaches the log, unless its folder is lost (10,947) | held |
| O17 | what an outbox has taken reaches the log, unless its folder is lost (10,947) | held |
| O18 | an outbox drains once the faults end (20) | held |
| R1 | only a limit or a command trims (33,712); a trimmed record is not served again (21,178) | held |
| R2 | only a limit or a command trims (33,712) | held |
| R3 | only a limit or a command trims (33,712) | held |
| R4 | no trim passes the backup (33,712); no trim passes the archive (5,694) | held |
| R5 | a trimmed record is not served again (21,178); a lookup says too_old only behind the horizon (7,845); a lookup of a trimmed record gives its position (4,877); every validator's log starts at the same position (9,511); trimmed names a later first position (9,511) | held |
| R8 | the backup holds what readers saw (1,218,143); a backup holds all that was acknowledged before it (606); a new epoch keeps what it owes and what it says (38,088); a whole cluster can be backed up and archived (10) | held |
| R10 | a restore, a recovery or a vouch works (23) | held |
| R12 | a good write is never called invalid (1,144); nothing commits in a new epoch until the keys are confirmed (67,294) | held |
| R15 | a stopped validator's folder verifies (10) | held |
| R22 | a new epoch keeps what it owes and what it says (38,088); a restore, a recovery or a vouch works (23) | held |
| R24 | a new epoch keeps what it owes and what it says (38,088); a restore, a recovery or a vouch works (23) | held |
| R25 | a new epoch keeps what it owes and what it says (38,088); a new epoch is listed with its parent (23) | held |
| S1 | no records without a token, in any phase (3,902); metrics need no token, and name no gateway (3,899) | held |
| S2 | no records without a token, in any phase (3,902) | held |
| S3 | metrics need no token, and name no gateway (3,899) | held |
| S4 | a forgery is turned away, and no other (5,040); each record is a genuine write, byte for byte (924,358); a retired key gets no position of a record that came after its retirement (4); a retired key learns no position (1,032,967); a retired key makes no lookup (43,972); no record under a retired key (1,836,014); only a retired key is called so (70,526) | held |
| S8 | a removed token gets no later record (11,907); a removed token makes no linearizable read (30,536); a removed token's tails end within seconds (6); only a removed token is turned away (12,793) | held |
| S9 | a removed validator serves no records (36) | held |
| S10 | a status with no token is a short one (617) | held |
| V1 | the archive catches up (3); no trim passes the archive (5,694) | held |
| V4 | with the archive served, no read is trimmed (9,511); Follow yields each record once, in order (317,259) | held |
| V6 | with the archive served, a lookup with a token gives the whole record (4,877) | held |
| V8 | the archive catches up (3) | held |
| V9 | a sound archive has no problem (10,916) | held |
| V11 | a restore, a recovery or a vouch works (23); the archive verifies (3) | held |
| V12 | a new epoch keeps what it owes and what it says (38,088); a whole cluster can be backed up and archived (10); the archive catches up (3) | held |
| V15 | the archive verifies (3) | held |
