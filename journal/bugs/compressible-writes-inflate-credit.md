# Writes that compress well earned credit for writes that do not

Found by a black-box test by a model that had not written the code.

## How it showed

After 8 s of payloads that were nearly all zeros, a burst of random ones was accepted to 20 to 45 MiB. On a disk of 0.5 MiB/s, every other write was refused for up to a minute.

## Cause

Credit counts records' own bytes, since it is given before anyone knows how they pack. Zeros taught a capacity of 200 MB a second.

## Fix

The controller also keeps the part of its capacity that the disks are known to have stored. The leader knows each entry's packed size, and refuses further entries while the bytes at the disks are over four times what that part explains, and over 1.3 MB. Their writes get `over_capacity`. Every grant carries the part, so a new leader has it too.

The receipt has a new verdict. A validator of 0.3.0 answers `unknown` for it, which is safe.

## Test

`TestABurstThatNoLongerCompressesIsRefusedBeyondAShortQueue`. Without the fix nothing was refused. It also holds that neither zeros alone nor noise alone is refused.

On real processes, a burst of ordered requests kept its order through these refusals, and no refused write committed. That also held beside a follower from before this change, which answered `leader_lost`.

## What else was tried or weighed

Capping credit by the stored rate would need no new verdict. But in a steady rush of writes that compress well, no queue could then form, and the queue is what turns fairness on. Charging packed bytes would tell a gateway how its payloads compress beside others'. The refusal tells only that over 1.3 MB is waiting.

## Cost

The leader packs such writes before it refuses them. Light gateways are refused with the burst, for the two or three seconds that its queue lasts.
