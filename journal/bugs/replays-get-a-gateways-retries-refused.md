# Replays get a gateway's lone retries refused (open)

This is what is left of [replays that used up a share](replays-use-up-a-gateways-share.md).

A gateway's retry of a committed write is the same bytes as a replay of it, and behind a proxy it comes on the same connection. So no rule at a validator can serve one and not the other, and in a rush there is a limit on both together. The same holds for a new ID that the index cannot rule out. The gateway still learns the outcome if it sends a new write in the same request, or asks with a signed lookup, which no reader can make.

These were worked through, and not built.

- A memory of recent duplicates, or a bucket for each ID, fails against a replayer with many records.
- A bucket for each connection gives a replayer a new one with each connection, and is shared by all behind a proxy.
- With no limit on repeats, a replayer's writes would hold the credit, and count as demand at its victim's low rank. That would refuse every gateway in place of one.

A cure needs a retry that proves itself, such as a second signature with a time, which is a change to the protocol.

`test/known/bugs/replays-get-a-gateways-retries-refused.py` shows it.
