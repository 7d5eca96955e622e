# A bench for millions of writes a second

The peak offers 2,250,000 signed writes a second for forty minutes, from outboxes in three regions. The bench took 5 to 8 µs an attempt and 18 more to sign, which is over 50 cores. Its reader ended near 670,000 records a second, and its checker would have kept 2.7 GB of flags.

"Zen 3" is an idle virtual machine of 32 cores with no AVX-512. "Zen 5" is four cores of a busy one, so its timings are rough.

## The result

No real cluster commits a million a second yet. So this runs `weir bench` against a stand-in in memory, behind the real front ends, which checks one signature in 1,024. These are single runs on Zen 3, all valid.

```sh
go test -tags extras ./internal/lab/bench -run XXX -bench Peak -benchtime 1x -timeout 1h -peak-rush 60s
```

| Case | Rush | Attempts a second | Checked a second | Cores | Own lag, p99 |
| --- | --- | --- | --- | --- | --- |
| `peak-flood`, with three tails | 8 min | 2,251,000 | 1,020,000 | 12.8 | 5 ms |
| The same, with a loss, a double and a swap planted | 10 s | 2,251,000 | 1,018,000 | 12.6 | 6 ms |
| `peak-flood` in three processes of eight threads | 60 s | 2,251,000 | 1,020,000 | 12.4 | 6 ms |
| `peak-json`, whose wallets are ordered | 8 s | 1,176,000 | 1,000,000 | 11.5 | 6 ms |
| One gateway | 8 s | 1,100,000 | 1,024,000 | 3.6 | 9 ms |
| One gateway in two processes | 8 s | 1,100,000 | 1,025,000 | 6.0 | 4 ms |

The planted run reported exactly its four wrong records. In the long run the live heap stayed between 828 and 869 MB, with a million senders, and the process reached 3.6 GB. A five-minute run with three stalls reached 4.4 GB. The whole bench has not been run for forty minutes, or on separate machines.

On `fast-disk-rush`, which signs cheaply, the old bench took 183 s of CPU and the new one 96. On a shortened month-end they agree: 44,629 and 44,744 a second.

## The generator's roofline

An attempt must hash three blocks of SHA-512, multiply two scalars, make a payload and cross the kernel. With AVX-512 we put that at about 0.1, 0.05, 0.2 and 0.2 µs, or 0.55 in all. Without it the hash takes about 0.6, so the floor is near 1.05.

`BenchmarkAttempt` has all of that but the kernel, and also the arrivals, counts and checks. A wallet's JSON write takes 1.46 µs on Zen 3, and one among 100,000 merchants 2.24.

| Change, by itself | Before | After | Machine |
| --- | --- | --- | --- |
| Nonces from a pool | 29 µs a signature | 1.05 | Zen 5 |
| SHA-512 of eight messages at once | 0.92 | 0.24 | Zen 5 |
| The scalar's five words as plain variables, not a struct | 0.50 | 0.24 | Zen 5 |
| All of the signer, with no AVX-512 | 27 | 0.74 | Zen 3 |
| JSON transfers by pairs of digits, with the same bytes | 0.53 µs a payload | 0.29 | Zen 5 |

Hand-written protobuf, cached tallies, a smaller attempt and tails that check a page at a time were not timed apart.

The whole bench costs 5.7 µs an attempt at the peak, which is well above that floor. The rest is three tails, 112,000 single HTTP writes a second, small messages, polling, and cores that slow down when all are busy. No function has over 13% of the profile, so we stopped there. Loops that are sized for 2,250,000 a second still use about four cores at 400,000.

**The pool gives keys away,** so it is used only in a log that was founded as a lab. Checking its signatures costs the same: 61.1 against 61.7 µs on Zen 3, and 9.5 against 9.2 on Zen 5. It has 65,536 nonces, taken in turn, since with 4,096 a tenth of an entry of 1,000 would repeat one.

We guessed that the pool would be enough. It was not: at the onset, 59% of attempts were late. A fresh page took about 23 µs on that machine, and a loop that was behind made requests of its whole backlog. Bounding that, and touching the heap first, still left 14% and 93% late in two runs on a contended host. Runs became valid with the cheaper scalars and one region to each loop, but the host was also quieter, so we cannot say which mattered most.

## The checker

| Option | Memory for 5.4 billion writes | Verdict |
| --- | --- | --- |
| Four bits for each write, as before | 2.7 GB | It grows with the run. |
| A table of open writes, sharded by gateway | Bounded | About three cache misses for each write, refused ones too. Not built. |
| **Pair each acknowledgement with the record at its position** | 108 MiB, measured | Chosen |

Both sides bring positions nearly in order, so the pairing stays in the cache, and a refusal is not stored at all. A record that pairs with nothing, and was not in doubt, is a violation. A minute of bits for each sender only says whether to call it a duplicate or a committed refusal.

`go test ./internal/lab/check -run XXX -bench Ledger -benchtime 5400000000x -timeout 1h` took 157 ns for each write offered, on Zen 5.

The price is that stray records are reported at the end, not at once. Three things still grow: writes that were dropped in doubt and never committed, 24 bytes for each 1,024 records, and the report's histograms for each second.

## Ordered senders

An ordered sender follows the outbox's calls, and the client's pacer, line and sequences. Running the real client for each would have meant its signer, and a backlog in memory. The lab also checks the answers to requests that the client would no longer wait for.

With 48 senders at 200,000 a second, three validators of 0.4.0 used 33 s of CPU in five seconds when ordered. Unordered, they used 18 s with `batch: 1000`, and 26 s with `batch: 64`.

## Regions

The bench must drive older validators, whose hooks can delay a link but neither count nor cap a region's bytes. A relay in the bench can do both, but would put the generator's pauses between the validators. So bytes are counted from the kernel's table of sockets, and the relay runs only for `region_mbit_per_s`.

Validators of 0.4.0 lack the present route for check-ins, so `outbox_accuracy` says little about them.

## Parts' reports

A part's report was over 1 MB, mostly each second's histograms and the digests of chunks. They are now compressed, and coarsened until they fit. A third of a 65 s `peak-flood` took 147 KB. A test holds a made-up run of forty minutes under 200 KB.

Streams are now open before the clock starts. In that run the first second's lag was 0.8 ms at p99.
