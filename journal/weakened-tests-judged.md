# The weakened tests of 0.5.0, judged

A model that had made none of these changes read their commits, and asked whether each check was lost for a good reason. **Two were not.** Both went because the system had become worse, so neither can come back without a fix.

## Lost without a good reason

| Check | Commit | What restoring it shows |
| --- | --- | --- |
| A flood of single writes gets no batch refused. | `18fe15b9` | The separate limits that it tested are gone. Its successor checks only the other direction, and `test/known/bugs/single-writes-crowd-out-batches.py` shows the harm. |
| A salvage past one flipped bit in a file of IDs needs no `--accept-doubles`. | `f6c5e7d3` | `TestASalvageUndoesNoTrimmedRecord` fails without the flag for the new format, and passes for the old. The refusal is safe, but the same damage costs more than it did. |

## Weaker, for a good reason

| Change | Commit | Why |
| --- | --- | --- |
| A search by time with no index may read 1.1 times the log, from 0.1. | `1f03ffd0` | Bisection miscounted undated records. The same commit ended the model's excuse for that, and the bounds with an index stand. |
| Filters may take 384 to 1,536 MiB, from 64. | `e4f36725` | The manual states this trade for speed. IDs in order are still held to 64, and no bound grows with the log. |
| Damage is named by object. | `f6c5e7d3` | An object has one hash. Old backups are still held to the entry. |
| An edge refuses a forger only in a flood. | `792c03bd` | A few forgeries had got a shared proxy's honest gateways refused. Both sides have a test. |
| A wiped validator may answer `catching_up`. | `9c5329e3` | It cannot prove its tokens. Other answers are now checked in moments that were skipped. |
| No host comes back from when it held the only vote. | `e32a1c1d` | That rolls back a majority, which the guarantees exclude. |
| `lost` is allowed after a void and then a payment were undone. | `cc64514f`, `050178fe`, `78e19c79` | The void has dropped the payload, so the answer is true. Both tests demand that order, and the model now asks of each folder what it asked of any. |
| Empty outboxes cost messages. | `38d4bae8` | The status could not tell an empty outbox from a silent one. The new test demands an exact count of rows. |
| The index's model allows one early report of damage for each run. | `44328bf7` | It does so only after it has done damage, and in the first round. The final checks are the same. |
| Ten clients get a try at spreading. | `ed427c59`, `0d208fe9` | A client rightly spares a slow validator on a busy host. Chance passes the case one time in ten, but a client that keeps to one validator never does. |
| The bench's last read is a sample. | `cf67a949` | That begins only past 33 million records, and the newest 8 million are all read. |

## Not weaker

| Change | Commit | Why |
| --- | --- | --- |
| Nine lost disks, a removed validator's vouch | `bc4e1cc3`, `1abcc2dc`, `5352bc7d` | Each now reaches the state that its assertions are about, and they are unchanged. |
| The safe-stop probe | `413f850f` | Each validator is asked once it has seen the stall itself, and all three are asked where two were. |
| The simulation's checks | `434f710e`, `fc22ff22` | They mend its bookkeeping and its operator. A voter that is giving up its ID rightly no longer counts as whole. |
| Rubbish only after a whole write | `dae8463a` | Rubbish inside an append is another fault, with tests of its own. |
| Two tests of the outbox expect 503. | `c9d04c95` | 409 was false while another outbox might pay that payload. Both still demand 409 after the commit. |
| `AForgottenVouchOverridesNoLaterOne` | `a3a40a8b` | It lives on as `TestAForgottenVouchDeposesNoLaterOne`, with one more assertion and two new neighbours. |
| An upgraded outbox's drain | `e637182c`, `909a3cbe` | Waiting for each thousand hid a slow drain. That was mended, and the 60 s in all are back. |
| The peak on busy hosts | `a637790b`, `545122cb` | 87% of the disk is back. These cases have always allowed 170 ms, and take 136. They never had the onset's check of light gateways. **With it, the flood would fail, at 95.9% against 99%.** The ordered case passes, and now has it. |
