# Four kinds of request took memory that no limit counted

Found by flooding every route and gRPC method, with `test/floods`.

## How it showed

| Flood | Before | Cause | Fix |
| --- | --- | --- | --- |
| 48 callers sent `/v1/admin` 4 MiB of `{},` | Over 2,560 MiB, when the flood ended it. Matching gateways took 2,144. | Three bytes decode to 48, and nothing decoded was charged. | A body's text and values are charged before it is decoded, and until it has been answered. Over 60,000 commas get 413. |
| 16,000 looked up a record of 256 KiB | 2,162 MiB over HTTP, and 2,426 over gRPC, where most lost their connections | Any number read the log at once, and the answer was made before it was charged. | 32 read at once. The answer is charged first, and gRPC refuses a large one while its transport is half full. |
| 16,000 listed 10,000 gateways | 1,339 MiB on three cores, and most got no answer | Each list was made before it was charged. | 16 are made at once. |
| 16,000 asked for profiles | Most got no answer | The same, and the answer waited uncharged. | Four are made at once, and their answers are charged. |

All need a token.

## Test

`TestABodyIsChargedForWhatItDecodesTo`, `TestOnlySoManyListsAndProfilesAreMadeAtOnce` and `TestALargeLookupIsRefusedWhileMemoryIsShort` fail without their fixes. `TestOnlySoManyLookupsReadAtOnce` covers the last.

## Cost

Past those numbers a request gets 429, which the clients retry. A lookup first waits up to 3 s for its turn.
