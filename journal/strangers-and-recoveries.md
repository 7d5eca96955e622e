# What a client may believe

## A validator of another log

A client checked the log's ID once, at its first request. When an address later passed to another cluster, that cluster judged the writes, and called them `invalid`. Its epoch could also pass for a recovery.

| Option | Why not, or why |
| --- | --- |
| Ask `/v1/info` on each new connection | A proxy sends each request of one connection to another validator. |
| Put the log's ID on answers, and let the client discard a stranger's | The stranger has by then checked signatures, looked for the gateway with a read barrier, and carried out commands. |
| **Put it on requests, and let the validator refuse** | It holds for each request, through any proxy, and costs one comparison. `TestWritesAndRefusalsAllocateAndLogNothing` shows that it allocates nothing. |

The status is 503 and not 421, since clients already take 503 to mean "ask another". On a gRPC stream the check is repeated for each request, and the answer is a refusal of that request: ending the stream would make its writes `unknown`.

A client that is given no ID asks all its endpoints, and takes the commonest log. Insisting on a majority of them would stop a client with two proxies whenever one is down.
The check was first "five rounds, all of strangers, from the start". A connection that broke as its address changed hands spoiled the first round, so it is now five in a row.

## IDs from the caller

A library cannot know what an earlier process sent, and the manual asked callers to set `InDoubt` themselves. The default is now the other way round, and `NeverSent` is the caller's promise.
Remembering the IDs that `NewID` has made would have spared that field, but needs a set without a bound.

## Recoveries

`Write` skipped committed entries, so "send it again" sent nothing. Always sending them would make a `TryWrite` loop spend its pace on duplicates. An entry is now skipped only if this gateway saw it commit in the newest epoch, and the call has something else to send, whose answer would reveal a recovery.

A reader that names no epoch is taken to have read in the first. The client lets it start within what every recovery kept, and go on from what the client itself has delivered.
Letting it start at any position that the client had been told of, such as a page's `last`, was rejected: a stored position can equal one by chance, and the reader would then miss records.
