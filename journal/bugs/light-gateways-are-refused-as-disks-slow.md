# Light gateways were refused as the disks slowed

Found by the project's own checks of release 0.3.0.

## How it showed

In a rush every disk dropped to a quarter of its speed. Light gateways got 74% in at the first try in the next three seconds, and waits reached a second.

## Cause

One long gap between commits is taken for a stall, so the estimate of capacity stays high for a while. The cut went by it, and let heavy gateways fill the queue to its hard limit, where everybody is refused.

## Fix

While a commit is overdue in a rush, the cut admits only light gateways, whatever capacity is thought to be.

## Test

`TestLightGatewaysAreServedAsDisksSlowInARush`, in the model. Over ten seeds, light gateways got 73% in without the fix and 100% with it, and the p99 fell from about 970 to 500 ms.

## What else was tried or weighed

Raising the hard limit for light gateways as well gained nothing more. Cutting to a quarter of capacity gave 98%.

## Cost

Heavy gateways are refused sooner in a stall. Goodput in those three seconds was 1.5% lower in the model.
