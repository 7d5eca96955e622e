# IDs stay in the log through a rush

[Dense IDs](dense-ids.md) replace this entry's figures for sealing from memory.

## The problem

With a short retention, each ID is written twice in a rush: in its record, and in a sealed run. A bundled record takes about 45 bytes, and its derived entry 5, so a rush with no sealing writes 50. Sealing may cost a tenth of the goodput, which allows 55.

A first count gave 30 bytes for sealing, with a derived run and merges. But a validator's folder in such a rush showed only outlines of derived runs, since the sealed run replaces each while it is still in memory. Sealed runs took 20.7 bytes a record, with two wallets that sent nine tenths. So today writes 66, and loses 24%.

Sealing also takes cores. Every validator must unpack every payload to digest it. On a busy Xeon that made about 700 ns a record, which is 1.4 cores at two million a second.

## Options

Bytes and losses are calculated, for a record of 45 bytes.

| Option | Bytes | Loss | Standing |
| --- | --- | --- | --- |
| Seal from memory | 66 | 24% | It remains the rule for slow logs and small disks. |
| Pack sealed entries into bits | 64 | 22% | On paper. An ID's 74 random bits, the digest and the position are nearly all that is left. |
| Store heads and bodies in two files, and trim only bodies | 58 | 14% | On paper. Heads need a digest of 8 bytes, and derived runs stay. Each sync takes two files, and recovery, repair, transfers and backups all change. |
| The same with a digest of 4 bytes | 54 | 7% | On paper. One conflict in 2³² would be called a duplicate. |
| Punch holes in the log's files, and leave the IDs' columns | 58 | 14% | On paper. It needs the same digests, and frees nothing where entries are under a few pages. |
| Seal only a fingerprint of each key and payload | 55 | 9% | On paper. That leaves 61 bits for both, so a new write could be answered as an old one. |
| **Keep trimmed files until there is spare time** | **50** | **None** | Built. No format changes. |

No format that keeps every answer exact gets to 55. But a bundled record is only twice its sealed entry, so the record itself is a fair way to keep an ID for some hours. A disk that remembers IDs for a week has that room.

## When to put it off

A file that is kept must be read back later. If the disk fills in the rush, each record costs 50 bytes, and two older ones must be read and sealed to make room for it. That leaves under a third of the goodput, against three quarters. So a validator begins only if its free space holds three hours of the log, as a long retention must, and stops at half of that room. The rule reads nothing but the disk and the rate, so a restart keeps to it.

After the rush, asking for the whole backlog at once would have made it pressing, and taken the disk from normal load for an hour. It is instead left as a gap, which spare time already fills. In the tests' model of a disk of 100 MiB/s, that read about 8 MB a second beside light writes and the scrub. At that pace forty minutes at the peak are sealed in eight hours.

## Measured

One validator had a modelled disk of 8 MiB/s, 64 MiB of retention, and two wallets that sent 95% in bundles. It was offered 300,000 a second for 36 s, and the last 24 count. The three builds ran side by side on a busy machine, on three seeds, and every answer was right. For the last row the rule asked for a minute of room and no least rate, since no disk here has a terabyte.

| | Goodput | p99, ms |
| --- | --- | --- |
| No retention | 151,836; 162,507; 149,272 | 223, 141, 158 |
| Sealing from memory | 104,974; 107,920; 108,612 | 291, 252, 459 |
| **Sealing put off** | **146,899; 163,633; 149,351** | 150, 176, 170 |

So sealing cost 31%, and putting it off 1%. With the rule forced on in every rush, 200 seeds of the protocol's simulation and 60 of the whole product's passed. It has not run at the peak's size.

## What it does not do

On a disk with less room, sealing costs what it did. A validator that joins copies the kept files, which take twice the bytes of their IDs.

IDs that a damaged peer or a new archive waits for are not put off, as [the checks](checks-of-0.7.0-signatures-and-storage.md) explain. Sealing those in a rush costs it as much as running out of room does.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

Sealing waits for the end of a rush in either of two cases:

- **The retention is long:** `--max-age` at least six hours, and `--max-bytes` at least 128 GiB and three hours of the rush.
- **The disk has room.** The log takes over 32 MiB a second, and the free space would hold three hours of that, which is 1.1 TB at 100 MB a second. Trimmed files then stay on the disk, where readers cannot reach them. Spare time seals and deletes them, which takes some hours after a long rush. A validator that joins meanwhile copies them too. If they come to take half of the free space, they are sealed at once, and that slows a rush by over half. So are those whose IDs a new archive or a damaged validator needs.
