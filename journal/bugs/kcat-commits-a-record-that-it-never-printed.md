# The manual's Kafka client skipped a record at a signal

Found by a black-box test by a model that had not written the code.

## How it showed

kcat read a live log in a group, and was stopped with SIGTERM. No run printed position 27.

## Cause

kcat 1.7.1 drops the record in hand once a signal has come, but librdkafka has stored its offset, and commits that as it closes.

## Fix

The manual shows a worker that stores each offset only after its work, and says to use kcat only to look. kcat itself is a known issue.

## What else was weighed or tried

The commit is just like that of a record which was printed, so no broker can refuse it. To store one record less would repeat one at every stop of every sound client, and leave each group with a lag. Nor can a broker do so for kcat alone. We captured the first request of kcat 1.7.1, which calls itself `rdkafka` and `librdkafka`, as every program on that library does by default. The record is lost inside kcat, after the broker has done its part, so no fix in Weir is possible.

Another model tried to refute this, since delivery is only at least once, and so would allow a broker to step back by one record when a member leaves. That would pass the script, but no fixed step covers what kcat can lose. Run without `-u`, it committed 50 records while all were still in its output's buffer, and had printed none when it was killed.

## Cost

None.

## Test

`test/known/fixed/manuals-kafka-worker-skips-a-record.py` runs the manual's own text, and stops it by three signals. Its control, with the library's default, skips a record.
