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

## Every route and method

These are the peak resident MiB of one validator at the default limits, on a busy 32-core machine, with no TLS and sockets of at most 32 KiB. Each flood had 16,000 callers for 8 s, of which half left each answer unread for 2 s. The callers had three cores in the first run and four in the second, and the machine was busier in the second. So the two differ by up to 500 MiB where nothing changed.

The manual gave each limit, and no total. It now gives 2.5 GiB for one flood, which was set from these runs and which `test/floods` checks. Floods of several kinds at once were not measured.

In the names, `large` is the largest body, `many` 4,096 writes, `free` a body under the free 32 KiB, and `few` 48 callers with large bodies. gRPC's callers share 16 connections, unless they are `apart`.

| Flood | Before | After |
| --- | --- | --- |
| `http,write,large` | 1,143 | 695 |
| `http,write,free` | 751 | 619 |
| `http,writes,large` | 1,223 | 1,060 |
| `http,writes,many` | 1,020 | 964 |
| `http,writes,empty` | 794 | 937 |
| `http,writes,ordered` | 631 | 601 |
| `http,records` | 1,098 | 673 |
| `http,records,filtered` | 1,232 | 808 |
| `http,tail` | 1,395 | 930 |
| `http,lookup` | 2,162 | 794 |
| `http,lookup-own` | 551 | 536 |
| `http,lookup-own,large` | 1,138 | 846 |
| `http,lookup-own,few` | 369 | 381 |
| `http,lookup-own,free` | 367 | 259 |
| `http,status` | 499 | 504 |
| `http,status-outbox` | 381 | 416 |
| `http,info` | 369 | 402 |
| `http,healthz` | 331 | 400 |
| `http,readyz` | 328 | 418 |
| `http,metrics` | 533 | 516 |
| `http,ui` | 341 | 425 |
| `http,admin` | 500 | 501 |
| `http,admin,large` | 1,021 | 796 |
| `http,admin,few` | over 2,560 | 366 |
| `http,admin,free` | 451 | 605 |
| `http,gateways` | 1,339 | 898 |
| `http,match,large` | 964 | 848 |
| `http,match,few` | 2,144 | 382 |
| `http,match,free` | 531 | 359 |
| `http,fetch` | 973 | 981 |
| `http,lab,few` | 1,704 | 372 |
| `http,pprof-heap` | 344 | 478 |
| `http,pprof-goroutine` | 230 | 349 |
| `http,no-route` | 381 | 272 |
| `grpc,Info` | 185 | 192 |
| `grpc,Info,large` | 561 | 578 |
| `grpc,Info,apart` | 760 | 718 |
| `grpc,Write,large` | 568 | 596 |
| `grpc,Write,large,apart` | 1,866 | 1,392 |
| `grpc,Write,many,few` | 163 | 179 |
| `grpc,Write,many` | 566 | 606 |
| `grpc,Write,free,apart` | 1,727 | 1,722 |
| `grpc,WriteStream,large` | 630 | 636 |
| `grpc,WriteStream,many` | 646 | 630 |
| `grpc,WriteStream,free,apart` | 1,932 | 1,462 |
| `grpc,WriteOrdered` | 540 | 533 |
| `grpc,Read` | 671 | 751 |
| `grpc,ReadFiltered` | 778 | 741 |
| `grpc,Tail` | 793 | 779 |
| `grpc,TailFiltered` | 753 | 771 |
| `grpc,Lookup` | 2,257 | 840 |
| `grpc,Lookup,apart` | 2,426 | 1,602 |
| `grpc,LookupOwn` | 334 | 299 |
| `grpc,Check` | 186 | 188 |
| `grpc,Watch` | 385 | 376 |
| `grpc,Reflection` | 209 | 183 |
