# A proxy could change the order of an ordered request

Known from the design.

## Cause

A signature covers the log, the gateway, the ID and the payload. The order of a request is not signed.

## Fix

A gateway can [sign its order](../signed-order.md), in the seeds of its bundles. A request that is signed as before cannot be protected, for the reasons below.

## What was tried before

Each fix that was worked through fails, or changes what a signature is.

- **A signature over the request's order.** A proxy can drop it together with `order`, and send the writes one by one. Each is then a valid unordered write, which the cluster must take.
- **Refusing an ordered request whose IDs fall.** This was built as a trial. A proxy that dropped `order` got past it. So did the script itself in one run of two, since IDs need not rise.
- **Registering a gateway as one whose IDs must rise in the log.** A proxy cannot drop that. But it can pass on the refund alone, which commits, and the charge then never can. That breaks the prefix for good.
- **A client that checks the positions.** The proxy also writes the answer, and the writes have committed by then.
- **Naming each write's forerunner under its own signature.** This is sound. But the stored record must then hold that ID, or no reader could check its signature, so it needs a new level and a new rule for every verifier. It would protect only gateways that sign in the new way, and a request as the manual describes it today, like the script's, would stay open.

The turned request is also, byte for byte, one that the gateway could have meant. So no rule at a validator can refuse it and take all sound ones.

## Test

`TestABundleThatNamesItsPlaceIsTakenOnlyThere`, and the case "a proxy cannot change a signed order" of `TestGoClient` and `TestTypeScriptClient`. That case is the former script, with a key that signs its order.
