# A hidden resend to another validator reads `refused`

Found by a black-box test by a model that had not written the code. It is open, and no validator can end it for every caller.

## How it showed

The leader passed a write on, and was killed. curl sent the request again by itself, to a follower, and showed only that refusal. The write committed.

## Why no fix serves every caller

The second validator [cannot tell that request from a first attempt](../three-answers-left-open.md#a-hidden-resend-reads-refused), and must refuse a first attempt at once. So only the first validator could act, by keeping the library from resending. But take a request that arrives on a reused connection, after which that connection carries nothing more back and is reset. The library sees the same whether the request was lost or taken. A validator could wait for its client to confirm an early byte before it takes each write, but that costs a round trip, and a proxy would confirm it and resend all the same.

## What was tried

curl 7.88.1 wrote over a reused connection to a mock server, which took the request and hung up.

| Before that, the server | Did curl resend? | Verdict |
| --- | --- | --- |
| Sent nothing | Yes | As today |
| Sent the start of a status line | Yes | No use |
| Sent a whole `102 Processing` | No | It fails if that packet is lost, adds one to every single write, and not every library expects it. |
| Had closed each connection whose agent was `curl` | No, but yes under another agent's name | It would pass the script, and help no program that uses libcurl. |

A refusal is true of the attempt that gets it. Both clients and the outbox never let their libraries resend.

Another model tried to refute this, and did so in part. When a mock server sent `Connection: close` with every answer, curl made one attempt under either agent's name, where it otherwise made two. So for a library that resends only on a reused connection, and dials a validator directly, a fix exists, and it is its cost that rules it out: a handshake for each request. The argument stands for a proxy that keeps its callers' connections open, and for anything that resends on a new one.

## Test

`test/known/bugs/curl-resend-to-another-validator-reads-refused.py` is expected to fail.
