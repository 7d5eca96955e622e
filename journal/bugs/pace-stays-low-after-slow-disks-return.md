# Gateways were held back after very slow disks had recovered

Found by a black-box test by a model that had not written the code.

## How it showed

In a rush, syncs took 2 s for 20 s. When they were quick again, commits stayed at a tenth for 7 s.

## Cause

The pace is held for five seconds when demand falls to a quarter of the rush's, since gateways that fall silent come back with more. The rush's demand was remembered from before the disks slowed, so the demand that the slow disks had paced down passed for such a silence.

Once [slow syncs were recognized](slower-syncs-trap-capacity-at-its-floor.md) there was a second cause. Every average is then taken over seconds, and outlasted them by over 14 s in the model. Even before a dip has found them, the average of recent commits spans seconds of the disks' time, which quick commits took 3 s more to replace.

## Fix

The remembered demand is at most twice the present capacity. Syncs of over 185 ms are forgotten, with that average, once every commit for half a second has taken under a quarter of their time. That is longer than a throttle's slice.

## Test

`TestARushResumesSoonAfterVerySlowSyncsEnd`, in the model, after 20 s and 60 s of slow syncs. Both failed without the fix.

## What else was tried or weighed

Limiting the remembered demand to the capacity itself kept refusals going for 1.25 s after a tenfold flood, where they had ended in 0.56 s.

## Cost

None.
