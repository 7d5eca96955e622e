# Packing at the peak

## The problem

On separate machines a JSON record took 108 bytes of disk, where release 0.6.0 took 101 to 103. The profiles showed why. Payloads were split only if the thorough way, at 12 ns a byte, took under a twelfth of the commit delay. [Quicker spreading](bodies-from-their-origins.md) had brought that delay under 30 ms, so full batches no longer passed. The quick way then had 54 to 73% of the time spent on compressing JSON, and 25 to 42% with bundles. It leaves 8.5 more bytes a record.

The leader also packed a twentieth to a tenth of the bundles' log a second time.

## What each change gained

| Change | By itself |
| --- | --- |
| A middle effort, which splits only payloads that share an outline | The quick way's part of that time fell to 11% with bundles. A JSON record took 101 bytes in place of 104, and one with bundles 51 in place of 55. Those are single runs on separate, busy machines, whose builds had other changes too. |
| Columns by bundle | A batch of 640 bundled records and 110 merchants' took 43.4 bytes a record in place of 46.9. |
| A lookup reads heads first, and unpacks only the batch that has the key | False alarms took 0.03 of the leader's cores in place of 0.1, at two thirds of the rate. Resends had also stopped making filters of sections, which shares that gain. |
| The leader waits three times as long for a false alarm's lookup | Not timed. The counts below are from before it. |

## The middle effort

Splitting payloads that share an outline takes 2.3 µs a record, against the quick way's 1.6. The rest of the thorough way is a harder search, and the scanning of payloads that share nothing, at up to seven times the quick way's cost. So the first part now has its own price, 3 ns a byte, and a sample of 32 payloads says whether it applies. Both prices are multiplied by the number of batches that are being packed. That replaces two separate rules for busy cores.

| Option | Verdict |
| --- | --- |
| Always be thorough | A mixed batch takes 11 µs a record in place of 2.5. |
| Always split what is regular | Where commits take 3 ms, the disks have room and the cores may not. |
| Blocks of Huffman codes only, with no search | The wallets' batch was the same size, and nested JSON twice as large. |
| The smaller of the two for each block | It saves 3% of the payloads' bytes, or 0.7 a record, and needs our own writer of frames. Not built. |

## Columns by bundle

A column is as wide as its two furthest numbers need. So one merchant's record gave each of a wallet's 20 bits for its gateway, and 14 for its time, since a wallet's backlog is seconds old. Such a column now has one number for each signature, and a narrow distance for each bundled record.

Runs of one gateway would save the same 3 bytes without bundles, by calculation. We did not build that. Every batch would then need level 6, and workers of release 0.6.0 would get records in place of stored batches.

## Why Forwards were spoiled

A build that counted the causes ran the peak with bundles. These are the last 15 s of its rush.

| Forwards | Count |
| --- | --- |
| Proposed as they came | 25,893 |
| Had a false alarm of the index looked up | 990 |
| Spoiled, because that took over 8 ms | 270 |
| Spoiled, because no worker was free for it | 30 |
| Spoiled, with a chain that came before its turn | 621 |
| Spoiled for another cause, probably a chain behind one that waited for credit | 169 |

So 4% were spoiled. The last two rows rose and fell with the late lookups, which suggests that each spoils about three more. A lookup needs 0.4 ms of CPU time, so the rest is probably a wait for a core. Giving up saves the wallet nothing, since its chain then waits for a second lookup. The price of patience is that the session's other Forwards wait too.

Three validators on one machine spoiled only 1%, and did not show this.
