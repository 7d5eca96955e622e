# A job with a time limit repeated one page for ever

Found by a black-box test by a model that had not written the code. [An earlier fix](worker-that-stops-when-told-skips-records-at-a-shutdown.md) caused it.

## How it showed

A Go job had a time limit of three seconds, and its page took five. Every run applied the whole page, and got it again at the next.

## Cause

A page does not count once its context has ended, since the client cannot tell an `Apply` that finished from one that left early. The first page could be a whole backlog.

## Fix

[Pages double from one record](../pages-of-workers.md), so every run finishes some. With `Done`, each finished record counts.

## Test

`TestAJobThatIsStoppedInAPageKeepsWhatItHasFinished`. The script is `test/known/fixed/job-with-a-time-limit-repeats-one-page-for-ever.py`.

## Cost

About fourteen small calls at the start of a lease. Without `Done`, the page that is under way at a stop can still come again.
