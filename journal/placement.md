# Majority placement

**Problem.** Every validator writes every record, so nine disks finalize what one can: about 43,000 writes a second on the reference disk, if the payloads do not compress.
A write needs only a majority. In a rush each batch could go to five of the nine disks, a different five each time, and the other four could fill in later.
A model promised 1.4 times the goodput. A review of the design put the whole of it at about 6,000 lines, and found that it weakens what the disks hold for hours.

So we built the write path alone, and set the bar beforehand: `month-end` must pass 57,000 a second at a p99 of 100 ms, and really capped disks must gain 1.3 times.

**Decision: do not finish it.** `month-end` reached 55,800, at a p99 of 126 ms. Really capped disks gained about 1.1 times at a p99 of 100 ms.
The prototype is commit `0f24676`, with its stored format in `6051c8c`. Commit `e16c32b` removes both.

## What was built

```
leader: check IDs, pack ─▶ every validator receives the body, and five holders sync it
leader: five syncs are in ─▶ a small Raft entry names the body ─▶ commit ─▶ receipts and credit
```

- The **body** is a packed batch of whole records. A **holder** appends it to its active segment as a new kind of frame, so that one sync covers both bodies and entries.
- The **entry** holds each write's gateway, ID, length and keyed digest, and the body's checksum. Applying, ID checks and sealing need no body. Raft is unchanged, since an entry names only bytes that a majority has synced.
- Batches are proposed in the order in which they were stored, and hold their credit until they commit. Flow control measures the delay from the store.
- A batch is placed only if the disks have a queue, seven voters are current, and syncs are short. Otherwise it goes whole into its entry.
- The leader picks the five disks that would finish soonest. It asks a sixth when four are in and the fifth has taken twice the usual time.
- A reader that lacks a body fetches it from a holder's disk, so the bench checked every answer against the log as usual. No run that finished its checks broke a promise.

A test cuts the power to all nine validators in a rush, and finds every body that an entry names on at least five disks. It fails if holders confirm before their sync.
Segments that may hold bodies carry a flag, and both 0.1.0 and the tree without the prototype refused such a folder.

## `month-end`

One 32-core machine ran `month-end.yaml`, with 10 s before the rush and nothing after it, at the default `target_delay`. The prototype and its base, `5cbf444`, ran in turn. The prototype had these settings:

```sh
weir bench month-end.yaml --experiment '{placement: true, pin_window: true, index_step: 65536, gather: 8ms}'
```

| | Every disk | A majority |
| --- | --- | --- |
| Goodput in three runs | 40,948, 42,774, 42,785 | 55,317, 55,785, 55,794 |
| Their p99, ms | 112, 117, 117 | 126, 123, 126 |
| Bytes a record on each disk | 239 | 158 |
| Refused writes accepted on their return | 0.91 to 0.93 | 0.79 to 0.81 |

That is 1.30 times. Neither side met 100 ms, and we did not search over the window at this size. Meeting it takes a smaller window, which costs goodput, as the series below show.

## Each case, on modelled disks

These ran on 8-core virtual machines, over gRPC, with 20 s of rush after a 6 s onset. Nine validators at full rate ran out of CPU there, so the runs used `--scale 0.25`, and **the figures are four times what was measured**.
Both sides ran in turn at a `target_delay` of 90, 105 and 120 ms, with the window tied to that setting alone. The goodput at the p99 is interpolated between neighbouring windows.
Each cell is the median of three such rounds, with the worst in brackets.

| Case | p99, ms | Every disk | A majority | Gain | The model: every disk, a majority |
| --- | --- | --- | --- | --- | --- |
| Random payloads | 100 | 43,100 (43,000) | 58,100 (56,900) | 1.35 | 43,400, 63,800 |
| JSON transfers, 160,000 offered | 100 | 77,900 (77,300) | 96,900 (90,500) | 1.24 | |
| A short retention, so IDs are being sealed ¹ | 100 | 38,800 (37,900) | 49,300 (none) | 1.27 | |
| One dead | 100 | 42,600 (42,500) | 53,000 (52,400) | 1.24 | 43,300, 57,500 |
| Two dead | 100 | 42,300 (42,300) | 46,400 (45,400) | 1.10 | 43,100, 50,900 |
| Four dead ² | 100 to 103 | 39,200 (39,100) | 38,900 (38,800) | 0.99 | 42,900, 37,100 |
| Two at half speed | 100 | 42,300 (42,100) | 49,200 (48,700) | 1.16 | 43,000, 53,800 |
| 10 ms syncs ³ | 100 | 30,400 (29,000) | None | | |
| 10 ms syncs ³ | 200 | 37,900 (37,700) | 44,500 (43,800) | 1.17 | 40,400, 52,400 |

"None" means that no window met the p99.

1. The retention was 32 MiB, with segments and index runs a quarter of their usual size, and 24 s were scored after an onset of 36. In the third round the host took up to half of the machine's CPU.
2. Nothing is placed with four dead. The figures are those of the smallest window, which just missed 100 ms on both sides.
3. Windows of 190 and 240 ms were added. At 120 ms and below, placement gave 10,000 to 24,000 a second, at a p99 of 126 ms or more.

Random payloads pass 57,000 here, and do not at full size. The full-size runs also have HTTP, proxies and the onset in their figures. We did not separate those causes.

## Really capped disks

Nine 4-core machines, each with its device capped at 11 MiB/s, took random payloads over gRPC from a tenth. Each run scored 15 s of rush, and the sides ran in turn.
Each cell is the goodput and, in brackets, the p99 in ms, for three rounds.

| `target_delay` | Every disk | A majority |
| --- | --- | --- |
| 60 ms | **40,300 (94), 40,400 (84)**, 39,300 (299) | 38,600 (126), 40,000 (133), 32,200 (113) |
| 75 ms | 41,600 (174), 41,700 (170), 41,600 (186) | **40,500 (92)**, 44,400 (158), 39,300 (160) |
| 90 ms | 42,400 (197), 42,300 (193), 41,700 (223) | 48,800 (110), 44,400 (106), about 38,800 |
| 105 ms | 43,100 (180), 43,200 (180), 42,400 (219) | 53,000 (129), 48,800 (120), about 40,900 |

Only the runs in bold met 100 ms. Interpolating in the first round gives 44,200 against 40,400, which is 1.09 times. In the second, placement came closest with 44,400 at 106 ms.
At a p99 of 120 to 130 ms, the gain in those two rounds is 1.2 to 1.3 times. One run with a window of 200 ms reached 54,500, at a p99 of 266 ms.

The hosts were shared. From the middle of the second round, one or two validators lost 20 to 60% of their CPU, and in the third, placement was slower than writing to every disk.
Writing to every disk hardly loses goodput to two such validators, but placement loses their disks. The two runs marked "about" were stopped during their last check, so their figures are means of the progress lines, and they are not fully checked.

## What each choice gains

These are random payloads at a quarter of the size and a window of 105 ms, with one thing changed. Each round ran on one machine, and the second's was the noisiest.

| Change | Goodput (p99) in three rounds |
| --- | --- |
| None | 58,500 (101), 54,800 (112), 58,400 (100) |
| Write the ID index in the usual steps of 192 KiB, not 64 (both scaled) | 53,900 (127), 53,500 (121), 56,500 (123) |
| Pick holders by the bytes that they owe, not by when they would finish | 55,000 (98), 55,100 (108), 57,000 (97) |
| Gather a batch for the usual 4 ms, not 8 | 57,700 (101), 52,500 (108), 57,900 (108) |
| Ask a sixth holder after 1.3 times the usual wait, not 2 | 53,300 (106), 48,900 (114), 54,600 (111) |
| Ask after 6 times | 57,500 (106), 54,800 (99), 58,700 (102) |

Small index steps matter most, because five holders out of five cannot hide one disk's pause. Asking a sixth early spends the very bytes that placing saves, and asking much later changes nothing on steady disks.

These were single runs:

- With a retention, goodput at first fell by 40% or more for several seconds when sealing began, and the p99 was 184 ms. Reading entries back also read the bodies between them. We made reads skip those, and scaled the index's runs in the same step, so we cannot say which mended it.
- On the capped disks, a fixed gap of 25 or 30 ms between syncs avoided the throttle, but flow control then admitted only 35,100 or 27,600 a second.
- A steady 54,000 offered to the capped disks, with the gap at 30 ms and a wide window, all committed, but at a p99 of 279 ms.

## Where the model was wrong

The model had only disks and messages, and chose the best fixed window. Corrected against earlier real runs, it expected 58,000 to 62,000, or 50,000 to 53,000 while sealing. The runs came in at or just under the low end of both.

- It was 8 to 10% too high for placement in the cases with quick syncs, and within 2% for every disk, except with four dead. About half of that gap is by design: it left the keys out of the body, and the prototype did not.
- It had no flow control, checkpoints or CPU. A commit now takes two syncs in a row, so at the same wait each disk syncs 65 times a second and not 30. Those syncs take 13% of its time, and each millisecond lost elsewhere makes them smaller still.
- Its disk was steady. A capped device passes writes at once and then stalls for up to 100 ms, and each sync costs it some 45 KB ([Capped disks](capped-disks.md)). Placement needs more syncs, and waits for the slowest of five chosen disks where Raft waits for the fifth fastest of nine.

We also guessed that a cleverer choice of holders would be the main lever. It was worth between nothing and 6%.

## What the rest would take

The prototype has about 1,100 lines, without tests or generated code. The review's 6,000 is an estimate, which nothing here tested. A finished version needs:

- Filling in the four missing copies after a rush, within the disks' spare time.
- Bodies that are found again after a restart, survive a trim or a reset of the log, and are scrubbed and repaired.
- Commands that wait behind stored batches. The prototype only judges a batch's keys again before it proposes it.
- No placing during a change of members, and promotion only of a validator that has every body.
- Whole backups, recovery that merges several folders, a new level of the log, and all of it in the simulation.

Users would pay too. A month-end would stay on five copies for three to four hours. With four validators dead, one batch in 25 has a single live copy.
Losing five disks would leave holes through the whole rush, where today any one current folder holds all but its last moments.

## Recommendation

Keep it out. It gains 1.3 times on nine healthy, steady disks, 1.1 times on capped ones or with two validators dead, and nothing at 100 ms when syncs take 10 ms.
A disk with a third more bandwidth should give the best of those gains with nine copies. Look again only if users need payloads that do not compress, cannot get faster disks, and accept a p99 well above 100 ms.
