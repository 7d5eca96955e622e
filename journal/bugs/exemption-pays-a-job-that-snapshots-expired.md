# An exemption can pay a job that snapshots had expired (open)

A model that had not written the code found it in [the fix for payments that snapshots answered](deadline-loses-a-payment-that-snapshots-answered.md).

## How it shows

Snapshots from before a growth pay two of an outbox's sales, and tell `weir write` that a job dated between them has expired. In the true log the outbox has its sales exempted from the deadline. A repeat of the job is then paid.

## Cause

A gateway's exemptions are a few spans of time, so that they take bounded room, and two within a minute are joined. The true log has never heard of the job.

## Why the fix stays

Without it, a payment that was answered with 200 is lost through no act of the user's. This needs the same snapshots, and also a repeat of a job that had expired, which a restored log takes too. Exact exemptions would need an entry for each payment in the replicated state. That was not built.

## Test

`test/known/bugs/exemption-pays-a-job-that-snapshots-expired.py`, which is expected to fail.
