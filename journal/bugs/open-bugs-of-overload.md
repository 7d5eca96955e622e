# Earlier attempts at three bugs of overload

Each has a script in `test/known/bugs`, unless it says that it has been mended. None loses or doubles a write. The project's own checks of release 0.3.0 found them.

## flood-of-the-cores-gives-timeouts

The script offers 50,000 requests a second, mostly on new connections, to half a core. A connection with one refused write costs [about 46 µs](../short-of-cores.md#queues-as-old-as-the-timeout), so refusing them all in time would take over two cores.

We tried refusing every request, unchecked, while the queue is stale. These are timeouts a second, in three alternating runs on a busy machine.

| Build | Timeouts |
| --- | --- |
| As it was | 20,954, 18,605 and 24,661 |
| Abandoned requests are [answered](half-closed-client-gets-no-answer.md) | 12,694, 17,554 and 23,311 |
| And everything is refused while the queue is stale | 15,412, 32,502 and 13,106 |

That is no gain, and it was dropped. A fix must refuse before a request reaches these cores, as a proxy with a limit on its rate does.

## forgeries-stop-commits-on-few-cores

Half a core has 10 µs for each of the script's 50,000 forgeries a second, which is less than reading and refusing one costs. Until its signature is checked, nothing tells a forgery from a genuine write, and the script sends both on the same connections, as a proxy does. So even a validator that lost no time to timeouts would serve genuine writes only in proportion.

Refusing everything while the queue is stale left 0 genuine writes a second of 1,000, against 4. Putting last the names that were lately forged would let anyone demote a gateway. [Pacing forgers' connections](../edge.md#forgers) has since mended it for gateways that connect directly or through an edge.

No better way to tell forgeries would help. A trial build knew the script's forgers by name, and gave them a fixed answer without parsing their requests. It committed 25 and 34 genuine writes a second in two runs, against 50 in one run without it, on a shared machine. A fix must keep those requests from these cores.

## light-gateways-are-refused-after-a-lull

Once a lull has outlasted the held pace, the rush's return is a new onset. It first passes for a burst, which is taken whole, and fills the queue to its hard limit before any cut applies. We tried cutting to a quarter of capacity once the queue is within one wait of that limit. In the model, light gateways then got 93% in, against 94%.

There are two causes. The queue fills before the leader can set a cut. And the returning gateways have written nothing lately, so their first writes rank as low as any light gateway's. For a rush's first two seconds, we had the gate take a gateway with over a tenth of its use in flight for a sudden one. It ranked seven writes higher, and did not get the last wait of the credit.

| Attempt | Light first tries in the script |
| --- | --- |
| As it was | 87% |
| The last wait alone | 87% and 88% |
| The higher rank alone | 83% to 93% |
| Both, for any gateway with a write in flight | 98% to 100% in nine runs. But far from the leader, light gateways always have one, and in the model fell from 99.9% to 94%. |
| Both, from a quarter of its use | 82% to 100% in eight runs |
| Both, from a tenth | 97% to 100% in ten runs, and 91% and 94% in two |

That made the bug smaller, and did not end it: the first write of each returning gateway at each validator still looks light, and together those can fill the queue. It also changed every rush. Over 80 unseen seeds of the model, mean goodput and p99 stayed within 1%, but in seed 7080 light first tries fell from 95% to 47%, in 7005 the p99 rose from 112 to 304 ms, and in 7065 an onset that fitted had 34 writes refused. So it was dropped. Release 0.5.0 [mends it](../room-for-light-gateways.md) from the other side.

## Its test today

Each open bug's script has the name of its heading, such as `test/known/bugs/flood-of-the-cores-gives-timeouts.py`.
