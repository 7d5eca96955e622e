# An uploader on the archive's former volume was trusted

Found on release 0.6.0 by a model that had not written the code.

## How it showed

An archive's volume was copied to a new server, and two hosts of three mounted that. The uploader kept the former one. The status showed no problem, `weir archive status --wait` confirmed 15 records, and a trim deleted them, while the new volume held 5.

## Cause

Once a majority had found one manifest, those witnesses stood for every later one.

## Fix

From level 6 on, an uploader asks the validators in reach to read its manifest before it reports a new one, or a further reading for a trim. The report names those that did, and they replace the log's witnesses. If they are no majority, the log relies on nothing in the archive, the others look for themselves, and the status says `not_shared`. So trims, `--wait` and revocations all rest on what a majority has just read.

| Option | Why not |
| --- | --- |
| Each witness commits an entry for each manifest | It takes up to eight more entries a round. A fast log's next report would also void theirs before a majority had come. |
| Validators look now and then, and report a miss | A trim can come first, and a volume that hangs reports nothing. |
| Pulses say what each has found | The archive's position would fall to zero at each restart while the bucket is down, and every user of it would need a second test. |

These were weighed on paper. If the uploader misses the manifest too, it drops its report, so that an outage of the bucket is not called `not_shared`.

## Where else we looked

A backup has one writer and no witnesses. A copy of it elsewhere already counts as another.

## Cost

Each validator reads each manifest, which is eight more requests every five seconds for nine. A round takes one more round trip and read, or at least five seconds more if a majority hangs. Trims and revocations now wait while fewer than a majority both run and can read the bucket. During an upgrade from 0.6.0 the old rule holds.

## Tests

`TestTheLogReliesOnAManifestOnlyIfMostValidatorsHaveFoundThatOne`, and the script of this name, since only real mounts show the whole path.
