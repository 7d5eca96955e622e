# Very large writes crowd out light gateways

Found by a black-box test by a model that had not written the code. **It is open.**

## How it shows

In a steady rush of 250 kB writes, light gateways get 91% to 93% in at the first try on disks of 4 MiB/s, and about 60% at 0.8 MiB/s. At 11 MiB/s they get 98.4%. The script of this name shows it.

## Cause

Each ingress may pass its credit by one write, so that the largest fits. On slow disks one such write is more than all the room that is kept for gateways under the cut.

## What was tried

We let a write under the cut go beyond the credit by the size of the largest recent write, if it was less than a 64th of that. The model's usual seeds never have such sizes, so we drew rushes of 30 to 230 kB writes beside small ones, on disks of 0.5 to 4 MiB/s.

| Attempt | What it mended | What it spoiled |
| --- | --- | --- |
| Throughout a rush | Light first tries rose by 7.5 points over 60 seeds, and from 50% to 99% at 1 MiB/s. | At an onset every gateway is under the cut, so small writes fill the extra room. One onset kept 35% of its goodput, and that rush's p99 rose from 561 to 1,314 ms, past the timeout. Another onset kept 76%. |
| Only after a rush's first 2 s | The script got 99%. Light first tries rose by 4.3 points over 60 other seeds, but only to 94% at 1 MiB/s. | One seed lost 10% of its goodput, and another's p99 rose by 69%. |

The room comes from a longer queue, which on such disks is already near the timeout. Both were dropped.

## Its test today

It [has since been mended](../room-for-light-gateways.md). `TestLightGatewaysAreServedBesideWritesThatEachFillTheQueue` demands 98% of first tries on disks of 4 MiB/s.
