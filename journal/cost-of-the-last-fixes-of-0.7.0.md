# What the last fixes of 0.7.0 cost

These runs compare `6df7c7f1`, which has the features of 0.7.0, with `a827f4e8`, which has nearly all of the fixes that followed. They took turns on a fresh virtual machine with 32 threads of AMD EPYC and no AVX-512, with the data in memory and a new seed for each pair. Every run was valid, and `weir bench` found no wrong answer.

```sh
weir bench month-end.yaml --dir /dev/shm --seed 81101              # 5 s of normal load, and 30 s of rush
weir bench peak-json.yaml --scale 0.25 --dir /dev/shm --seed 81201 # 4 s, and 15 s
```

| The rush of | Commit | Goodput | p99, ms |
| --- | --- | --- | --- |
| Month-end | Before | 44,385; 44,767; 44,672 | 90, 89, 90 |
| | After | 44,781; 44,707; 44,794 | 88, 90, 88 |
| A quarter of the peak | Before | 262,304; 272,340; 272,342 | 135, 117, 119 |
| | After | 271,800; 272,776; 271,394 | 118, 119, 119 |

The two cannot be told apart. A pair of runs took 958 to 1,018 s of CPU time before, and 943 to 1,013 after. Both loads are limited by their disks, and neither has an archive, a worker or a deadline. So this says nothing of the fixes to those, whose reports give what is known of their costs.

The fixes after that were timed in the same way, on seeds from 82101 and 82201. Again every answer was right. The host withheld much time in the first run of `3968b49c`, and some in the next two runs.

| The rush of | Commit | Goodput | p99, ms |
| --- | --- | --- | --- |
| Month-end | `3968b49c` | 43,555; 44,728; 44,770 | 120, 90, 88 |
| | `1b5b8967` | 44,659; 44,671; 44,741 | 91, 90, 89 |
| A quarter of the peak | `3968b49c` | 260,523; 263,953; 273,002 | 150, 143, 122 |
| | `1b5b8967` | 265,696; 271,581; 271,973 | 133, 113, 118 |
