# A damaged last write was cut off as a torn tail

**Found** as a known gap of the log store, and shown by a black-box test by a model that had not written the code.

**How it showed.** Two of three validators acknowledged a write, and all three lost power. One bit of that record was flipped on one of the two. It started beside the validator that never had the write, they elected a leader, and the write was erased from the third too. A sole voter lost it alone.

**Cause.** A frame is proved synced only by a later frame, or by the counter's file, whose renaming is not synced. A power cut takes both. Every bad frame with no such proof was taken for a tear.

## The fix

- `logstore/tear.go` asks whether a power cut explains the first bad frame: the file ends inside it, or one of its sectors holds only zeros. Then the append was never synced. An append that fills a sector with zeros of its own is proved by a second sync, so those hide nothing.
- A frame that is whole but for one bit, or one byte of its header, is damage. The folder is suspect, as for any other.
- Any other flaw leaves the file `log-doubt`, until the validator has caught up with a leader.
- A vote in doubt is marked, and a candidate counts it only if the election is unanimous (`consensus/doubt.go`). A committed entry is on a majority and only a minority have lost anything, so one of those would have refused. Rubbish at the end of every validator's log therefore heals by itself.
- A sole voter's election is always unanimous, so it makes the counter's file durable before each answer (`Log.Prove`).

## What was tried first

**A second sync on every validator.** It needs no judgement of the bytes, and took fifteen lines. It failed two fault tests. With syncs of 2 s, a write waits for the pair under way and then for its own, which is 8 s against the 5 s after which it is answered `unknown`, so `TestSlowSyncsEverywhereCauseNoElection` saw no acknowledgement for a minute. Elections on slow disks also outlasted their timers (`TestAFlappingLinkDoesNotHoldOffAnElection`). A third test failed beside other load, with a voter that did not catch up.

**Doubt for every cut tail** was weighed and not run. A bare majority that restarts after an ordinary power cut must elect a leader, and would then wait for the rest.

**Judging by the peers' pulses** was weighed too. A peer that lacks the entry when it sends a pulse may still get it from the old leader. Only a vote promises that it will not.

## What a second test found

A black-box test of this fix, by a model that had not written it, erased the write in four more ways.

| Way | Cause | Change |
| --- | --- | --- |
| The write's other holder started on a moved or empty folder | Unanimity left out voters that had given up their IDs | It leaves out nobody |
| Both holders had one bad bit | Every flaw was only doubted, so a majority of them healed by itself | One bad bit is suspect, so that cluster stops |
| The folder was moved and vouched for | The tail was judged only in a folder with no suspicion | A move alone no longer excuses it |
| A whole bad byte, in a payload with 1,100 zeros | The zeros passed for a sector that was never written | Such an append gets the second sync. Compressing such payloads was tried first, and a third test found zeros in the columns, and in compressed hex |

Two older tests of the log store used one flipped bit to stand for a tear. They now use an empty sector, and demand the same.

## What is left

The rules on single bits and the second sync for zeros were later replaced by [a preface](zero-at-a-sectors-end-hides-a-bad-byte.md). Rubbish on a majority [no longer heals by itself](rubbish-in-every-copy-of-a-write.md).

A disk that returns synced sectors as zeros, or a synced file as shorter, looks just like a power cut. That is a sync that was not honest, which the promise excludes, and only peers' notes can show it.

A validator of 0.3.0 counts a marked vote like any other, so the rule holds once the candidate is upgraded.

## Cost

- A cluster pays nothing while it runs. After a garbled tail, it waits for the absent voters if the others are no majority without that one.
- A sole voter makes two syncs for each group of writes. With syncs of 2 s, it answered 17 of 20 writes `unknown`, against 4 of 25 before (one run each).
- The simulation counts a validator in doubt as damaged, and fails if one is in doubt with no byte of its log made wrong. To count it as healthy was tried: 3 seeds of 1,000 then damaged a second validator, and rightly stopped. A flipped byte no longer excuses a broken promise there.

## Tests

`TestBadBitsAfterAPowerCutEraseNoWrite` and `TestASoleVoterKnowsThatItsLastWriteIsDamaged` fail with the marking and the second sync switched off. `TestGarbledTailsEverywhereHealUnaided` holds the other side. `logstore/tear_test.go` tries flips, rubbish and tears at each place of an append, and the crash tests demand that no power cut leaves doubt. The first script, on ext4, passes with three voters and with one.
