# One large request hid overload

## How it showed

In the model, two ordered senders with one outbox each offered 2.25 times the disks. No pace was ever set, and the disks were 58% used.

## Cause

A request that is much of the window is refused in part, and its sender pauses. So the queue never stood, and the demand that the leader heard stayed under capacity.

## Fix

Refusals of over 1% of the demand that keep recurring for a second now show overload too, if the load is at least 40% of capacity.

## Test

`TestOverloadShowsThoughOneRequestIsMuchOfTheWindow` failed without the fix. We could not show the bug on real processes, in two tries.
