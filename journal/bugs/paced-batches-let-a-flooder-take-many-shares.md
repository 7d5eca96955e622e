# Paced batches let a flooder take many shares (open)

Found by a black-box test by a model that had not written the code.

## How it shows

150 gateways keep a pace of ten writes a second, but send eight writes in each request. The fair rate then swings tenfold or more every two seconds. A gateway that ignores the hints follows each rise at once, and got 5.9, 7.2 and 8.1 times an obedient one's share in three runs. With single writes it gets one share. With no flooder, paced batches of 128 cost a quarter of the goodput in one run. The shipped clients send 8 ms of their pace at a time, and do not cause it.

## Cause

`pace.steer` expects a new rate to show in the demand within the time of one write at that rate. These gateways show it only with their next request.

## What is left

No fix was tried. The leader would have to hear how large obedient gateways' requests are, and lengthen that lag by it. A flooder must not be able to slow the steering that way.

## Test

`test/known/bugs/paced-batches-let-a-flooder-take-many-shares.py`, which is expected to fail.
