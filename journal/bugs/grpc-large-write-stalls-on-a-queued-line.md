# Over gRPC, the largest write did not pass a thin line with a long queue

Found by a black-box test by a model that had not written the code.

## How it showed

With TLS, on a line of 128 kbit/s whose router queues for 2 s, an outbox committed neither a transfer of 256 KiB nor the one behind it in 120 s. Over HTTP that took 25 s.

## Cause

An upload gets more time once its validator has answered on a spare connection. That is dialled through the queue which the upload has filled, and it had the 3 s of any other connection for its handshakes.

## Fix

The spare has 30 s. It outlives the attempt that dialled it, so it serves the next if it is late for the first.

## Test

`TestAQuestionAndATailGetThroughAFullQueue`. On the shaped line, all the writes committed in 37 s, in both of two runs.

## What else was weighed

Dialling the spare before each large write would save the first attempt, but would double the connections of every gateway with large payloads.

## Cost

None.
