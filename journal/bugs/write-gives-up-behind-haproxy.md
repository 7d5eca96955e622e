# `weir write` gave up after ten seconds behind HAProxy, despite `--wait`

Found by a black-box test by a model that had not written the code.

## How it showed

Just after a follower paused, three runs of nine exited with 4 after 10 s.

## Cause

A run first asks which log it has reached. HAProxy passed that question to the paused validator, and ended only the writes that waited there. With one endpoint, one timeout was the client's whole try, and `--wait` counted only from the first write.

## Fix

HAProxy ends the reads and commands that wait for a validator which it takes out. `weir write` asks again after a silence, for as long as `--wait` allows. A refused connection still ends it at once, since that is usually a wrong address.

## Test

`TestHAProxyEndsWhatWaitsForAPausedUpstream` and `TestWriteWaitsOutAFirstQuestionThatGoesToAPausedValidator`. Both fail without the fix.

Two older tests demanded that no write fail beside a dead upstream, and had come to excuse one under HAProxy. That write is ended as the upstream is marked down, which the manual describes, and which the first test above demands. So they now run HAProxy without that one setting, and excuse nothing.

## Cost

A read that is under way as its validator is taken out must be asked again. The first question still gets a whole `--timeout`, even if `--wait` is shorter.
