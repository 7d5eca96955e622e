# An edge spared a validator that was busy at its start

Found by a model that had not written the code, from the durations of CI's jobs.

## How it showed

The edge's tests took either 10 s or 40 s. Under the race detector, 5 runs of 29 were slow. In those, `TestASilentValidatorIsLeftAndNothingIsSentTwiceOrRefusedFalsely` waited 30 s of its minute for the second of two equal validators to get a write.

## Cause

An edge spreads its writes over the validators whose probes come within about 4 ms of the quickest. It probed each twice as it met them, and then not until the next survey, which needs 30 s and 1,000 requests. So a validator that was busy for a moment counted as far, and the others took its part of the writes for all that time.

## Fix

| Option | Verdict |
| --- | --- |
| A wider margin than 4 ms | It would merge near regions, and any longer pause would still mislead. |
| More frequent surveys | A survey also forgets the older times, and the clients share that code. |
| **Probe the far ones again every second** | Chosen. A heavy tail of the Go client already does so, with `ProbeFar`. |

We left the clients' writes and the edge's reads alone. They have no open stream to each validator, so a probe can cost a handshake.

## Test

`TestAValidatorThatWasBusyAtTheStartGetsWritesAfterwards` gives up after a minute without the fix, and takes 1.5 s with it.

The older test also had a fault of its own. It went on once each validator held a record, but the first to be reached gets writes even if it then counts as far. Its silence then cost no write, which the test waited for. With that order planted, it failed, and then hung as it stopped its frozen server. It now waits until the two take turns, and thaws them when it ends.

## Cost

Each far validator gets six health checks a second from an edge, in place of five.
