# A client with no log ID writes to another cluster that knows its key

Found by a black-box test by a model that had not written the code.

## How it showed

`log_id` was deleted from a profile whose address then led to another cluster, with the same gateway and key. `weir write` exited with 0.

## Why it is open

Such a client holds endpoints and a key, and nothing else. A user who means the other cluster holds exactly the same, and is promised that the write goes to the log of most endpoints. No rule can serve that user and refuse this one.

- **Requiring the ID** is sound, and would stop every program and hand-written profile that leaves it out, as the manual allows. Their owners would then copy it from the same endpoints.
- **Remembering the first log that was met** needs storage, which a library does not have. What has storage does so already: `weir found` fills in the profile, and an outbox binds its folder.
- **Putting the log in the key's file** fails for the usual way of registering, in which the administrator sees only the public key.

The first was built, for writers alone. The script then passed, with exit code 1. But no client without the ID could write any more, to the right cluster either: 20 tests of package `client` failed, and the manual's own examples for TypeScript and for gRPC give none. It was undone.

A key of its own for each cluster also rules this out.

## Its test today

A client now needs the ID, which has ended it. `TestAClientWithNoLogIDNeitherWritesNorReadsNorCommands` fails if one without it sends anything.
