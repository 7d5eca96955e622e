# Reading the manual's caveats

Before 0.2.0, every warning and limit in the manual was read with one question: does it describe a loss, a wrong answer or a leak under default settings? Five cases could be mended.

| Case | How it showed | Mended by |
| --- | --- | --- |
| A removed token read later records | "Ends its tails within seconds". A record written after the removal reached an open tail. A follower that was paused over the removal answered a default read with 200, three times of three. | Checking the token again after each wait and scan |
| An outbox with no folder went on accepting | Validators had the same fault. With its folder deleted, `weir outbox` still answered `waiting`. | Looking for the write-ahead log after each transaction |
| An outbox dropped payloads that no backup held | "Set `--keep` longer than the age of any backup" | Keeping them until the backup holds them |
| `http://` typed for `https://` sent the token | Only the commands had a guard, and only if they knew of a CA or an `https://` endpoint. | One request without the token first |
| Broken UTF-16 committed as U+FFFD | `weir write` exited with 0. | Refusing the line |

## Choices

**The token is checked after a scan, and not before it.** A validator applies a removal before it shows any later record, so a check that passes after the scan proves that the scan saw none. A check before it would leave a gap. It costs one hash for each piece of up to 120 KiB, which was not timed.

**The backup's reach is in a gateway's own lookup.** `/v1/info` would have been simpler, since the outbox already polls it. But that needs no credential and passes the proxies, so anyone could have followed the log's traffic. One answer usually covers days of payloads, so an outbox seldom asks. While the backup is over `--keep` behind, it asks at each check, and it may fill up and refuse transfers.

**The clients ask an `http://` endpoint first, and do not judge by their configuration.** A rule such as "no `http://` when a CA is set" misses a cluster whose certificate the system trusts. The request costs one round trip for each endpoint. It guards against a slip, and not against someone who controls the network. At first its failure was reported as "nothing was sent", which changed two exit codes, so it is now passed on as it is.

**An outbox that loses its folder stops.** It could try to send what it still has open, but it could not record the commits, and its next new file would fail.
