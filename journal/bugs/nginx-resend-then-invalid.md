# A proxy's second try hid its first behind `invalid`

Found by a black-box test by a model that had not written the code.

## How it showed

nginx sent a write to a paused follower, and then to another, which did not know its key yet. `weir write` took the rejection as final and removed its note. The key was registered, the follower resumed and committed the first copy, and the rerun wrote the line again.

## Cause

For a request marked as resent, a validator turned only refusals into `unknown`. A rejection also speaks for just one copy.

## Fix

For such a request, everything but a commit or a `conflict` is `unknown`. The message names the second try's reason.

## Test

`TestRefusalsAsProxiesSeeThem`.

## What else was weighed or tried

The clients could read the answer's `Weir-Proxy` header. The fix in the validator covers every client, and proxies that drop headers from answers.

## Cost

A bad write that a proxy has resent takes one more attempt to be rejected.
