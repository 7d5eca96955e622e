# Behind a proxy on a slow link, the archive never caught up

It was found by a black-box test by a model that had not written the code.

## How it showed

At 0.5 MiB/s, three validators sent 200 MiB in 400 s, and archived none of 48 MiB.

## Cause

We did not trace it. The first round after an outage was unpaced, and the library's limit of a minute for an answer ran while uploads waited in buffers.

## Fix

Only the stall watch ends a request, and a round after a problem or a takeover begins with objects of 512 KiB. The archive caught up in 127 s.

## Test

The script, which showed the bug before the fix.

## Cost

Objects take five rounds to regain their full size.
