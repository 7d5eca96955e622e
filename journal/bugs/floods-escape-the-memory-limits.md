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

The last column is a third run, shortly before release 0.4.0, with the validator and its callers on the same four cores of a busy machine. It added the forms that have no earlier figure. The most that any flood took was 1,744 MiB.

| Flood | Before | After | Before the release |
| --- | --- | --- | --- |
| `http,write,large` | 1,143 | 695 | 960 |
| `http,write,free` | 751 | 619 | 728 |
| `http,writes,large` | 1,223 | 1,060 | 1,210 |
| `http,writes,many` | 1,020 | 964 | 1,060 |
| `http,writes,empty` | 794 | 937 | 744 |
| `http,writes,ordered` | 631 | 601 | 606 |
| `http,records` | 1,098 | 673 | 1,012 |
| `http,records,filtered` | 1,232 | 808 | 1,087 |
| `http,records,by-time` | | | 885 |
| `http,tail` | 1,395 | 930 | 1,173 |
| `http,tail,filtered` | | | 1,744 |
| `http,lookup` | 2,162 | 794 | 1,035 |
| `http,lookup-own` | 551 | 536 | 544 |
| `http,lookup-own,later` | | | 542 |
| `http,lookup-own,check-in` | | | 530 |
| `http,lookup-own,large` | 1,138 | 846 | 1,199 |
| `http,lookup-own,few` | 369 | 381 | 347 |
| `http,lookup-own,free` | 367 | 259 | 331 |
| `http,status` | 499 | 504 | 510 |
| `http,status-outbox` | 381 | 416 | 425 |
| `http,info` | 369 | 402 | 427 |
| `http,healthz` | 331 | 400 | 418 |
| `http,readyz` | 328 | 418 | 417 |
| `http,metrics` | 533 | 516 | 531 |
| `http,ui` | 341 | 425 | 431 |
| `http,ui,redirect` | | | 419 |
| `http,admin` | 500 | 501 | 506 |
| `http,admin,large` | 1,021 | 796 | 1,078 |
| `http,admin,few` | over 2,560 | 366 | 360 |
| `http,admin,free` | 451 | 605 | 269 |
| `http,gateways` | 1,339 | 898 | 1,015 |
| `http,match,large` | 964 | 848 | 973 |
| `http,match,few` | 2,144 | 382 | 344 |
| `http,match,free` | 531 | 359 | 288 |
| `http,fetch` | 973 | 981 | 956 |
| `http,lab,few` | 1,704 | 372 | 330 |
| `http,pprof-heap` | 344 | 478 | 535 |
| `http,pprof-goroutine` | 230 | 349 | 346 |
| `http,pprof-profile` | | | 530 |
| `http,pprof-trace` | | | 527 |
| `http,no-route` | 381 | 272 | 375 |
| `grpc,Info` | 185 | 192 | 190 |
| `grpc,Info,large` | 561 | 578 | 575 |
| `grpc,Info,apart` | 760 | 718 | 793 |
| `grpc,Write,large` | 568 | 596 | 593 |
| `grpc,Write,large,apart` | 1,866 | 1,392 | 1,735 |
| `grpc,Write,many,few` | 163 | 179 | 172 |
| `grpc,Write,many` | 566 | 606 | 572 |
| `grpc,Write,free,apart` | 1,727 | 1,722 | 1,442 |
| `grpc,WriteStream,large` | 630 | 636 | 653 |
| `grpc,WriteStream,many` | 646 | 630 | 622 |
| `grpc,WriteStream,free,apart` | 1,932 | 1,462 | 1,320 |
| `grpc,WriteOrdered` | 540 | 533 | 469 |
| `grpc,Read` | 671 | 751 | 774 |
| `grpc,ReadFiltered` | 778 | 741 | 751 |
| `grpc,Tail` | 793 | 779 | 731 |
| `grpc,TailFiltered` | 753 | 771 | 761 |
| `grpc,Lookup` | 2,257 | 840 | 774 |
| `grpc,Lookup,apart` | 2,426 | 1,602 | 1,093 |
| `grpc,LookupOwn` | 334 | 299 | 309 |
| `grpc,Check` | 186 | 188 | 176 |
| `grpc,List` | | | 192 |
| `grpc,Watch` | 385 | 376 | 387 |
| `grpc,Reflection` | 209 | 183 | 190 |
| `grpc,Reflection,alpha` | | | 186 |
