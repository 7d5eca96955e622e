# `weir write --wait 3s` took 10 s

Found by a black-box test by a model that had not written the code.

## How it showed

With its validator paused, the command took 10 s, whatever `--wait` said.

## Cause

Its first question, for the log's identity, had the whole of `--timeout`.

## Fix

`--wait` now bounds that question too. By itself that would fail a command which begins at the one paused validator of three. So a Go call with a deadline gives each endpoint half of the time that is left for this question, and at least a second. A TypeScript signal states no deadline, so nothing changes there.

## Test

`TestWriteWaitsOutAFirstQuestionThatGoesToAPausedValidator` and `TestAFirstCallWithLittleTimeGetsPastAPausedValidator`. On real processes the command now exits with 3 after 3.0 s if it has only the paused validator, and commits after 1.5 s if it has others.

## Cost

A first call fails if every endpoint needs over half its deadline, and over a second, to say who it is. That was [mended later](first-question-is-cut-short.md).
