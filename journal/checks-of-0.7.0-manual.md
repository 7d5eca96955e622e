# Checks of the shortened manual

The manual went from 43,000 words to under 30,000. A model that had written neither the manual nor the code read it afterwards. It ran no cluster, so every finding comes from reading.

## The architecture page

The model followed a write, a read and a start-up on that page before it opened any code. Then it compared the page with the main files of the ingress, the sequencer, the feed, the server and `voting`, and with the test of layers. It did not check the laws of flow control or the table of sessions against the code.

| Question | Before | Now |
| --- | --- | --- |
| Who gives a write its position? | Not said | The sequencer, in step 7 |
| When is a retry answered if its first copy is in flight? | Once the leader is confirmed, which is too soon | Only after the first copy has committed |
| Where does an overdue write leave the path? | Not said | In step 7 |
| When is a read's token checked? | Only before the barrier, and between pieces | Also after the barrier, which is what keeps a removed token out |
| When is its cursor checked? | After the barrier | Before it |
| What does an empty folder do? | Not said | It waits to be founded, or joins. |
| What is a *start*? | Not said | The name of one run |

Credit, the bound, sessions and spreading each had their answer in one place.

## The promises, the runbook and the formats

These pages were compared with those of commit `0f98b8de`. The four promises and their figures are the same, and no layout has been lost. An uploader's round has moved to [the archive's entry](archive.md). Three limits are new, and each follows the code:

- A respelled retry is caught only by the gateway's spelling.
- An old cluster that an operator vouches for takes writers back.
- A sealed ID keeps 32 bits of its payload's digest, so one conflict in 2³² passes for a duplicate once the record is trimmed.

One sentence had become too strong: it said that a writer sends again what old snapshots answered, which is a duty of the writer's. The runbook no longer said that a Kafka group gets records again after a growth. Both are mended.

## Rules that were restored

| Page | Rule | Without it |
| --- | --- | --- |
| Outbox | Transfers after the refused one of a `POST` may be stored. | A caller enters them anew, and pays twice. |
| IDs | A misspelled transfer that is `lost` may be sent after a later declaration. | The same |
| Epochs | Random epochs from 2⁵² on come before every date. | A plain HTTP writer goes back to an old cluster, and its writes are lost. |
| Backup | A salvage can end the log early, and can bar new writes. Its voids have a gateway of their own. | The page promised every intact batch. |
| Outbox | Payloads are not kept twice. | The page promised a second copy. |
| Deadlines | The clients call an expired payment `invalid`. Clocks that were all ahead expire payments again later. | A final no looks like a fault. |
| IDs | Two names can collide, 32 hexadecimal digits count as a UUID, and `exact` checks nothing. | These limits were unstated. |
| Bundles | A bundle has one key, and its IDs differ. | A refusal has no explanation. |

The words came mostly from the page on scenarios, whose keys and figures `weir help` also explains.

Some details were left out on purpose, because the help, OpenAPI or an error's message gives them when they matter. They include the flags of a restore and the order of upgrades before a deadline. The seconds of the outboxes' turns and Btrfs's extra reserve ask nothing of a user.
