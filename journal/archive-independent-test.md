# An independent test of the archive

It used real processes, SeaweedFS 4.18 and folders, on three shared cores.

| Promise | Evidence | Result |
| --- | --- | --- |
| The archive and the cluster together hold every record | Five validators behind a proxy that refused, hung, dropped, tore or hid 145 of 4,860 requests, with 26 kills, 5 pauses and constant trims. 48 runs of `weir verify`. One run came before the fixes, and one after. | Held. Once the newest manifest was torn, and needed `--manifest`. |
| One archive spans restores | Six restores in those two runs, four of them to earlier manifests. An outbox took 112,828 transfers and voided 2,873. | Each is in the log once |
| All nine disks can be lost in a rush | The bench offered four times what it could commit, beside four outboxes. The restore undid at least 900 records. | 20,853 transfers, each once and in order |
| No trim passes what the bucket lacks | A deleted object, a bucket that was rolled back, and a path that differed on each host | **Each lost records.** After the rollback, `weir verify` found all in order. Fixed. |
| No restore revives a key | A bucket that was rolled back | **A revoked key committed.** [Fixed](restores-revive-no-rights.md). |
| A removed credential is as good as a random one | After that fix, 30 restores with random changes of rights: 6,000 requests with old tokens, and 1,190 writes and as many lookups with old keys | Held, but that a key which the log knows gets `retired_key` |
| Secrets stay out of the log | A proxy that quoted each request in its error | **The session token reached the log and the status.** Fixed. |
| Retention waits, and then goes on | An emptied folder, and disks that filled while the archive was away | Held |
| Backups can be imported | Every sample, and two of release 0.4.0. The retry of a trimmed ID got its first answer. | Held |
| An epoch that is vouched for goes on in the archive | The archive held 100 records that the cluster had lost. | Held |

## Reading again before a trim

Retention relied on a read-back that could be six hours old. The scrub takes years to come round.

| Option | Verdict |
| --- | --- |
| Look only for the manifest before a trim | It finds a rollback, but no single lost object. |
| Scrub the retained records first | At 3 MB/s it is slower than the log grows. |
| Have the leader read before it trims | That loads the one validator that has least to spare. |
| Announce the trim in the pulse, and have the uploader read those objects | Chosen. Each byte is downloaded and hashed once more. |

What it finds lost is uploaded again. An uploader that had lost a race could then have brought the old object back, in a manifest that reached further, so each mend marks the manifest. A loss in the seconds between this read and the trim is like one after the trim, which no design can prevent.

For a path that is not shared, uploaders could take turns, but each trim would then need two of them. Instead a majority reads one and the same manifest, once in each epoch. Any manifest would not do, since each host may hold a copy.

## Tests that changed

`TestNoFaultAtAnyRequestLosesARecord` once asked for a restore before any manifest existed, and was given one more round. That is as strict, since nothing had been trimmed and every round is still checked. It did pass over a torn manifest at its end, and did not require any trim. It now does neither, and an uploader supersedes a torn manifest.

The first form of the new test of nine disks failed by its own fault: it left three transfers out of its count.

## Not tried

- A cloud's own store, a hung network volume, and month-end with the second read.
- By the code, one case gives a manifest with a wrong last mark. A log is restored from an older backup with no archive, trims all its records before any new write, and is then set to its old archive. The earlier epoch's manifest still lists every record.
