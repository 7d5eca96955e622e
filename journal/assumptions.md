# What Weir relies on

Before the first release we read the code against the documents or source of what it builds on, and ran each suspicion on the network side against real servers.
What releases [0.2.0](#added-in-020), [0.3.0](#added-in-030) and [0.5.0](#added-in-050) added was read in the same way.
A row that a later release made needless has been removed.
When one of these versions rises, read its rows again.

## The network

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| A POST is resent only if none of it was written, unless it has an `Idempotency-Key` | Go 1.26.8, `net/http`: `shouldRetryRequest`, `isReplayable` | `TestAWriteIsNotResentWhenAReusedConnectionCloses` | None. curl 7.88 does resend, and shows only the second answer, so [the API](../docs/api.md#outcomes) warns of it. |
| Nothing leaves before `GotConn`, and `RoundTrip` follows no redirect | the same, `transport.go` | `TestAWriteThatReachesNobodyIsRefused`, `TestOnlyAValidatorsWordMakesARefusal` | None |
| `node:http` never resends, and sends nothing before `secureConnect`. The TypeScript client does not use `fetch` | Observed in Node 20.20: of 1,023 requests called unreachable over TLS 1.2 and 1.3, none arrived | `gateway.test.ts` | Mended: any 429 or 503 with a JSON `reason`, even a proxy's, was taken for a refusal. |
| A body that is cut short is detected, and an unread one never becomes the next request | fasthttp 1.80.0: `streaming.go`, `serveConnCounted` | `TestBodyCutShortCommitsNothing`, `TestConcurrentBatchesKeepTheirBytes` | None. The library gives a plain EOF for a short body, and we compare the lengths. |
| A body stream is closed after it is sent, and shutdown waits for requests in progress | the same: `writeBodyStream`, `ShutdownWithContext` | `TestStalledReadersBlockNeitherWritesNorShutdown`, `TestShutdownAnswersAcceptedWrites` | None |
| gRPC retries by itself only a stream that no server processed | gRPC-Go 1.85.0: `shouldRetry` in `stream.go` | No test; service configurations are off | None |
| gRPC hands back each buffer that it is given | Not promised: `preprocessData` drops one that a reset overtakes | `TestAnswerThatTheTransportDropsIsForgotten` | Mended: 48,000 cancelled reads left 5 MB charged to their connection. |
| A client finishes or resets each message that it begins | Not promised: once the server resets the stream, gRPC-Go's client just stops | `TestMessageThatTheServerCutsOffIsForgotten` | Mended: one oversized request closed its connection 34 s later, under its other calls. |
| `Stop` ends a graceful stop at once | Not promised: `stop` in `server.go` first waits for handshakes | `TestASilentConnectionDoesNotDelayShutdown` | `Shutdown` closes connections that are still in their handshake |
| Our own check of peer certificates runs on every handshake, in both directions | Go 1.26.8, `tls.Config.VerifyConnection`; resumption is off | `TestOnlyPeerCertificatesOfTheCAGetAnAnswer` | None |
| Only a key's holder can sign for it | `crypto/ed25519` accepts keys of small order, so we refuse to register them | `TestAKeyThatAnyoneCanSignForIsRefused`, `TestSigningVectors` | None |
| A proxy sends a POST on only if it was never sent or says that it was, and passes refusals through | HAProxy 2.6's manual, `retry-on`; observed in nginx 1.22 | `TestNoRefusalIsResentAndNoUpstreamIsShunnedForOne`, `TestRefusalsGetThroughWhenNoUpstreamIsReady` | Mended: with no leader HAProxy answered 503 itself, so writes were `unknown` and `min_position` reads failed. |
| A proxy streams tails, keeps idle ones, and lets Weir name an oversized body | Observed in both, over TLS: a tail idle for 75 s, and bodies of 4.5 MB | `TestTailsStreamOrAreRefusedByName` | None |
| Nothing caches a read | `Cache-Control: no-store` | `TestNoReadMayBeCached` | Mended: no such header was sent. |
| The validator is started again after any death | Observed in systemd 252 and Podman 4.3, in a virtual machine | No test | Mended: `on-failure` covers neither SIGHUP in systemd nor a reboot in Podman. |

The same reading found these between Weir's own parts:

| Mismatch | Now | Held by |
| --- | --- | --- |
| An unknown route said `not_found`, which a lookup takes for "never committed" | It says `malformed` | `TestUnknownRoutesAndMethods` |
| Both clients stayed with a validator that was at its own connection or byte limit | They move on over HTTP. Over gRPC a refusal for bytes looks like any other, and they stay | `TestWritesLeaveAValidatorThatIsAtALimitOfItsOwn` |
| A command that a stop interrupted was answered `catching_up`, though it might take effect | It says `leader_lost` | `TestACommandThatAStopInterruptsMayHaveTakenEffect` |
| A scan that failed after some records would have made a page look like the end of the log. Today's reader never does so | The page names the true end | `TestAPageCutShortIsNotTheEndOfTheLog` |
| Pages and lookups do not name their log | Since 0.2.0 every request names its log | The conformance case "an address passes…" |

## Raft

All of `go.etcd.io/raft/v3` 3.7.0.

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| Acknowledgements and votes leave only once their entries, and all earlier ones, are synced | `newStorageAppendMsg`, `stableTo` | `TestSeeds` checks each against the disk | None |
| A candidate's term is durable before it asks for votes | Not promised: `raft.send` | `TestATermIsNotWonTwice` | Known, and guarded by us. |
| A majority can elect a leader after a change of members | Not promised: a change takes effect on apply, and only a leader tells of commits (`hup`, `promotable`) | `TestAChangeOfMembersOutlivesItsLeader` | Mended: a healthy majority could elect nobody. Commits are now learnt from peers' pulses too. |
| A log with two changes of members starts with the first committed | Our duty: `hasUnappliedConfChanges` looks only at committed entries | `TestReplayAppliesAChangeOfMembersThatALaterOneProves` | Mended: a full ID index let Raft start too soon. In principle that could have lost a write. |
| Each read index is answered under its own context, or dropped | `stepLeader`, `read_only.go` | `TestReadsPassUnderADistantLeader`, `TestAWokenLeaderServesNoStaleRead` | Mended: we kept only the newest request, so followers 80 ms from their leader could starve reads. |
| An unavailable snapshot sends nothing, and `Entries` may return none | `maybeSendSnapshot`; the second is outside the contract, and holds in `raftLog.slice` | `TestAFollowerUnheardThroughATrimCatchesUp` | None |
| A transfer skips pre-vote and ends after an election timeout; a pre-vote changes no term | `Step`, `tickHeartbeat` | `TestSeeds` | None |

## Files

Manual pages are those of Linux man-pages 6.03.

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| `fdatasync` covers data and size; a name needs a sync of its folder | fsync(2) | `TestPowerLossAtEveryOperation` | Mended, with no test: the name of a data folder that already existed was never synced. |
| A failed sync is reported | fsync(2), but once for each descriptor, and the next may succeed without the bytes | `TestBytesOfAFailedSyncAreWrittenAgain`, `TestAFailedSyncOfTheFolderIsFinal` | Mended: the index could consume the log's error on their shared folder. Those syncs now take turns, and a failure is final. |
| `rename` is atomic | rename(2), for other processes; across a crash, only the file system's journal | The crash tests, on a modelled disk | It can fail for lack of space, and now draws on the reserve. |
| `fallocate` takes space, and removing the file frees it | fallocate(2) for the first; snapshots can break the second | The reserve's tests | A limit, in the [runbook](../docs/runbook.md). |
| Free blocks are counted in `f_frsize` | statvfs(3) | `TestFreeSpaceIsCountedInFragments` | Mended: `f_bsize` gave 256 times too much on virtiofs. |
| A birth time is set at creation and never changes | statx(2), inode(7); it may be absent, and on macOS a copy can keep it | `suspect_test.go` | A limit, in [the log's format](../docs/format-log.md). |
| A sync on macOS is `F_FULLFSYNC` | Go 1.26, `os.File.Sync` | Only compiled | None |
| A bad sector reads as `EIO`, and writing its whole block heals it | Not promised; modelled, and never tried on a drive | `badblock_test.go` | Mended: it was not handled. |

## Added in 0.2.0

### Stores

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| Decompressing a batch takes no more memory than its header states | klauspost/compress 1.20.4: `WithDecodeAllCapLimit` and `WithDecoderMaxMemory`, and `DecodeAll` in `decoder.go` | `TestTheUnpackedSizeIsCapped` | None |
| A frame decompresses to what went in | Not taken on trust: the leader decompresses each frame before it proposes it | `TestRecordsComeBackUnchangedFromEveryFormat` | None |
| `EncodeAll` and `DecodeAll` keep no state between calls | The same library. Empty input gives no frame, and we never compress under 128 bytes | The same test | None |
| One outbox has a folder at a time | flock(2): the lock belongs to an open file, so it also holds within one process | `TestTheCommandGuardsItsFolderAndItsAddress`, `TestOneProcessCannotOpenAFolderAgainThroughALink` | Mended: with Pebble's lock, one Go process could open a folder twice, through a symbolic link. |

### Certificates

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| A client that trusts an old CA follows the endorsements to the present one | Observed in curl, HAProxy 2.6, nginx 1.22 and Java 17 | `TestEndorsementsStayWithinWhatClientsFollow` | Mended: nginx follows one by default, and answered 502 after a second replacement. Its file now sets `proxy_ssl_verify_depth`. |
| Endorsements do a client that trusts the present CA no harm | Not so in Java, which refuses a chain of over ten certificates | The same test | Mended: a port shows the last four. After ten replacements, every Java client would have been cut off. |
| A name constraint permits only that name | Not so: it permits every name under it too | `TestTheBrowsersCASpeaksOnlyForTheCluster` | Mended: with a host called `app`, the browser's CA could sign for `bank.app`. Those names are now excluded, and Chromium and curl still accept the cluster's own. |

### Proxies, clients and alerts

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| With `proxy_next_upstream http_503 non_idempotent`, nginx moves a write on after a 503 and after nothing else | `ngx_http_upstream_next`, which requires every bit of the failure to be listed | `TestAnUnansweredWriteIsNeverResentUnmarked` | None |
| `$upstream_bytes_sent` ends in 0 only if the last attempt sent nothing | The same function, and `ngx_http_upstream_finalize_request` | The same test, without TLS | None |
| HAProxy gives a check `inter` to connect, and not the shorter `fastinter` | Its manual, `timeout check`, and its source | `TestACutOffOrPausedUpstreamLeavesTheRotation` | None |
| A backed-up position of 0 means that a log never had a backup | Not so after a restore, when retention waits for a new one | `alerts_test.yaml` | Mended: `WeirBackupStopped` stayed silent. |

### Linux

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| Go raises the limit on open files at start-up | Go 1.26.8, `syscall/rlimit.go`: to one less than the hard limit | `TestIdleConnectionsLeaveAValidatorItsFiles` | None, since we read the limit afterwards |
| The systemd unit allows the calls that the release added: `poll`, `fadvise64` and `prlimit64` | `systemd-analyze syscall-filter @system-service` | No test; the unit was not run again | None |

## Added in 0.3.0

Line numbers are those of Go 1.26.8, `go.etcd.io/raft/v3` 3.7.0, fasthttp 1.80.0 and gRPC-Go 1.85.0.

### The log's syncs and Raft

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| Bytes that are appended during a sync are not called durable until the next | Our duty: fsync(2) promises nothing for them, so the size is noted before the call | `TestAPowerLossTakesNothingThatWasCalledDurable` | None for the data. But the file itself now lacks proof of its last two syncs, where it lacked proof of one. The counter's file and the peers' notes cover both. |
| The rename that announces the counter keeps up with the syncs | Not promised: rename(2) can wait for the file system's journal | `TestJobsDoNotPileUpBehindASlowRename` | Mended: each sync queued two more jobs behind it. At 256 the validator's loop would have blocked. |
| A follower learns of a commit though the append that carried only that was not sent | `raft.go` 702–709: each heartbeat carries the commit index, up to what the follower holds | `TestSeeds` | None |
| Raft does not wait for an answer to such an append | `raft.go` 660 and 1555, and `tracker/progress.go` 189–194: it notes what it sent, and expects nothing | `TestSeeds` | None |
| A follower that has given up on its leader may vote at once | `raft.go` 1103–1104 and 1749: `ForgetLeader` ends the lease. It is ignored only under reads by lease, which we do not use | `TestASteadyLeaderIsSoonReplacedAndAnUnsteadyOneIsNot` | None |

### Go's runtime and sockets

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| `entersyscallblock` and `exitsyscall` can be linked to, and keep their signatures | `runtime/proc.go` 4781–4791 and 4872–4883 | `TestCallsWorkWhileTheCollectorRuns` | None |
| The stack does not move between the two | `runtime/proc.go` 4888 checks the frame. Our caller is `nosplit`, and so is `RawSyscall6`, in `syscall/syscall_linux.go` 59–63 | The same test | None |
| A raw read or write on a socket of the `net` package never blocks, and is repeated once the socket is ready | `internal/poll/fd_unix.go` 698–714 | `TestBytesArriveWholeHoweverTheyAreWritten`, `TestErrorsAreThoseOfTheNetPackage` | None |
| A raw write to a closed socket gives an error, and does not end the process | `os/signal/doc.go` 96–101, for descriptors other than 1 and 2 | No test | None |
| Closing a connection takes it from the runtime's poller, though a copy of its descriptor is open | epoll(7) says that closing alone does not. The runtime removes it first: `runtime/netpoll_epoll.go` 57–60 | `TestEachAnswerReachesItsOwnRequestHoweverRequestsAreCutOrMixed` | None |
| `os.NewFile` gives such a copy back to the poller, with deadlines | `os/file_unix.go` 88–101, for a descriptor that does not block | `TestAClientThatReadsLateHoldsUpNobodyAndLosesNoAnswer` | None |
| A short read has emptied the socket, and one epoll instance can watch another | epoll(7), in its questions and answers | The last two tests | None. The end of a stream can come with its last bytes, so after `EPOLLRDHUP` we read on. |
| A TLS connection carries on after a read that found nothing, even in the middle of a record | Not documented. `crypto/tls/conn.go` 633 and 678 keep no temporary error, 828–839 keep the bytes, and `EAGAIN` is temporary by `syscall/syscall_unix.go` 134–140 | `TestTheRoundsReadATLSRecordThatComesInParts` | None |
| A socket that has just been accepted tells how long it waited in the kernel | Not documented: tcp(7) only names `tcp_info`, and `linux/tcp.h` its field `tcpi_last_data_recv`. Where the call fails, the wait counts as zero | `TestAConnectionsWaitToBeAcceptedCountsAsLoad` | None |
| The systemd unit allows `epoll_pwait`, `epoll_ctl` and the raw reads, writes and syncs | `systemd-analyze syscall-filter @system-service`, in systemd 252 | No test; the unit was not run again | None |

### HTTP and gRPC

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| fasthttp holds no bytes of a connection that it has called idle, and reports it active before it reads on | Not documented: `server.go` 2612, 2653 and 3136 | `TestEachAnswerReachesItsOwnRequestHoweverRequestsAreCutOrMixed` | None |
| Its shutdown closes only connections that it still serves | `server.go` 3175–3181 and 3642–3675 | `TestShutdownAnswersTheRoundsWritesAndClosesTheRest` | None |
| The rounds frame a request as fasthttp does | They use its parser, and answer only a plain write whose length matches the bytes in hand. All else goes to its server | `TestARequestGetsTheSameAnswerInTheRoundsAsFromFasthttp` | Mended: its server also checks the `Host`, at `server.go` 2755. The rounds did not, and committed a write that it calls invalid. |
| gRPC runs the tap for a stream before it reads the next frame, and with no read buffer it reads nothing ahead | Not documented: `internal/transport/http2_server.go` 572–574 and 652, and `http_util.go` 427–430 | `TestMeterAgreesWithAModel` holds our side | None |

### Signatures and payloads

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| The standard check has no cofactor, and compares the encoding of R byte for byte | `crypto/internal/fips140/ed25519/ed25519.go` 290–328 | `TestEveryVerdictIsTheStandardLibrarys`, `FuzzCheck` | None |
| It accepts keys that are not in canonical form | `crypto/internal/fips140/edwards25519/edwards25519.go` 145–152 | The same tests | None |
| No limb overflows the 52 bits that the vector instructions multiply | Our duty | `TestArithmeticHoldsAtTheLimbsBounds` | None |
| Split payloads join to what went in | Not taken on trust: the leader joins and compares them before it proposes | `TestAnyPayloadsAreJoinedAsTheyWere`, `TestPayloadsThatFailTheirCheckAreStoredAsTheyAre` | None |
| A damaged split takes bounded memory | Our duty | `TestASmallSplitCannotTakeMuchMemory`, `FuzzJoin` | None |

### Changing the number of threads

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| `GOMAXPROCS` may be called at any time, and costs nothing if the number is the same | `runtime/debug.go` 90–104: only a change stops the world | `TestThreadsFollowTheLoadAndMostDoesNot` | A change waits for a running collection to end: `runtime/proc.go` 1573, and `mgc.go` 791 and 1655. With 64 MiB of pointers, a test program waited 51 ms for its threads. |
| The number that was found at the start stays right | Not promised. The first call ends the runtime's own updates: `runtime/debug.go` 37 and 83 | No test | A validator no longer follows a later change to its container's CPU limit. It needs a restart. |
| On one thread, a call that blocks holds up nothing else | Only for `fdatasync`, which gives its thread up first. From any other call the runtime takes it at its second look, and looks can be 10 ms apart: `runtime/proc.go` 6498–6506 and 6692–6715 | No test | A rename, write or read that waits for the disk can hold the whole validator for up to 20 ms. In a test program the median was 14.5 ms. That is far below a follower's least patience of 120 ms. A page fault would hold it for longer, but a validator maps no data file. |
| No library sizes itself by the one thread | zstd is given a concurrency of 1, so `zstd/encoder_options.go` 38 and `decoder_options.go` 34, in 1.20.4, do not count. fasthttp reads the number at start-up, in `workerpool.go` 157–169. `sync/pool.go` 239–240 grows a pool when threads are added | No test | None. A pool that grows drops what it held. |

### Thin links, terms and the epoch

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| Raft ignores the ballast in a pre-vote's context | `raft.go` 1102 only compares it with the word for a handover | `TestAMinorityOnThinLinksNeitherKeepsNorWinsTheLead` | None. Release 0.2.0 takes Raft's messages from either lane, and echoes beats, so it does not seem to lag. |
| A repeated probe may go without its entries | `tracker/progress.go` 175–181 does not move `Next` for a probe. `log.go` 116 and 129 commit no further than the message reaches. `raft.go` 1527–1530 ends the probing at the answer | `TestAFollowerCatchesUpOverAThinLink` | None |
| The transport may wait for the validator's loop from inside a TLS read | `crypto/tls/conn.go` 1389 holds only the lock for reading, and a write takes the other, at 1219 | `TestASlowMessageIsHeardBeforeItIsWhole` holds only that it is heard | None |
| A term may leap by a million | Raft and the log's formats hold terms in 64 bits. The alert on elections counts changes of the term, and not their size | `TestAForkedSoleVoterIsShownUpByABackupAndByAReplica` | None |
| Release 0.2.0 ignores `?epoch=` on a write, and field 5 of a `WriteRequest` | It routes by the path alone, at `httpapi/server.go` 153 in `62ed64f`, and parses a query only for reads. Its scanner passes over unknown fields | `TestAnUpgradeFromTheLastReleaseLosesNothing`, for the query | None |
| The shipped proxies route a write with a query as a write | HAProxy 2.6, `configuration.txt` 20900–20902: `path` ends before the question mark. nginx 1.22 was only tried | `TestShippedProxiesTakeAWriteWithItsEpochForAWrite` | None |
| A write that names its epoch is served in the rounds | Only with the header: `isPlainWrite` compares the whole URI | `TestAWriteThatNamesAnEndedEpochInEitherWayIsRefused` | `/v1/write?epoch=` goes to fasthttp, which answers the same at a higher cost. Both clients post to `/v1/writes`, which was never in the rounds. |
| `EPOLLRDHUP` means that a stale request's client has gone | Not promised: epoll_ctl(2) gives it for a client that has only shut down its sending side, too | `TestOnceRequestsAreStaleTheNewestGoFirstAndAbandonedOnesAreNotRead` | After 500 ms in the queue, such a client gets a closed connection and no answer. Its write was not read, so sending it again is safe. |

## Added in 0.5.0

### The marker and tmpfs

A marker that is lost too soon only counts as a reboot. One that outlived a boot, or went back, could lose writes.

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| No disk holds a file of tmpfs or ramfs, and unmounting loses it | Linux, `filesystems/tmpfs.rst` | No test reboots a kernel | None. Its pages may be swapped out, so a store to the marker can wait for swap. A snapshot of memory does hold it, which [the guarantees](../docs/guarantees.md) rule out. |
| `statfs` tells those two from any other file system | statfs(2), `TMPFS_MAGIC` and `RAMFS_MAGIC` | `TestAFolderThatIsNotInMemoryIsRefused` | None |
| The next process sees a store to a shared mapping, with no `msync` | mmap(2), `MAP_SHARED`; tmpfs has no copy but the page cache | `TestAMarkerOutlivesItsProcessAndServesOneAtATime` | None |
| Closing the mapping's descriptor leaves the other's lock | flock(2): a lock belongs to an open file description | The same test | None |
| `/run/weir` outlasts a stop of the unit, and no reboot | systemd.exec(5) of systemd 252, `RuntimeDirectoryPreserve=yes` | No test; the unit was not run again | None. Its `RemoveIPC=yes` clears only `/dev/shm`. |
| `/dev/shm` keeps a user's folder until the reboot | Not so. By logind.conf(5), `RemoveIPC` is on by default, and `clean-ipc.c` then removes a user's folders there at the last logout. Root and system users are spared | No test | A limit: a validator that runs under a login account, outside the unit, may be unproved at its next start. |

The folder on macOS was not checked.

### DNS

| We rely on | Promised in | Held by | Mismatch |
| --- | --- | --- | --- |
| A lookup that succeeds has all of a name's addresses | Not so. If only the question for A or for AAAA fails, Go gives the other's answer with no error: 1.26.8, `net/lookup.go` 140–148. So can glibc, by the table in `gaih_getanswer` | `TestAFamilyOfAddressesIsKeptWhileOnlyItsLookupsFail`, `names.test.ts` | Mended in Go and TypeScript: one failed question could drop every address that a host can reach. A family that vanishes is now asked for alone. `StrictErrors` would fail for good where AAAA is mishandled. `getent` cannot tell a failure from a removal, so `nginx-by-name` keeps such a family until the name's answer changes. |
| "No such address" can be told from a failure | `DNSError.IsNotFound`. Node 20.20 gives `ENOTFOUND` for `EAI_NODATA` and `EAI_NONAME` | The same tests | Node's manual says that it also does so when descriptors run out. That costs a family only if the lookup just before was partial. |
| Twenty seconds get past two dead name servers | `net/dnsconfig_unix.go` 22–23: five seconds each | No test | None by default, for the first name of a search list |
| A connection to one of a name's addresses still checks the certificate against the name | `net/http/transport.go` 1718; gRPC-Go 1.85.0, `clientconn.go` 1977 and `credentials/tls.go` 121 | No test of a wrong name there | None |
| No TXT record can turn on gRPC's retries | `internal/resolver/dns/dns_resolver.go` 144 and 360, with `WithDisableServiceConfig` | No test | None |
| A looked-up address can be dialled | `LookupNetIP` drops an IPv6 zone: `net/lookup.go` 263–271 | No test | A limit: a name cannot stand for a link-local address. |
| A pod that is not ready keeps its name | Kubernetes, "DNS for Services and Pods", with `publishNotReadyAddresses` | No test | None |
