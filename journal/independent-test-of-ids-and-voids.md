# An independent test of IDs, voids and jobs

The code behind each promise was read first, and then aimed at. Clusters were three real validators.

| Promise | Evidence | Result |
| --- | --- | --- |
| Of a transfer and its void, only one ever commits | Three runs, of 277,032 attempts and 63,740 records, half of them voids. Rivals raced across validators, in one batch and in ordered requests, through trims, kills and wipes. Then 6,200 rivals were sent after each of a trim, a restart, a wiped validator taking the lead, and a restore from a pruned backup. IDs were remembered for 0 or 7 days. | Held. Every answer fitted the backup. |
| The index calls no committed ID new | `TestModel`, now with voids, for 600 seeds. `TestNoSectionHidesAKey` for 60. | Held |
| No signature passes for another kind | A void as an empty payload and the reverse, and a lookup as a void | Held |
| A mixed cluster takes no void | HTTP and gRPC, with one and two validators upgraded | Held. By reading, the Go client could call a sound void `bad_signature` behind a proxy, since it asked any validator for its release. It now asks for the level. |
| Raw hashes | 150 from before level 4, of which 50 were trimmed, kept their positions. Of 100 new ones, 88 were `malformed`. | Held |
| A retired key learns nothing, and causes no second payment | Five kinds of guess got one answer at every validator. Both clients stayed in doubt, and the next key got the position. | Held |
| Repeating a job is harmless | Reordered, shorter and longer input, a voided line, a repeat beyond the horizon, and six races of two inputs under one name | Held |
| The same, for a run that 0.4.0 left unfinished | Killed, and repeated with this release | **541 of 20,000 lines were written twice.** Mended. |
| The derivation is as published | Written again in Python from the manual: 13 vectors, and 20,000 random names against TypeScript | Held |

## Unfinished runs

The changelog said to finish them first, but 0.4.0 tells its user just to repeat the command. Comparing the input with the note would bring back the guesses that were deleted. So no job begins while its gateway has a note. The note's name is the run's first ID, and `--id` with that finished the run with no line twice.

## Files at sixty billion keys

Derived runs of only UUIDv7s stop merging at 16 spans, and the test's limit had gone from 256 files to 3,800. No file stays open, and no random ID is looked up in such a run. But each one also kept its neighbours apart. Now it joins a merge that a run with random IDs begins.

| The log's IDs | Files that hold random IDs, before | After |
| --- | --- | --- |
| All kinds | 814 of 914 | 236 of 244 |
| Random ones in every twentieth span | 2,861 of 3,581 | 239 of 357 |
| Only UUIDv7s | 0 of 3,581 | the same |

The first guess for the second row was 320 files in all, which overlooked the run left between two merges. The price is that more runs of such a log are too large for a backlog's filters. The last row costs a read of each file at a start, and by calculation 375 MB of watermarks for 35,000 gateways, mostly in spare time.

## The tests themselves

Of six faults planted in sections and tombstones, the new tests first missed two, and were tightened. Exit code 4 for `too_old` and for a proxy's limit had lost its tests, and has new ones.

Seed 291 of the model failed in its last phase. A staged tombstone had been damaged, and a merge rightly reported that before `Verify` did. The model now allows one such report for each run, in its first round of repair.

## Not tried

A restore from an archive, a forced recovery or a salvage with voids, power cuts on real disks, and the time that a start takes with 3,581 files.
