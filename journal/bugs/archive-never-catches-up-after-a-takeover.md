# After a takeover, the archive never caught up with a bucket of high latency

It was found by a black-box test by a model that had not written the code.

## How it showed

A bucket took 1.8 s to acknowledge an upload. After one takeover or a short outage, the lag grew without end under 4 MB/s, with no problem in the status.

## Cause

A new uploader begins with small objects, which grew only after a round of under 7 s. Four latencies took longer than that at any size.

## Fix

The pace goes by the part of a round that latency does not explain. That is measured on the manifests' uploads and listings. A very quick round doubles the size twice.

## Test

`TestLatencyAloneDoesNotKeepObjectsSmall`, which failed before the fix, and the script.

## Cost

None.
