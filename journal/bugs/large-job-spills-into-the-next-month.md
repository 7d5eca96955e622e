# A large job's later lines were dated in the next month

Found by a black-box test by a model that had not written the code.

## How it showed

Of 10,000 lines created at 23:59:59.999, that day had 4,096, and the next had 5,904.

## Cause

An ID has twelve bits to count lines, so each 4,096 add a millisecond.

## Fix

A job is refused if its lines would pass the quarter of an hour in which it was created, since every time zone's day ends with one. A file is refused before anything is sent, and a pipe at that line. `--may-spill` finishes such a job that was begun.

## What else was weighed or tried

Other IDs for the later lines would pay them twice in a repeat of a job that 0.6.0 began. To refuse at each second's end would stop a quarter of all jobs of a million lines. A job that makes its own name is not refused, since its time is merely the present.

## Cost

A job of a million lines with a time from a clock is refused once in 3,700 times.

## Where else it was looked for

An outbox's and the clients' IDs each have their own transfer's time. `--id` counts in the last 64 bits.

## Test

`TestNoLineOfAJobIsDatedInTheNextMonthUnasked`.
