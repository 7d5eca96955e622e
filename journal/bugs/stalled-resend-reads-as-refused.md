# A resend that stalled on its way was answered `refused`

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** nginx resent a slow write, whose first copy committed. The network lost all of the second but its first packet. After 10 s the gateway was told `refused`. It showed only with no TLS to the validators.

**Cause:** The HTTP library drops the header of a request that it cannot read through its first 8 KiB. So the validator no longer saw `Weir-Proxy: resent`. A request that was cut short there was called `invalid` for the same reason.

**Fix:** Both are answered `unknown`. The finder's script then passed, with plain HTTP and with the TypeScript client.

**Tests:** `TestSlowRequestIsCutOffAndHidesNoEarlierCopy` and `TestARequestThatEndsEarlyHidesNoEarlierCopy` failed without it.

**Cost:** A first copy that stalls or ends there is `unknown` too.
