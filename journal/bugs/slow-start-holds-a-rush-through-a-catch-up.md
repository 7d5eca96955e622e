# A slow start held a rush low through a catch-up

Found by a model that had not written the code, as it traced chance failures of `catch-up-holds-a-rush-to-a-calm-days-guess`.

## How it showed

A rush began during a catch-up, and all disks were slow for its first six seconds. Once they had recovered, commits stayed at 47% of the later rate until the catch-up ended. On 0.6.0 it was 21 to 28%.

## Cause

[A trial](catch-up-holds-a-rush-to-a-calm-days-guess.md) measures the rate for three seconds, and was trusted for a minute whatever the disks said afterwards.

## Fix

A rate that only a few seconds have tested is doubted once the cluster's limit is 1.3 times as high, and the trial runs again (`flow/trial.go`). A doubt that raises nothing is the last of that catch-up. A rate that ten seconds of a rush have shown, or that a leader has inherited, is never doubted.

| Option | Verdict |
| --- | --- |
| Take the disks' word with no trial | A cap or a link is quick until it is full, so the slack would vanish there. |
| Doubt any rate | Where the cores are the limit, their rate is tried higher under slack. Every returning region would lose three seconds of its slack. |
| Doubt until two trials agree | This was our first attempt. It passed the unit test, and real processes still gave 46% in one run of two. The rush had paused and cut one trial short, and both had fallen back on the same guess. |
| **Doubt until a doubt has proved vain** | Chosen |

## Test

`TestASlowStartDoesNotHoldARushThroughACatchUp` gave 39 to 40% of the disks without the fix, and with the first attempt. `TestARateThatOnlySeemsHigherCostsOneMoreTrial` bounds the cost. On real processes, three runs of three then gave 111 to 114%.

## Cost

A catch-up in a young rush can lose three more seconds of its slack, and three for each true rise of the rate.

## What remains

If disks were slow for ten seconds of a rush before the slack began, their recovery is still found only by the next trial, within a minute.
