# A job with a time limit repeats one page for ever (open)

Found by a black-box test by a model that had not written the code. [An earlier fix](worker-that-stops-when-told-skips-records-at-a-shutdown.md) caused it.

## How it shows

A Go job has a time limit of three seconds, and an `Apply` that never looks at its context. Its page takes five seconds. Every run applies the whole page, and gets it again at the next. Nothing is lost.

## Cause

A page does not count once its context has ended, which is a second after the worker is stopped. The client cannot tell an `Apply` that finished from one that left early. Release 0.5.0 counted the page for about five seconds more, and so skipped the records of one that left early. TypeScript's portions start at one record, so a job there goes on.

## Why the fix stays

A skip is worse than a repeat. No other fix was coded. Cutting Go's pages to the worker's speed, as TypeScript does, should cure it.

## Test

`test/known/bugs/job-with-a-time-limit-repeats-one-page-for-ever.py` shows it.
