# A restore with `--gone` missed an idle old cluster

Found by a black-box test by a model that had not written the code.

## How it showed

The old cluster ran with no writes, so its archive did not grow, and the restore passed. Both clusters then acknowledged position 6.

## Cause

The restore [only watched the archive](restore-ignores-an-archive-that-still-grows.md), and an idle cluster stores nothing there.

## Fix

The restore now also stores a *call* in the archive, which is a random text. While nothing is uploaded, every validator looks for a call each five seconds. If a majority confirms its leader, it stores that text as the answer, and the restore refuses. An archive that has been quiet for an hour is no longer passed over.

## What else was weighed

| Option | Verdict |
| --- | --- |
| The idle cluster rewrites one object every ten seconds. | It needs no write by the restore. But a bucket with versions or Object Lock would keep three million of them a year. |
| Each idle round stores a manifest. | That is half a million manifests a year, and a restore would watch for 80 s. |
| Only the leader looks. | A minority may lack the bucket, and the leader may be one of them. |
| Any validator that runs answers. | One stray validator out of reach could then bar every restore. |
| A cluster stops once its archive is taken over. | Any restore with that bucket could stop production. |

## What no check can see

A cluster that cannot reach the archive sends nothing to the restoring host, just like one that is dead. The same holds for an idle one if that host may not write to the archive, or if it runs 0.6.0. To refuse there would bar every restore from a read-only copy, so `--gone` remains the operator's word.

## Cost

Each idle validator makes one `GET` every five seconds, or two once there has been a call. A command with `--gone` takes 40 s longer even if the archive has long been quiet, and leaves two small objects in it. Those are the only ones that are ever replaced.

## Where else it was looked for

`weir recover --gone` makes the same check. No call is stored in a backup, or in another log's archive.

## Test

`TestAnIdleClusterIsTakenForGoneOnlyIfItDoesNotWork`, and `test/known/fixed/gone-misses-an-idle-old-cluster.py`, which failed before.
