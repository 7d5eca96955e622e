# Only a validator's word settles anything

## The problem

The clients of 0.2.0 guessed what a proxy's answer meant. A 403 or a redirect was "not sent", a 413 was `invalid`, and any JSON with a `reason` was a validator's. A proxy that passed a write on and then answered 403 made the outbox cancel a transfer that was in the log. A missing `Weir-Epoch` header meant "no change", so a restore went unseen. The outbox made the same mistake twice: it answered 404 to a `DELETE` whose `PUT` was still on the way, and it called transfers `lost` whenever the log could not prove them kept.

None of the choices below is a matter of speed, so the alternatives were weighed and not built.

## What counts as a validator's answer

An answer to writes must have an `outcome`. Anything else is `unknown`, a 413 included. The cost is that a transfer which is too large for a proxy can no longer be cancelled.

For the epoch there were three options.

| Option | Against it |
| --- | --- |
| Believe no answer without the header | Nothing works behind such a proxy. |
| Put the epoch in every body | It needs every validator upgraded, and the same proxy drops `Weir-Log` on the way in, so a stranger would still pass. |
| Ask `/v1/info` after such an answer | It costs a round trip for each request, but only behind such a proxy. |

We chose the third. Epochs only rise, so if the epoch after the answer is the one known before the request, the answer belongs to it. An answer with a higher epoch is checked in the same way, since a stranger's would stop the client for good.

## Cancelling what has not arrived

A `DELETE` of an unknown reference now stores a row that bars it. It still answers 404. A 200 with `cancelled` reads better, but is false of a reference that committed and was pruned.

## Drills

A flag in `/v1/info` would protect only the clients that know the flag. So a drill gives another log ID, which every client already treats as a stranger. The ID has a fixed prefix, so that a client with no ID of its own never chooses it. Signatures cover the real ID, and so a drill takes no writes.

## Order after a salvage

A salvage keeps the records behind a hole, and nothing can put a record back in front of them. Cutting the log at the first hole would keep every order, but would give up what a salvage is for. The outbox therefore sends what was lost, and names the stretch that is out of order.

## IDs that are too old

A new ID is the old one with its version changed to 4. It needs one stored bit in the outbox and none in `weir write`, and it can never be too old again. The log keeps such an ID for ever, which matters only to gateways that share a name and fall a whole retention behind.

A write is renewed if every attempt was refused or never left. That trusts a refusal as cancelling does, and so assumes that no proxy repeats a write without saying so. The stricter rule, that no attempt has left, would strand the refused writes of every rush.

`weir write` first asked a lookup whether the rest of an ordered run was too old. That was wrong: a lookup gives one validator's view, and a later leader may still take the old ID. Only a write's answer is final.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

| `Result.Outcome` | Meaning | What to do |
| --- | --- | --- |
| `committed` | The write is durable. | Store its `Position` and `Entry.Epoch`. |
| `refused` | This client's attempts will not commit. A proxy may have made others. | Try again later. |
| `unknown` | An attempt may have committed, or still may. | Try again. |
| `invalid` | Retrying cannot help. Unless the reason is `conflict`, another attempt may have committed. | Alert a person. |
