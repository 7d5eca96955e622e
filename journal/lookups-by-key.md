# Two lookups by key

## A gateway's own writes

**Problem.** A merchant who wanted to know the fate of one write needed a token that reads every merchant's payloads.

**The proof is a signature over the log, the gateway and the ID,** under a prefix of its own. A signed time or a short-lived token would open all of a gateway's writes to whoever captured it, or would need clocks or state.
A proof for one ID needs neither, and replaying it gives only that one answer. It travels in a POST body, since proxies log URLs. A write's own signature could not serve, because every reader of the log has it.

**A retired key opens nothing,** since a key is often retired because it leaked. The newest key opens what the older ones wrote, so a rotation loses nothing. The key is judged after a read barrier, and there is no `min_position`: a validator that is cut off would go on honouring a revoked key.

**The bound is in time, not in requests.** A lookup that memory answers is cheap, and a cold one reads the disk that commits need, so no one rate suits both. Lookups get a tenth of the time, and one gateway a quarter of that. No other design was built.

## Who has this public key?

**Problem.** To warn of a shared key, `weir gateway add` and `rotate` listed every gateway: 5.6 s at 535,000.

An index from key to gateway would answer in constant time, but every validator would build it at every start and keep it for a rare question. The validator passes over the keys in its memory instead, with a table of their first two bytes in front of the comparison, and the answer holds only the matches. The index was not built.

`weir gateway add` now takes 30 ms among 1,000 gateways and 36 ms among 535,000. Those are medians of three 8-core machines at dd36dc5, from `go test -tags extras ./test/timings -run '^$' -bench GatewayAdd -benchtime 20x`.
