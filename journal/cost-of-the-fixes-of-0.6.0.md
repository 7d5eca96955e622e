# What the fixes of 0.6.0 cost

Release 0.5.0 (`cb79c469`) and `1e1879d0` took turns on one otherwise idle machine with 32 AMD EPYC cores, three times each. Every promise held in every run.

```text
weir bench scenarios/month-end.yaml
weir bench scenarios/loop-limit.yaml --max-procs 8 --dir /dev/shm
```

| In the rush | 0.5.0 | With the fixes |
| --- | --- | --- |
| `month-end`, writes a second | 44,408, 44,699, 44,673 | 44,670, 44,719, 44,707 |
| Its p99, ms | 83, 83, 83 | 83, 83, 83 |
| `loop-limit`, writes a second | 1,983,581, 2,003,329, 1,917,894 | 1,950,402, 1,855,610, 1,838,368 |
| Its p99, ms | 44, 39, 46 | 43, 48, 87 |
| Seconds for which the host withheld cores | 21, 14, 34 | 19, 32, 68 |

`month-end` is unchanged. The median of `loop-limit` is 6.5% lower, and its worst run 4.1% below the old worst. The two slow runs also lost more time to the host, and the one even pair differs by 1.7%. We did not profile the difference. The write's path has gained a marker that is updated at each turn of the loop, a check for suspended keys, and charges at receipts.

The same comparison was made with `b48c5e9c`, which has the later fixes. Every promise held again.

| In the rush | 0.5.0 | With the fixes |
| --- | --- | --- |
| `month-end`, writes a second | 44,352, 44,683, 44,610 | 44,736, 44,544, 44,682 |
| Its p99, ms | 85, 84, 85 | 83, 86, 83 |
| `loop-limit`, writes a second | 2,023,632, 1,120,880, 1,966,507 | 1,791,860, 1,525,140, 1,648,586 |
| Its p99, ms | 39, 291, 133 | 129, 82, 79 |
| Seconds for which the host withheld cores | 5, 1,041, 9 | 23, 43, 56 |

`month-end` is still unchanged. **The median of `loop-limit` is 16% lower,** and its worst run is 22% below the old median. The host starved the second run of 0.5.0. Every run with the fixes is below both others, though each also lost more time to the host. We did not profile this either.

It was made once more with `1077cd6f`. Every promise held.

| In the rush | 0.5.0 | With the fixes |
| --- | --- | --- |
| `month-end`, writes a second | 44,310, 44,551, 44,698 | 44,451, 44,594, 44,513 |
| Its p99, ms | 84, 87, 83 | 86, 86, 84 |
| `loop-limit`, writes a second | 1,753,730, 1,424,554, 1,765,757 | 1,202,821, 1,394,816, 795,459 |
| Its p99, ms | 84, 106, 57 | 139, 128, 231 |
| Seconds for which the host withheld cores | 32, 26, 57 | 26, 10, 5 |

`month-end` is still unchanged. **The median of `loop-limit` is now 31% lower, and its worst run 55% below the old median.** The host does not explain that. The write's path has since gained a hash and a map entry for each write (`a7f78807`), and a look at a table for each request (`379ab38e`).

The last comparison was with `0249e6c1`, and every promise held.

| In the rush | 0.5.0 | With the fixes |
| --- | --- | --- |
| `month-end`, writes a second | 44,275, 44,481, 44,533 | 44,494, 44,510, 44,587 |
| Its p99, ms | 84, 84, 84 | 86, 84, 84 |
| `loop-limit`, writes a second | 1,598,882, 1,685,162, 1,745,038 | 942,507, 1,143,100, 1,200,194 |
| Its p99, ms | 92, 64, 69 | 170, 139, 178 |
| Seconds for which the host withheld cores | 214, 29, 15 | 91, 7, 4 |

**The median of `loop-limit` is 32% lower, and its worst run 44% below the old median.** One profile, of a smaller run on a crowded host, gave the table of attempts from `a7f78807` 8% of the validators' time, and two fifths of the work under the ingress's one lock. That fits about half of the loss. We kept the fix, since without it a repeat can be refused while its write commits. The other half is untraced.

Two more scenarios were compared with `d66f185e`. In `month-end-edges` the rate after the rush was lowered to 1,000 a second. Every promise held.

| In the rush | 0.5.0 | With the fixes |
| --- | --- | --- |
| `month-end-edges`, writes a second | 44,499, 44,874, 44,856 | 44,859, 44,816, 44,650 |
| Its p99, ms | 85, 85, 85 | 85, 84, 86 |
| `chaos`, writes a second | 36,139, 34,916, 35,777 | 35,803, 34,939, 34,969 |
| Its p99, ms | 158, 120, 160 | 168, 162, 299 |

`month-end-edges` is unchanged. The median of `chaos` is 2.3% lower, which is within the old range, and its p99 is higher. Two earlier runs, of `b0794689`, gave 34,498 and 34,903.

`chaos` was compared once more, with `03328177`, and every promise held. Release 0.5.0 committed 34,502, 35,990 and 35,224 writes a second, at a p99 of 127, 131 and 128 ms. With the fixes it was 35,166, 35,893 and 35,395, at 184, 119 and 176 ms. So the rate is level, but two p99s of three are higher, and the median run used 27% more CPU time.

Each bug's report gives what its fix cost in availability and formats.
