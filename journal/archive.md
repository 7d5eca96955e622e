# The cluster archives itself

## The problem

History went to a bucket by a shell recipe around `weir backup` and rclone. It lost records in five ways:

- Retention waited for the local folder, and not for the upload.
- A copy that was fetched during a failed upload passed the recipe's check, and then overwrote the archive.
- A mistyped password began a second archive, and pruned.
- Two runs that overlapped left a hole.
- An unset password encrypted with a key of zeros.

The first two had scripts, and each earlier fix had added another marker. The cause was that the bucket held a mutable copy of a folder, and that the cluster knew nothing of it.

## Decisions

**The log is the only lock.** An uploader reports each manifest in a Raft entry, which counts only if it names the last report. Conditional writes were the other option, but some stores ignore them silently, and minio-go drops them on multipart uploads. A lease would still have needed late uploads to be harmless. Names that hold the content's hash give that, so the choice of uploader is just timers.

**Manifests are not encrypted, and validators hold no secret key.** Reading back compares the hash of the stored bytes, so uploads, takeovers and the scrub need only the public key. Encrypted manifests would have put the key to seven years of payments on nine machines. The cost is that the bucket shows positions and ranges of times, much as objects' sizes and dates already do. age's output differs each time, so two uploaders at once leave unused objects. Anyone with the public key can make a valid age file, so manifests carry a MAC under the log's index key.

**The manifest is the root of a tree.** Seven years are 81 million objects of 16 MiB.

| Shape | Written each round (calculated) | Requests to name one hour's objects |
| --- | --- | --- |
| One list | 20 GB | 2 |
| A chain of manifests | 1 kB | Millions |
| A tree of 64, whose right edge is in the manifest | 40 kB | About 26 (calculated) |
| A tree of 1,024, with up to 31 loose objects in the manifest | 10 kB | 6 to 8 (measured, with only the lists near that hour stored) |

Manifests' names count down by epoch and last entry, so one short listing finds the newest. A sequence number in their place was wrong: a lagging uploader's sixth manifest could then hide a fifth that reached further, after a trim.

**No trim waits for IDs.** A restore needs the IDs of the records that it does not copy. Rebuilding them would read all 570 TB of three years. Copying them at each trim would rewrite a list of 60,000 runs every ten seconds. So they are copied once the trim point has moved by an eighth of the retention, and a restore starts at the last such point. Runs behind the horizon are replaced by the cluster's tombstones whenever they have doubled.

**A restore cuts nothing.** The new epoch's manifest ends a part early, and points to the old epoch's last manifest for what was undone. Splitting the object would have needed the secret key.

## What was wrong at first

- Reading the manifest back is not enough. A bucket that is emptied between the objects and the manifest passes that, so a round ends by looking for its claim again.
- The cure for a restored copy that takes over the archive was to turn the archive off and on. Retention could trim between the two, so `--replace` does it in one step.
- With no encryption, two uploaders could give equal bytes one name, and a store that tore the second upload would have spoiled the first. Names now have a random part.
- The scrub passed over the checkpoint, as every round replaces it. An idle log's does not, and the test that damages each object in turn found that.

## Measurements

These ran on three cores of a busy AMD EPYC, so they are rough. Records had 160-byte payloads that do not compress.

| `BenchmarkUploadAndRead` | Uploaded and read back, records a second | Read by one reader |
| --- | --- | --- |
| A folder | 1,560,000 | 3,250,000 |
| SeaweedFS 4.18, on the same three cores | 400,000 | 2,300,000 |

In the first, uploading took about 1.1 µs of CPU for each record. Encrypting, hashing twice and copying take nearly all of it.

Month-end ran at 0.15 of its scale, with a rush of 40 s and an archive in a folder. Its full scale needs more cores, and was not run.

| Archive | Goodput in the rush | p99 | Most lag |
| --- | --- | --- | --- |
| Off | 6,583 | 97 ms | |
| On, two runs | 6,607 and 6,584 | 95 and 98 ms | 5.3 s, in the second |

The tests fail if any one of these is taken out: reading back, the last look at the claim, the rule that progress counts only in its own epoch, and the rule that drops saved IDs which reach past a restore.

## At full scale

Two changes came first, by calculation, and were not measured apart. Five seconds of the peak are 600 MB, which may have left the page cache, so a round now also begins at every 32 MiB. One stream from a cloud's bucket is slower than that log, so eight objects travel at once, also in the check before a trim.

`scripts/bench-archive` ran these beside SeaweedFS 4.18 on loopback. A star marks a run whose host withheld three to eight of its 32 cores. Those 32 had no AVX-512 IFMA.

| Scenario | Archive off | Archive on | Most lag |
| --- | --- | --- | --- |
| Month-end for 16 s, on 16 cores | 44,592 at a p99 of 89 ms | 44,330 at 92 ms | 3.8 s |
| Month-end for 35 s, on 32 cores, seed 41 | 37,977 at 244 ms* | 44,373 at 87 ms | 4.7 s |
| The same, seed 43 | 44,530 at 124 ms | 44,580 at 93 ms* | 4.9 s |
| The same, seed 45 | 42,964 at 112 ms* | 43,501 at 102 ms* | 4.2 s |
| A quarter of `peak.yaml` for 35 s, on 16 cores | | 115,719 at 108 ms | 1.9 s |
| The same, on 32 cores | | 84,766 at 166 ms* | 4.3 s |
| `archive-fast-log.yaml`, with trims, on 16 cores | | 117 MB/s at 87 ms | 1.1 s |

The archive cost at most 0.6% of the goodput. Only one of its four runs of month-end had a p99 under 90 ms, and only one of the four without it, so these runs did not settle that.

On a quiet machine, `a865c9da` then ran month-end's whole rush of 60 s three times each way, alternating, with the seeds 7301 to 7303:

| Archive | Goodput | p99, ms | Most lag |
| --- | --- | --- | --- |
| None | 44,394; 44,684; 44,742 | 83; 83; 82 | |
| SeaweedFS | 44,534; 44,639; 44,721 | 86; 87; 85 | 4.6 s |

An uploader that falls out of the page cache in a rush, as after an outage of the bucket, gets only the disk's spare time. By the code it then stays behind, and holds retention, until the rush ends. That was not measured.

## Across a real link

[On separate machines](peak-on-separate-machines.md) the archive fell 46 s behind a log of 105 MiB/s in two minutes, so it took about 65. Those links carry about 330 MB/s each way, of which a log of 125 MiB/s leaves 200, or 191 MiB/s. Reading each byte twice caps the archive at 95 MiB/s there, and reading it once at 191. With IDs of 16% of the log, which are read once, the caps are 88 and 164.

`BenchmarkUploadAcrossALink` runs the uploader and its S3 client against a store in memory, which delays each request and caps each connection and direction. Each round uploads 512 MiB and reads as much for a trim. The figures are MiB/s of log, from one run each on three cores that the store shares. Each row adds one change.

| | 10 ms, 200 MB/s | 30 ms, 200 MB/s | The same, with IDs | With IDs, at 1,000 MB/s |
| --- | --- | --- | --- | --- |
| Before, with 2.01 bytes of records read for each one uploaded | 70 | 69 | 48 | 73 |
| Records, IDs and the reads for a trim travel together | 86 | 83 | 70 | 153 |
| A receipt stands for the first read | 172 | 160 | 102 | 155 |
| Four objects of IDs travel at once | 160 | 153 | 136 | 275 |

The last change does nothing in the first two columns, so their fall shows the noise. None of this has run on separate machines.

**The read before a trim stays.** Amazon's API reference says that HeadObject returns metadata, and that a checksum there is the one stored at the upload. So neither shows that the bytes can still be read.

**The read after an upload may go.** The reference says that a PutObject which succeeds has added the whole object, and that its ETag is the MD5 of the bytes, unless a key of KMS or of the customer encrypts them. So a matching ETag is a receipt. With any other answer, and in a folder, the object is read back as before, at the second row's speed. A store whose receipts lie can now make the status show records that it lacks, until the scrub or the read for a trim mends them.

No trim rests on a receipt. Manifests, lists, state and IDs are always read back. So are objects under 16 MiB, which are all that a slow log makes. Three more cases would have escaped the read for a trim, and a test fails without the rule for each:

- A mend is uploaded after that read, so it is read back.
- An object may begin with commands, which a trim through the record before them takes too, so it is read back.
- An uploader that lost a race may list its own copies of records that were read for a trim, so its manifest is not continued.

The scrub now comes first in a round, since it changes the manifest. That showed an older gap: a round that had to add to a damaged list reported `damaged`, and only the next mended it. It now mends the list at once.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

One replica or follower uploads, and another takes over within 15 seconds. `weir status`, `weir_archive_lag_seconds` and the alert `WeirArchiveBehind` show the lag. `weir archive status --wait 1m` succeeds once the archive holds every write that was acknowledged before the command, and so needs a leader.

Outside a rush, the uploader reads old objects again at about 3 MB/s, and replaces the damaged records that the cluster still holds. Any other damage stays in the status until it is cured. A pass can take years, so also run `weir verify LOCATION`.

If the archive was imported with spare keys, it shows `wrong_key` until you set it with all of them. `weir archive list LOCATION` shows what each restore undid, and the newest manifests. `--manifest NAME` restores an earlier moment. A restore asks for it if the newest epoch undid records and has none of its own, as when a restore was given up. With `--gone`, any restore or recovery watches a recent archive twice for 20 seconds, and refuses if that still grows.

A restore still suspends the keys, unless you give `--confirm-keys`, because a bucket that was rolled back looks current. It prints `Backup of` with the last time at which the archive held everything. If that is when the cluster was lost, `weir gateway confirm` needs no list.

1. Read the manifest that the replicated state names.
2. Read the objects that a trim waits for, and replace damaged ones. That counts for ten seconds, so a long trim goes in steps.
3. Meanwhile upload new objects, and then a manifest. Read each back.
4. Check that a listing shows this manifest or a later one, and no other log.
5. Report the manifest in the log. The report counts only if no other has since step 1.

So nothing rests on conditional writes, and an uploader that loses a race only leaves unused objects.
