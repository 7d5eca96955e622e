# The scripts that first showed the bugs of 0.3.0, run again

Models that had not written the code reproduced 135 bugs on `3f5b9a9`, in 145 scripts. Each was run once more on `d028b6c`, three at a time on a busy machine. The one change to them all was `weir outbox init` before an outbox's first start.

125 passed as they were. These are the other 20.

| Scripts | Why they failed | Then |
| --- | --- | --- |
| `sole-voter-snapshot-forks`, `rolled-back-voter-erases-writes`, `vouching-for-an-old-copy`, `held-write-commits-after-restore`, `no-log-id-believes-another-cluster`, `killed-after-its-note-is-gone`, `removed-token-still-works`, `handover-fails-again-and-again`, `old-release-joins-for-ever` | The bug, or a form of it, was open. | Each was a known issue. |
| `restore-brings-back-keys-and-tokens` | The restore now asks which tokens to keep. | Two narrower forms were known issues. |
| `empty-folder-after-trim-pays-twice`, `old-folder-check-skipped-in-outage` | The outbox no longer starts on an empty folder. | That is the fix. |
| `proxy-brings-a-removed-limit-back`, `recovery-from-a-joiner-bars-lost-writes`, `readded-name-blocks-election`, `readded-name-blocks-majority` | The command that did the harm is refused, with its reason. | That is the fix. |
| `restore-beside-a-live-cluster` | It expects the restored validator to win. The live majority goes on, and the restored one serves nothing. | That is the fix. |
| `damage-passes-verify-and-vouch` | It compares bytes, and a footer is mended by a new one after it. | It passed with `weir verify` as the judge. |
| `in-flight-becomes-too-old` | It waits for a transfer to be overtaken, and none is. | It passed with the kill in mid-backlog. |
| `storage-blip-makes-transfers-lost` | The outbox did not drain. The script restarts it only if it has exited within 0.2 s, and on crowded cores it exited later in 8 runs of 9. | With a supervisor that waits, all of those passed, and 7 more. |

Their 31 further forms were run on `24d97d0`, and 28 passed. One stopped at the empty folder as above. The other two, `sole-voter-snapshot-forks --far` and `removed-token-still-works --founder`, were known issues.

A script that needs a race can miss its bug, so one pass shows less than the tests that each fix has.

## Why it needs no test

This is the record of one run. It describes no bug of its own.
