# The promises, checked against what clients saw

PASS at c833a247: of 150 promises, 44 held, 104 held in the part that was tried, 1 broke as a known issue says, 0 broke otherwise and 1 were not tried.

Unchanged programs ran as separate processes, under load and faults, in 20 parts. That took 10 min 53 s on 4 cores of one machine. A number is how often a rule was checked, and a rule that serves several promises counts under each. "Held" means only that no check failed in this run, and the last column names only the gaps that are known. To show that the checkers can fail, 29 faults were planted in copies of the records, and they caught 29.

A model that had not written the code made the checkers, which are not part of this repository. The promises are those of release 0.3.0. Later commits change one message of a restore, and which transfers an outbox looks up with validators of 0.3.0. S5 held in the part that was tried in the run before, at 78654ae9.

Two rules are looser than the promise's letter. Under C9, a retry with a retired key gets no position for a record that a later key signed. Under A10, the rule lets `later_from` name any later ID among trimmed records. An earlier, separate test of 4,560 searches found each exact, or a permitted 410. The faults keep clear of most other known issues, which have tests of their own.

- The rule "S11 the probes work with 400 silent connections too many [probes-fail-past-the-connection-limit]" broke in limits. The README lists it as a known issue.

| Promise | Evidence | Result | Not tried |
| --- | --- | --- | --- |
| **B1** A write is acknowledged only after a majority has it durably on disk. | The record of that rush agrees with the log (1). An acknowledged write is in the log, in its place (149,046). TypeScript: a committed entry is in its place (14,351). Go: a committed entry is in its place (45,587). | Held. |  |
| **B2** An acknowledged write survives any minority crashing, pausing or being cut off. | An acknowledged write is in its place (7,894). An acknowledged write is in the log, in its place (149,046). TypeScript: a committed entry is in its place (14,351). Go: a committed entry is in its place (45,587). Commits resume within 5 s of a minority's fault (5). | Held. |  |
| **B3** Every reader sees one total order, with no gaps. | A page or tail starts where asked, with no gap (12,470). Every reader sees the same records, in order (16,727). No gap (137,734). Order follows real time (137,734). The backup holds what readers saw (137,734). One leader a term (2,205). A position has one record in an epoch (675,943). The backups hold every position (84,307). | Held. |  |
| **B4** A client always sees its own acknowledged writes. | A lookup finds every earlier acknowledged write (16,770). A read sees all that was acknowledged or read before it (8,133). | Held. |  |
| **B5** Over capacity, new writes are refused immediately with a retry hint, and are never queued silently. | A refusal comes at once (25,142). A refusal has a hint (242,429). 99% of refusals come within 250 ms (1). | Held. |  |
| **B6** A refused or timed-out write never commits twice if retried with the same ID. | The record of that rush agrees with the log (1). No ID commits twice (222,041). | Held. |  |
| **B7** Accepted but uncommitted work never exceeds a configured bound. | The backlog keeps to its bound (9,246). weir bench passes on nine validators in a small rush (1). | Held. |  |
| **B8** Once a majority is healthy and load is below capacity, that backlog drains to zero within 60 s. | The backlog drains within 60 s (5). weir bench passes on nine validators in a small rush (1). | Held. |  |
| **B9** With 9 validators, 35,000 gateways and 90,000 writes a second for 40 minutes, commits set the intake, and the cluster stays stable and keeps draining. | weir bench passes on nine validators in a small rush (1). | Held in the part that was tried. | Full size: this was 1,024 gateways at 2,200 a second for 27 s, judged by the product's own bench. |
| **B10** No pending count stays pinned after load stops. | The backlog drains within 60 s (5). In the end nothing waits, and no problem is named but too_old transfers (4). | Held. |  |
| **B11** A leader change causes no storm of old-term batches, halt of useful work or flood of log lines. | No flood of log lines (30). | Held in the part that was tried. | Storms of old-term batches are seen only through halts and log size. |
| **B12** Limits work for gateways behind a few shared proxies, refusing neither everyone nor no one. | Behind shared proxies, light gateways get 98% in (1). | Held in the part that was tried. | More than two proxies, and full size. |
| **C1** A committed write survives any minority losing its disks, and a power cut to all validators; if a majority lose their data, the cluster stops. Syncs must be honest and the epoch unchanged. | An acknowledged write is in its place (7,894). An acknowledged write is in the log, in its place (149,046). A validator returns from a power cut (9). TypeScript: a committed entry is in its place (14,351). Go: a committed entry is in its place (45,587). With a majority's data gone, the cluster stops (1). | Held in the part that was tried. | Lying syncs, and power cuts that leave rubbish (known issue). |
| **C2** A fault never makes an answer wrong, and C1, C6, C9 and C15 hold whatever any clock shows. | Through jumps of every clock, the log is exactly the acknowledged writes (2). One wrong clock changes no answer (2). | Held in the part that was tried. | Wrong clocks together with other faults, beyond one clock. |
| **C3** A validator with an empty, copied or outdated folder gives up its vote and rejoins, except for a snapshot that no reachable peer can reveal. | It rejoins (2). An empty or old folder rejoins (7). | Held in the part that was tried. | Snapshots (known issues). |
| **C4** Damage is never served and is repaired from peers; a validator whose folder or file is deleted or moved exits before it acknowledges more. | A damaged folder is mended or rejoins (7). Verify passes (2). It rejoins (2). A validator that loses a file exits, and acknowledges no more (2). | Held in the part that was tried. | Read errors (EIO) and bad sectors. |
| **C5** A clone of a live validator serves nothing, and one folder admits one process. | One folder admits one process (1). A clone serves nothing (1). | Held. |  |
| **C6** Positions run 1, 2, 3 and are the same everywhere; a read or lookup sees every earlier acknowledged write, or is refused. | Every reader sees the same records, in order (16,727). No gap (137,734). Order follows real time (137,734). A lookup finds every earlier acknowledged write (16,770). A read sees all that was acknowledged or read before it (8,133). A position has one record in an epoch (675,943). It refuses linearizable reads, and serves min_position (1). | Held. |  |
| **C7** A `min_position` read sees at least that position, and works with no leader for up to five minutes. | A read sees its min_position (8,248). It refuses linearizable reads, and serves min_position (1). | Held in the part that was tried. | The five minutes. |
| **C8** A tail gives only committed records, in order; on a cut-off validator it ends with an error. | A page keeps to its limit and to the log (16,381). Every reader sees the same records, in order (16,727). | Held. |  |
| **C9** No pair of gateway and ID commits twice, however late the retry; it gets the original position, or `conflict` for another payload, or `too_old` behind the horizon. | No ID commits twice (222,041). A conflict names another payload under that ID (3,611). A duplicate follows an attempt that may have committed (12,553). Only one attempt is told that it committed the write (136,493). A retry from before the upgrade gets its position (1). | Held. |  |
| **C10** A refused attempt never commits; an accepted write that cannot commit is answered `unknown` within 5 s. | The record of that rush agrees with the log (1). A refused or invalid attempt never commits (137,734). An answer within about 5 s (108,618). In an upgrade no refused write commits, and none commits twice (3,347). | Held. |  |
| **C11** If another payload commits under an ID in doubt, the original never will. | No ID commits twice (137,734). A conflict names another payload under that ID (3,611). | Held. |  |
| **C12** Over capacity the refusal comes at once with a hint, given cores to spare. | A refusal comes at once (25,142). A refusal has a hint (242,429). 99% of refusals come within 250 ms (1). | Held in the part that was tried. | Floods beyond the cores (known issue); the limit is 1.5 s under faults. |
| **C13** The heaviest gateways are refused first, by signed name and weight; in steady overload with spare cores, light ones get 98% in at the first try. | Behind shared proxies, light gateways get 98% in (1). | Held in the part that was tried. | Weights, lulls and onsets. |
| **C14** A gateway that ignores hints gets at most about 1.5 shares in a steady rush. | A flooder gets at most about 1.5 shares (1). | Held. |  |
| **C15** The backlog never exceeds `max_backlog` or `max_backlog_bytes`, in any partition or election, and drains within 60 s; a lowered bound holds once confirmed. | The backlog keeps to its bound (9,246). The backlog drains within 60 s (5). A lowered bound is confirmed (1). | Held in the part that was tried. | max_backlog_bytes. |
| **C16** Commits resume within 3 s of a leader change, with only writes in flight `unknown`, and within 5 s if the leader dies, pauses, is cut off either way, or its disk hangs or fills. | Commits resume within 5 s of a minority's fault (5). Commits resume within 3 s of a change of leader (1). Commits go on within 5 s when the leader's real disk hangs (2). | Held. |  |
| **C17** Syncs 2 s slower everywhere cause no election; a minority's disks 100 times slower leave the pace to the majority and the leader's memory flat. | Syncs of 2 s everywhere cause no election (1). Commits resume within 5 s of a minority's fault (5). | Held in the part that was tried. | The leader's memory. |
| **C18** A follower that is cut off or on a thin link refuses writes and fails `/readyz`, and returns 1 to 16 s after a thin link clears. | A cut-off follower refuses, and is not ready (1). It returns (1). | Held in the part that was tried. | Timing on a thin link. |
| **C19** With a majority's disks full, writes get `no_space`, reads, commands and trims still work, and writes resume by themselves; a full minority stops nothing. | With a majority full, writes get no_space (1). Writes resume (2). Reads, commands and trims still work (3). With real disks full to the last block, writes get no_space (1). | Held. |  |
| **C20** Capacity is followed within about 3 s, and the rate is back within 2 s of stalled disks' return. | 3 s after stalled disks return, the rate is back (1). 4 s after disks are three times as fast, the rate has followed (1). 4 s after disks slow to a third, they are kept busy and waits are under 0.7 s (1). | Held in the part that was tried. | Slower syncs at the same capacity (a known issue), and real disks. The rule allows 3 to 4 s, since it counts whole seconds. |
| **C21** Slow lookups of retries do not slow new writes; one is refused `lookups_busy` rather than wait over 1 s, or 3 s for its read. | A retry gets its position, or lookups_busy within 1 s and 3 s for its read (481). Slow lookups do not slow new writes (2). | Held in the part that was tried. | Random IDs, and lookups after a power cut (known issues). |
| **A1** Each outcome has its listed status: 200 committed, 429 or 503 refused, 504 unknown, and 400, 401, 409, 410 or 413 invalid; `Retry-After` is the hint rounded up. | A request gets its listed status (3). A good write is never called unknown or malformed (410,066). Retry-After is the hint rounded up (31,615). The status fits the outcome (52,673). | Held in the part that was tried. | Statuses of no_space and wrong_epoch behind a proxy are noted, not judged. |
| **A2** `/v1/writes` gives a result for each write in order, and a bad one spoils no other; broken JSON, an exceeded limit or a validator out of service accepts none, and gives one result for all with another status. | None of those was stored (1). A request gets its listed status (2). A good write is never called unknown or malformed (410,066). A request that fails as a whole accepts nothing (5,006). | Held. |  |
| **A3** An unknown or repeated field or parameter, an all-zero ID, a missing payload and bad base64 are errors; an unknown route is 404 and a wrong method 405. | None of those was stored (1). A request gets its listed status (10). | Held. |  |
| **A4** A `Weir-Log` of another log gets 503 `wrong_log` before the token or body is looked at. | Another log gets wrong_log first (1). | Held. |  |
| **A5** Every answer states its epoch, and a write that names an earlier one is refused `wrong_epoch` and cannot commit. | None of those was stored (1). A request gets its listed status (1). Answers state the epoch (109,791). A write through a proxy commits in the epoch that it names (2,816). | Held. |  |
| **A6** `/v1/info` lists the last 64 recoveries, and every record through the lowest `kept_through` is unchanged. | TypeScript: a tail's record stays in the log (168,614). TypeScript: a committed entry is in its place (14,351). Go: a tail's record stays in the log (337,228). Go: a committed entry is in its place (45,587). Clients are told that the log is unchanged only up to the first loss (1). | Held in the part that was tried. | More than a few recoveries. |
| **A7** Paging by `next` until it passes `last` gives every record; a page has at most 10,000 records and about 4 MiB. | A page or tail starts where asked, with no gap (12,470). A page keeps to its limit and to the log (16,381). | Held in the part that was tried. | The 4 MiB of a page. |
| **A8** A tail sends a keep-alive within 5 idle seconds, and ends with an error line if its validator stops or loses the leader. | A tail is never silent for over 5 s (343). | Held. |  |
| **A9** A `min_position` lookup that finds nothing is repeated as a linearizable one. | A lookup finds every earlier acknowledged write (16,770). | Held. |  |
| **A10** `/v1/lookup/own` is linearizable, finds all of a gateway's writes with any unretired key, and gives `backed_up`; `later_from` finds its first later UUIDv7. | A lookup fails only for a listed reason (2,455). later_from does not misplace a trimmed ID (568). later_from finds the first later UUIDv7 that is held (3,647). later_from names a later ID of the trimmed part (568). A lookup finds every earlier acknowledged write (16,770). | Held in the part that was tried. | backed_up. |
| **A11** Every command but `found` and `preview_retention` needs a ticket, takes effect at most once and never after a later one, and a repeat gets the first answer; after 256 commands or a restore it gets 504 and cannot run. | A request gets its listed status (1). A command never takes effect after a later one (1,609). A repeat gets the first answer (303). | Held in the part that was tried. | The 256 commands, and tickets across a restore. |
| **A12** `/healthz` is 503 after 5 s stuck; `/readyz` is 200 while the validator can take writes, even over capacity. | A request gets its listed status (2). A cut-off follower refuses, and is not ready (1). | Held in the part that was tried. | /healthz when stuck. |
| **A13** gRPC matches HTTP, and a refused or invalid write is a result, not a failed call. | A good write is never called unknown or malformed (410,066). | Held. |  |
| **A14** `WriteStream` repeats each `tag`, refuses past 32,768 unanswered writes, cuts off a client that does not read for 4 s, and answers what it took before a stop. | A stream's answer repeats its tag (17,460). | Held in the part that was tried. | The 32,768 writes, and a client that does not read. |
| **A15** `Weir-Outbox` never affects a write, and nobody can report for another gateway. | A bad Weir-Outbox affects no write (1). A forgery reports nothing (1). | Held. |  |
| **A16** What commits of an ordered request is a prefix in order, through refusals, retries and leader changes; a write already in the log keeps its position. | The committed results are a prefix (44,658). What commits of a request is a prefix, in order (13,417). TypeScript: an ordered call commits a prefix, in order (687). Go: an ordered call commits a prefix, in order (1,917). | Held. |  |
| **A17** A request of a sequence commits nothing unless all before its offset do, is held at most 1 s, and commits only in the epoch that it names. | An order of another epoch is refused (1). A request commits only after all before its offset (1,499). | Held in the part that was tried. | The hold of at most 1 s. |
| **G1** `Write` retries under the same ID until each entry is committed or invalid, or its context ends; `TryWrite` makes at most one attempt; neither keeps a write afterwards. | TypeScript: a committed entry is in its place (14,351). TypeScript: success means all committed, in one epoch (1,336). TypeScript: every call ends (2). Go: a committed entry is in its place (45,587). Go: success means all committed, in one epoch (3,937). Go: every call ends (4). | Held in the part that was tried. | That TryWrite makes only one attempt. |
| **G2** An entry's `refused` means that no attempt has committed or ever will; an entry that comes with its ID reads `unknown` unless `NeverSent`; `InDoubt` is true whenever one may have. | TypeScript: a refused entry, or one not in doubt, never commits (1,094). Go: a refused entry, or one not in doubt, never commits (5,096). | Held. |  |
| **G3** A repeated call skips entries committed in this epoch, and confirms them again if all are. | TypeScript: success means all committed, in one epoch (1,336). Go: success means all committed, in one epoch (3,937). | Held in the part that was tried. | The confirming resend. |
| **G4** Only a validator's answer settles a write, so a proxy's 3xx or 4xx is `unknown`; after a 413 requests shrink, and one too large alone holds up only ordered writes. | A proxy's redirect leaves a write unknown (1). TypeScript: a refused entry, or one not in doubt, never commits (1,094). Go: a refused entry, or one not in doubt, never commits (5,096). | Held in the part that was tried. | A 4xx or a 413 from a proxy. |
| **G5** Clients obey hints for the whole gateway, and fail over after `unknown`, a 503, no connection or 10 s. | TypeScript: every call ends (2). Go: every call ends (4). | Held in the part that was tried. | Pacing and the times of failover. |
| **G6** `Tail` yields each position once and in order through any outage, and ends only for its context, the token, a trim, a recovery, or a wrong log or gap at every endpoint. | TypeScript: a tail's record stays in the log (168,614). TypeScript: a reader that rewinds ends with the log (2). TypeScript: a tail yields each position once, in order (174,318). Go: a tail's record stays in the log (337,228). Go: a reader that rewinds ends with the log (4). Go: a tail yields each position once, in order (348,636). | Held. |  |
| **G7** A client uses only its `LogID`, or else the log of most endpoints, and does nothing on an even split. | A client uses only its log (1). | Held in the part that was tried. | An even split, and no log ID. |
| **G8** After a recovery calls fail with `EpochError` until `AcceptEpoch`, even behind a proxy that drops headers; `KeptThrough` gives the last unchanged position, or zero. | TypeScript: a reader that rewinds ends with the log (2). TypeScript: KeptThrough is what /v1/info gives (4). Go: a reader that rewinds ends with the log (4). Go: KeptThrough is what /v1/info gives (8). | Held in the part that was tried. | A proxy that drops headers. |
| **G9** A reader with no epoch gets that error if any recovery reused a position before its start. | A reader that names the new epoch goes on (2). A reader with no epoch is stopped only past a reused position (10). An earlier recovery still counts after a later one that lost nothing (1). | Held in the part that was tried. | The TypeScript client, and shared clients (a known issue). The Go client was tried through the command line. |
| **G10** `WriteOrdered` keeps a prefix, follows an earlier successful call, commits nothing after an invalid entry, and commits nothing after a recovery. | TypeScript: an ordered call commits a prefix, in order (687). Go: an ordered call commits a prefix, in order (1,917). | Held in the part that was tried. | Invalid entries, and order across calls. |
| **G11** `NewID` always rises in a process, `Admin` acts at most once, `SaveKey` never overwrites, and printing a key hides its secret. | A key is never overwritten (1). | Held in the part that was tried. | NewID, Admin and printing. |
| **G12** The TypeScript client behaves as the Go one, on Node 20 or later, and rejects half a surrogate pair. | TypeScript: a tail's record stays in the log (168,614). TypeScript: a committed entry is in its place (14,351). TypeScript: success means all committed, in one epoch (1,336). TypeScript: every call ends (2). TypeScript: an ordered call commits a prefix, in order (687). TypeScript: a refused entry, or one not in doubt, never commits (1,094). TypeScript: a reader that rewinds ends with the log (2). TypeScript: a tail yields each position once, in order (174,318). TypeScript: KeptThrough is what /v1/info gives (4). | Held in the part that was tried. | Surrogate pairs, other Node versions. |
| **G13** Exit codes are 0 done, 2 bad input, 3 refused, 4 unknown, 5 rejected, 6 not found or trimmed, 7 token, 8 recovery and 130 interrupted; `write` gives 4, not 3, whenever an attempt may have committed. | --id makes a rerun harmless (4). Exit codes (3). A bad file is refused whole (5). weir write's exit code fits the fault (75). Write gives 4 when an attempt may have committed (1). | Held in the part that was tried. | That 3 never stands for 4, beyond single cases. |
| **G14** `read` and `tail` escape control characters; `--json`, and `--raw` off a terminal, give exact bytes. | Read escapes, and --raw is exact (1). weir tail's record stays in the log (84,307). | Held in the part that was tried. | A terminal. |
| **G15** `read` or `tail` past a reused position exits with 8, or with `--epoch` and `--rewind` goes back; a running tail does the same. | weir tail --rewind ends with the log (1). weir tail's record stays in the log (84,307). weir tail --rewind leaves no gap (87,159). A reader that names the new epoch goes on (2). A reader with no epoch is stopped only past a reused position (10). | Held in the part that was tried. | A running tail with no --rewind. |
| **G16** `weir write` checks a file whole before sending, and rejects an inner carriage return, a zero byte, half a character, a repeated JSON field and a cut last line of a pipe. | A bad file is refused whole (5). | Held in the part that was tried. | Half a character. |
| **G17** With `--ordered`, lines commit in input order and none after a failed one; `write` gives up after a minute with no commit. | Ordered lines commit in order (46). | Held in the part that was tried. | The minute's wait. |
| **G18** Repeating an interrupted `weir write` writes no line twice; a finished input is written anew; equal lines are two writes. This excludes another machine and a pipe that died between lines. | A finished input is written anew (1). After exit 0 every line is in the log (16). No payload commits twice (84,307). | Held in the part that was tried. | Pipes, and power cuts under the notes. |
| **G19** A repeat after an hour, or an input that shares lines with an unfinished run, asks with exit 2, and one that shares a line with a live run stops; `--resume` keeps sent lines' IDs in any order; a changed input past 16,777,216 lines is refused unsent. | --resume keeps IDs in any order (2). A repeat after an hour asks (1). An input that shares a line with an unfinished run asks (1). Nothing is sent before it asks (1). One that shares a line with a live run stops (1). | Held in the part that was tried. | Inputs past 16,777,216 lines. The hour was made by dating the note back. |
| **G20** A too-old line gets a new ID only if it surely has not committed, and is otherwise left out with exit 4; with `--id` or `jsonl` a rerun is always harmless. | --id makes a rerun harmless (4). | Held in the part that was tried. | Too-old lines. |
| **G21** `gateway import` checks every row before it registers any, rejects weights such as `1,500`, and can be run again. | Import (4). | Held in the part that was tried. | Other spreadsheets' forms. |
| **O1** An accepted transfer gets into the log exactly once, byte for byte, through kills, power cuts, outages and a restore, except for damage to its disk and old IDs. | It drains after an outage (1). No payload commits twice (84,307). An accepted transfer is in the log once, byte for byte (9,647). Each transfer of a converted outbox is in the log once (1). | Held in the part that was tried. | Damage to payloads. |
| **O2** `PUT` answers 202 only once the transfer is on disk, with or without a cluster; a repeat is harmless until pruning, and another payload gets 409. | The largest commits (1). It takes transfers with no cluster (1). An accepted transfer is in the log once, byte for byte (9,647). An accepted reference is remembered, and another payload gets 409 (2,676). Another payload under a known reference is not taken (1). | Held. |  |
| **O3** After 400, `outbox_full`, `over_capacity` or `forgot`, nothing was stored; references are 1 to 200 bytes, payloads 1 byte to 256 KiB, and waits at most 60 s. | The largest commits (1). Limits, and nothing is stored (5). | Held. |  |
| **O4** `committed` means in the log at that position and epoch; `cancelled` means never in the log; lists give 1,000 at a time in order of acceptance. | Lists (1). A cancelled or barred transfer is never paid (435). The final state gives its position (9,646). Committed means at that position and epoch (1,147). | Held. |  |
| **O5** `DELETE` cancels what was never sent or only refused, and otherwise answers `already_sent`; its 404 bars the reference; after a kill at most 8,192 cannot be cancelled. | What was never sent can be cancelled (1). A cancelled or barred transfer is never paid (435). | Held in the part that was tried. | The limit of 8,192. |
| **O6** With `--ordered`, transfers commit in order of acceptance, also after a restore, except `lost` ones; a salvage's disorder is named in `out_of_order`. | Transfers commit in order of acceptance (9,643). | Held in the part that was tried. | Salvage. |
| **O7** A too-old transfer gets a new ID, once, only if it surely has not committed; any other becomes `too_old` and is never sent again. | A too_old transfer of a gateway's only outbox is in the log (1). A too-old transfer that never left gets a new ID, and commits once (150). An outbox with too-old IDs drains (2). One that may have committed becomes too_old, and is not sent again (2). | Held in the part that was tried. | That an ID is renewed only once. |
| **O8** A restore is noticed at the next write, start or 30 s check, and every undone transfer is sent again under its ID, or becomes `lost` if its payload is gone. | An accepted transfer is in the log once, byte for byte (9,647). The final state gives its position (9,646). | Held in the part that was tried. | Lost transfers. |
| **O9** A payload is kept for `--keep` (7 days) and until the followed backup holds it, so restoring that backup loses nothing; a wrong clock expires nothing. | An accepted transfer is in the log once, byte for byte (9,647). | Held in the part that was tried. | The expiry of payloads, and wrong clocks. |
| **O10** Past `--max-size`, or under 256 MiB free, it refuses new transfers, and still answers and sends; its files fit in twice the limit. | Past --max-size it refuses, and still sends (1). | Held in the part that was tried. | A full disk, and the size of the files. |
| **O11** Pruning spares transfers that wait, keep a payload or were accepted from `before` on, and `lost` or `too_old` ones without `lost=true`. | Pruning spares what waits or keeps a payload (1). | Held in the part that was tried. | A prune that forgets anything. |
| **O12** All but `/healthz`, `/readyz` and `/openapi.yaml` need the token; only its user can read its files; it refuses a world-readable token file, and a remote address without `--allow-remote`. | Modes (1). The token (6). | Held in the part that was tried. | --allow-remote, and a readable token file. |
| **O13** It locks its folder, exits if its disk fails, fills or hangs for a minute or a store file vanishes, never panics a program that embeds it, and does not block on standard error. | It exits if a file vanishes (1). The folder is locked (1). | Held in the part that was tried. | A failing, full or hung disk; embedding. |
| **O14** A folder is bound to one log, and to one gateway once a transfer may have committed. | A folder is bound to its gateway (1). | Held in the part that was tried. | Another log. |
| **O15** Nothing accepted before `oldest_waiting_at` waits; `problems` names a rejected key, no cluster, a minute with no commit, no room, a notice, and lost, too-old or oversized transfers. | The steps for closing a month find every transfer accepted before the cut-off (1). Problems name no cluster (1). In the end nothing waits, and no problem is named but too_old transfers (4). Problems name a too-old transfer (1). | Held in the part that was tried. | Most kinds of problem. |
| **O16** One damaged copy is mended; a damaged waiting payload becomes `lost` and the rest are sent; damage to both copies gives a notice and `forgot`; a missing `store` stops the start. | A missing store stops the start (1). An accepted transfer is in the log once, byte for byte (9,647). | Held in the part that was tried. | Damage to payloads or to both copies. |
| **O17** An old copy or an emptied folder is found before sending, and then sends nothing, unless no later ID is in the log, all were renewed, a busy writer shares the name, or a proxy blocks a snapshot's lookups. | An old copy is found, and sends nothing (1). In the end nothing waits, and no problem is named but too_old transfers (4). | Held in the part that was tried. | Snapshots, emptied folders, trims. |
| **R1** By default nothing is deleted; a trim keeps the other positions, and every validator's log starts at the same one. | Only a limit or a command trims (6,998). A trimmed record is not served again (6,132). Every validator's log starts at the same position (1,999). | Held. |  |
| **R2** Each limit alone holds: `--max-bytes` keeps at least that much, and `--max-age` never deletes early, whatever the clocks, and a quiet log expires too. | Only a limit or a command trims (6,998). | Held in the part that was tried. | Wrong clocks with --max-age, and a quiet log. |
| **R3** A setting that is not named stays, and 0 removes a limit; a change or trim that deletes records or IDs at once gives the count and asks; `preview_retention` only counts. | A trim asks (1). | Held in the part that was tried. | Unnamed settings, and previews. |
| **R4** Once there is a backup, neither retention nor `weir trim` passes its end, unless `--only-backed-up=false`. | No trim passes the backup (6,999). The backups hold every position (84,307). | Held. |  |
| **R5** A read below the trim point gets 410 `trimmed` with `first_position`; a lookup gets the position with `trimmed`, or `too_old` behind the horizon. | A trimmed record is not served again (6,132). A lookup says too_old only behind the horizon (1,211). A lookup of a trimmed record gives its position (2,460). Trimmed names a later first position (1,999). | Held. |  |
| **R6** `--remember-ids` keeps IDs at least that long after the trim; a new log defaults to 0, and an upgraded one to `forever`. | A lookup says too_old only behind the horizon (1,211). too_old only under a forgotten ID (5,141). An upgraded log remembers IDs for ever (1). | Held. |  |
| **R7** A `too_old` write committed at or before the given position, or never will in this epoch. | A too-old write committed by that position, or never does (5,141). | Held. |  |
| **R8** A random ID is never `too_old`; an old outbox sent oldest first commits; an ID dated over 10 s ahead does not raise its gateway's limit. | too_old only under a forgotten ID (5,141). A fast ID is kept until its date (5,141). A random ID is never too old (5,141). | Held in the part that was tried. | Hashes among UUIDv7s (known issue). |
| **R9** With a retention and forgotten UUIDv7s, nothing on a validator grows with age, and the extra disk stays within the table. | The extra disk stays within the table (1). While over ten times the retention is written, bytes, files and open files do not grow (1). | Held in the part that was tried. | Growth over more than two minutes, and memory. |
| **R10** The scrub finds and repairs damage in the log and ID index in spare time; a validator left behind a trim catches up by itself, with the IDs. | A damaged folder is mended or rejoins (7). | Held in the part that was tried. | Whether the scrub or a read found the damage. |
| **R11** Times rise along the log unless most clocks were wrong; one clock does not matter; a record has no time while no majority agrees within a minute. | A record's time is when it committed (137,476). Times rise (137,476). | Held in the part that was tried. | Whether records have no time while no majority agrees. |
| **R12** A range includes `since`, excludes `until`, and never silently omits a record: undated ones that may belong are included, and a possible trimmed match gives `trimmed`. | Once wrong clocks are put right, a range holds all that was written in it (160). A filter omits nothing before next (4,257). A filter gives only what it picks (106,260). | Held in the part that was tried. | Wrong clocks together with trims. |
| **R13** `done` comes only when the range is complete; otherwise `read` exits with 3 and a tail waits; an unregistered gateway is an error. | A request gets its listed status (1). Done only when the range is complete (1,001). | Held. |  |
| **R14** After wrong clocks are put right, a range also holds the wrongly dated records that may belong to it, unless they were behind from the founding or wrong for longer than they were off by. | Once wrong clocks are put right, a range holds all that was written in it (160). | Held in the part that was tried. | The exceptions that it names (known issues). |
| **R15** A filtered page or tail resumes from `next` on any validator with nothing missed. | A filter omits nothing before next (4,257). | Held. |  |
| **R16** `weir read --backup` reads all that a backup holds with no cluster, and exits with 1 at damage or a lost end or start. | The backup holds what readers saw (137,734). The backups hold every position (84,307). Reading a damaged backup exits with 1 (1). | Held. |  |
| **K1** After exit 0, a backup durably holds every write acknowledged before it began, with IDs, gateways, tokens and settings; an interrupted run leaves the last one whole. | Backup (1). The backup holds what readers saw (137,734). A backup holds all that was acknowledged before it (145). The backups hold every position (84,307). | Held in the part that was tried. | Interrupted runs. |
| **K2** `--prune` deletes only trimmed records; names such as `s3://vault` are refused; readers may share a read-only backup, but not with a writer. | Names of buckets are refused (1). --prune deletes only trimmed records (1). | Held in the part that was tried. | Shared readers. |
| **K3** A backup never goes on across an epoch, a trim past its end, or a rolled-back sole voter's log; no validator runs on a backup. | A backup does not go on across a rolled-back sole voter's log (1). A backup does not go on across an epoch (1). A backup does not go on once the files past its end are trimmed (1). No validator runs on a backup (1). | Held in the part that was tried. | A trim past the end whose files the validator still holds. One run went on then, with exit 0. |
| **K4** Retention follows only an epoch's first backup or the last given `--rely`, never a copy; a report cannot pass the log's end. | Retention follows only the first backup (1). | Held in the part that was tried. | --rely, and copies. |
| **K5** Each run checks and mends a part, and `--repair` all; damage beyond mending gives exit 1 with the positions, and stops retention. | A backup is mended (2). | Held in the part that was tried. | Damage beyond mending. |
| **K6** The bucket recipe restores the whole history, with `--salvage` after a cut upload. | The fetched archive restores as a drill (2). After a cut upload, a salvage keeps all that earlier uploads finished (1). The archive gives the whole history (1). The fetched archive verifies (1). | Held in the part that was tried. | A real bucket. The recipe ran with rclone's encryption over a local folder. |
| **K7** `restore` and `recover` refuse while a reachable validator has a working majority or will not say, and can be run again after an interruption. | Restore refuses beside a live cluster (1). Recover refuses beside a live cluster (1). | Held in the part that was tried. | Interruptions. |
| **K8** A restore gives the same positions, bytes and log ID in a higher epoch; retries get their positions, and later writes commit as new; reads work at once, and writes with a majority. | No ID commits twice (84,307). After a salvage a retry gets its position, and a lost one commits at the end (200). | Held in the part that was tried. | Every flag of restore. |
| **K9** A restore stops at damage; `--salvage` keeps every intact record in place, prints and fills lost positions, and tells clients that the log is unchanged only up to the first. | After a salvage a retry gets its position, and a lost one commits at the end (200). Clients are told that the log is unchanged only up to the first loss (1). A restore stops at damage (1). A salvage keeps every intact record in place, and fills and prints the lost (1). A salvage runs (1). | Held in the part that was tried. | Damage to the saved IDs, and more than one flaw. |
| **K10** A drill cannot touch the live cluster, takes no writes and has another log ID. | A drill leaves the live cluster alone (2). A drill has another log ID, and takes no writes (2). The fetched archive restores as a drill (2). | Held. |  |
| **K11** `verify` changes nothing, checks every checksum, position, signature and the ID index, and exits with 1 for any problem; `--cluster` compares all validators. | Verify finds damage (1). Verify passes (2). Verify finds the upgraded validators equal (2). | Held in the part that was tried. | A validator's folder. |
| **K12** A forced recovery keeps its folder's whole log; old folders then refuse to run; the later of two recoveries wins; a folder that lacks a sealed or tombstone file is refused. | A folder that lacks a tombstone file is refused (1). A forced recovery runs (3). A recovery keeps its folder's whole log (1). Old folders, and that of the earlier recovery, refuse to run (2). The later of two recoveries has the higher epoch (1). | Held in the part that was tried. | A missing sealed file, and recoveries on different hosts (a known issue). |
| **K13** Vouching for a majority's newest moved folders loses nothing, and a damaged or known outdated folder is refused. | Vouching for moved folders (4). | Held in the part that was tried. | Refusal of a damaged or outdated folder. |
| **K14** The steps for closing a month find every transfer accepted before the cut-off. | The steps for closing a month find every transfer accepted before the cut-off (1). | Held in the part that was tried. | Several gateways, and the Waiting line of the status. |
| **M1** Adding, removing, replacing and moving validators or the leader work under load; a new one votes only once caught up, and a replica never. | Members change under load and faults (3). Commits resume within 3 s of a change of leader (1). | Held in the part that was tried. | Moving a validator to a new address. |
| **M2** A removal waits while the rest would have no healthy majority; if the leader dies during a change, a majority of the new voters elects one, if one heard of the commit. | Members change under load and faults (3). | Held in the part that was tried. | A removal that must wait. |
| **M3** An empty validator never founds a log by itself; `weir found` and `weir init` can be run again safely. | Found again changes nothing (1). With a majority's data gone, the cluster stops (1). | Held in the part that was tried. | weir init again. |
| **M4** On SIGTERM a validator answers the writes that it accepted, and a leader hands over first. | On SIGTERM the writes that were accepted are answered (43). A validator stops cleanly on SIGTERM (15). A leader has handed over by the time it exits (3). | Held. |  |
| **M5** An upgrade from 0.2.0 stays in service under load, and any validator can go back until the last member has started on 0.3.0. | Verify finds the upgraded validators equal (2). A validator stops cleanly on SIGTERM (15). In an upgrade no refused write commits, and none commits twice (3,347). A validator changes release either way, and becomes current (15). Commits never halt for 3 s in a rolling upgrade (2). | Held in the part that was tried. | A heavy load. Three writers ran throughout. |
| **M6** The level rises only when every member reads it; an older release then exits and leaves the folder unharmed, and can restore the earlier backup. | 0.2.0 restores the earlier backup (1). 0.2.0 then exits with an error (1). It leaves the folder unharmed (2). The level rises once every member reads it (1). The level stays while a member runs 0.2.0 (1). The level stays while that member is down (1). | Held in the part that was tried. | An older release on an empty folder (a known issue). |
| **M7** Folders and backups of every earlier release open as they are, and each breaking change is listed with its step. | A retry from before the upgrade gets its position (1). A backup of 0.1.0 restores (1). A backup of an earlier release is verified and continued (5). A folder of 0.1.0 opens as it is (4). | Held in the part that was tried. | That the changelog lists each breaking change. |
| **M8** An outbox of 0.2.0 converts with its backlog, before or after the validators, and a cut conversion starts again. | Each transfer of a converted outbox is in the log once (1). A conversion that is killed starts again (1). A converted outbox sends its backlog (3). An outbox of 0.2.0 converts and starts (3). | Held. |  |
| **M9** Files match the format pages; a newer version is refused untouched; a torn tail is cut, and any other loss makes the validator rejoin. | A validator returns from a power cut (9). A damaged folder is mended or rejoins (7). | Held in the part that was tried. | The format pages, and newer versions. |
| **M10** A hash match alone never makes a duplicate, damage that could hide an ID fails the lookup, and derived index files are rebuilt. | A damaged folder is mended or rejoins (7). | Held in the part that was tried. | Hash collisions. |
| **S1** With no credential only info, the probes, metrics and the page's files are open; a gateway key reads only its own records; a read token cannot administer. | A read token cannot administer (3). Closed with no token (5). Open with no token (3). | Held in the part that was tried. | gRPC. |
| **S2** A signature holds for one log, gateway, ID and payload; a forgery never commits or uses the gateway's share; a captured lookup allows only that lookup. | A forgery is turned away, and no other (728). Each record is a genuine write, byte for byte (137,734). | Held in the part that was tried. | Other logs, and captured lookups. |
| **S3** A retired or revoked key opens nothing at any validator once the command is acknowledged; with `--keep-old` both keys sign. | A good write is never called unknown or malformed (410,066). A retired key makes no lookup (15,065). No record under a retired key (274,227). Only a retired key is called so (2,816). | Held. |  |
| **S4** A removed token gets no record that committed after its removal, its tails end within seconds, and its delayed commands are rejected. | A removed token gets no later record (3,345). A removed token makes no linearizable read (8,396). Only a removed token is turned away (3,090). | Held in the part that was tried. | Delayed commands of a removed token. |
| **S5** A cut-off validator serves records for at most five minutes, a removed one stops once it knows, and an empty one serves none. | None. | Not tried. | The five minutes, and an empty validator. |
| **S6** Commands send no token to `http://` under a TLS profile; clients probe `http://` first, follow no redirect and send no token with a write. | A command probes http:// before it sends a token (4). No redirect is followed (2). No token goes with a write (1). Under a TLS profile no token goes to http:// (4). | Held in the part that was tried. | gRPC and the TypeScript client. The Go client was tried through the command line. |
| **S7** Peers need mutual TLS 1.3 with a peer certificate; a removed name is ignored and gets no records; a client port beyond loopback needs TLS 1.2 or `off: true`. | A client port beyond loopback needs TLS or off (2). A client port takes TLS 1.2 and not 1.1 (1). A removed validator gets no records (1). It turns away no certificate, a client port's, another CA's and TLS 1.2 (4). The peer port takes a peer's certificate (1). | Held in the part that was tried. | Messages that a removed validator makes up (a known issue). |
| **S8** Secret files are 0600 and folders 0700; no token, key or payload is logged; metrics name no gateway and round sizes to 16 MiB; each command is logged with its token's name. | Metrics name no gateway (1). Modes (4). No panic, token or payload in a log (7). | Held in the part that was tried. | Rounding, and the logging of commands. |
| **S9** Only a lab takes injected faults or synthetic signatures. | A request gets its listed status (1). | Held in the part that was tried. | Synthetic signatures. |
| **S10** A payload is at most 256 KiB, a request 4 MiB and 4,096 writes, and headers 8 KiB; slow senders are cut off after 10 s and 30 s, unread answers after 30 s. | A request gets its listed status (2). A payload of 256 KiB commits (1). A slow sender is cut off after 10 s (1). Headers over the limit are refused (1). | Held in the part that was tried. | Slow bodies, and unread answers. |
| **S11** Memory stays bounded in any flood; past the limits on connections, bytes or readers, clients get `over_capacity` or a close, while the probes and small writes still work. | Large writes and pages work again afterwards (1). Memory stays under 400 MiB through 900 MB of unfinished requests and 200 unread tails (1). Past the limit on connections a write gets over_capacity or a close (1). Past the limit on readers a page gets over_capacity (1). Small writes pass while readers or bytes are at their limit (2). The probes work past each limit, with 100 connections too many (3). **This failed:** The probes work with 400 silent connections too many (1). | Broke, as a known issue says. | gRPC floods, and the default limits. Lower limits were set. |
| **S12** Certificates reload with no restart, a mismatched pair keeps the last good one, and replacing the CA causes no outage, through four replacements. | A mismatched pair keeps the last good one (4). Certificates reload with no restart (4). Peers link again under the last CA (1). The commands connect with only the first CA (2). Through four replacements of the CA, a client that trusts only the first has every write committed (1). | Held in the part that was tried. | Proxies, and expiry. |
| **S13** `weir serve --check` is safe beside a validator, and rejects unknown or repeated keys and wrong kinds. | Serve --check (2). | Held in the part that was tried. | Repeated keys and wrong kinds. |
| **D1** The shipped nginx and HAProxy files carry writes and unbuffered tails, hide `/metrics`, and route around a dead, cut-off, paused or slow validator. | A write through a proxy commits in the epoch that it names (2,816). weir tail --rewind ends with the log (1). A proxy hides /metrics (2). A proxy routes around a dead or paused validator (80). | Held in the part that was tried. | TLS, and slow validators. |
| **D2** With `Weir-Proxy: resent` a refusal is reported as `unknown`, so a shipped proxy never hides an attempt that may commit; with `reroutes` a cluster-wide refusal is 429. | A refusal through a shipped proxy hides no commit (324). | Held in the part that was tried. | That reroutes gives 429 is noted, not judged. |
| **D3** With no validator ready, the proxies still pass requests on, and they never retry a 429. | With none ready, a proxy still passes requests on (2). | Held in the part that was tried. | That a 429 is never retried. |
| **D4** The systemd unit and the container work as described through a kill, a stop and a reboot, unprivileged. | systemd-analyze reads the unit, and rates its exposure at most 2 (1). The image's command runs unprivileged in an empty root, through a kill and a stop (2). | Held in the part that was tried. | A running systemd, a container engine and a reboot. The unit was only analysed, and the image's command ran in a chroot. |
| **D5** Each alert fires as its row says, a rush alone pages nobody, and every metric in the rules and dashboard exists. | promtool passes the shipped tests of the alerts (1). | Held in the part that was tried. | No live Prometheus: only the product's own promtool tests. |
| **D6** Every validator shows the whole cluster's waiting writes, about 0.5 s late; a quiet gateway becomes `Silent` after 5 s, or 2 minutes in a rush. | A quiet gateway becomes Silent (1). Every validator shows what waits (3). | Held in the part that was tried. | In a rush (known issue). |
| **D7** `weir status` exits with 3 while no writes are taken, names missing voters, and says why a validator is behind. | Status exits with 3, and names missing voters (4). | Held in the part that was tried. | Why a validator is behind. |
| **D8** Writes and refusals log nothing, and a validator never waits for its standard error. | Writes log nothing (1). | Held in the part that was tried. | Refusals, and a blocked standard error. |
| **D9** `weir bench` checks every answer and exits with 1 if a promise broke. | weir bench passes on nine validators in a small rush (1). | Held in the part that was tried. | That it exits with 1 for a broken promise. |
