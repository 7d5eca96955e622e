# The peak's baseline: release 0.4.0

These are the validators of `c25eb83` under the bench that can stage the peak. Each row is one run, valid and with every promise held. All have `remember_ids: 0`, so no IDs were sealed.

The machine was an otherwise idle virtual machine with 32 AMD EPYC (Zen 3) cores. **It has no AVX-512,** so an Ed25519 check took 61 µs there, against 9 µs on a busy Zen 5. Compare the `peak` rows only with runs on a like machine.

```sh
git worktree add ../weir-0.4.0 c25eb83 && go build -C ../weir-0.4.0 -o weir ./cmd/weir
go build -o weir ./cmd/weir
./weir bench scenarios/FILE.yaml FLAGS --binary "$PWD/../weir-0.4.0/weir" --dir /dev/shm --report out.json
```

The bench has since begun to name the regions in `weir.yaml`, and 0.4.0 refuses that key. So give `--binary` this script, placed beside that program. The delays between regions stay, since the bench sets them for each peer. Writes meant for edges go straight to the validators, and the report says so.

```sh
#!/bin/sh
for a; do case $a in *.yaml) sed -i '/^regions:/,/^[^ ]/{/^regions:/d;/^ /d}' "$a";; esac; done
exec "$(dirname "$0")/weir" "$@"
```

Figures are of the `rush` phase. "Bench" is the cores of the generator and the checker.

| File | Flags | Offered | Goodput | Of disk | p99 ms | Refusals' p99 ms | Light first try | Bench |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak-json` | `--scale 0.25` | 562,700 | 97,200 | 34% | 426 | 598 | 0.88 | 4.4 |
| `peak` | `--scale 0.25` | 270,100 | 63,000 | 46% | 162 | 451 | 0.96 | 2.8 |
| `peak-flood` | `--scale 0.25` | 562,700 | 78,400 | 27% | 291 | 248 | 0.92 | 4.1 |
| `peak-region-loss` | `--scale 0.25` | 270,100 | 63,100 | 46% | 201 | 479 | 0.93 | 3.0 |
| `loop-limit` | `--max-procs 5` | 1,600,000 | 574,000 | | 205 | 201 | 0.89 | 5.5 |
| `many-gateways` | `--max-procs 5` | 999,000 | 432,000 | | 233 | 227 | 0.91 | 4.3 |
| `fast-disk-rush` | `--max-procs 6` | 2,250,000 | 418,000 | 27% | 266 | 254 | | 7.3 |

| File | Wallets, institutions, merchants | p99 ms from home, near, far | Validators' CPU, s | Between regions, GB |
| --- | --- | --- | --- | --- |
| `peak-json` | 15,500, 53,600, 28,200 | 549, 270, 274 | 1,306 | 6.4 |
| `peak` | 22,400, 27,000, 13,500 | 164, 147, 168 | 1,038 | 7.8 |
| `peak-flood` | 5,400, 44,900, 28,200 | 332, 180, 197 | 1,302 | 4.9 |
| `peak-region-loss` | 22,600, 27,000, 13,500 | 209, 205, 186 | 1,309 | 9.5 |

- `loop-limit` kept up with 700,000 at a p99 of 79 ms, and `many-gateways` with 550,000 at 93 ms.
- The region's loss stopped commits for 530 ms. With the disks half idle, the region caught up.
- In `peak`, seven copies of the log crossed between regions, for two regions that do not lead.
- In `peak-region-loss`, outboxes of one wallet drifted further apart than the retention. They got `too_old` 95 times a second in the rush, and 4,500 after it. That is a cost of `remember_ids: 0`.
- Five files were also run while the host withheld up to five cores. They gave 88,400 (`peak-json`), 62,000 (`peak-region-loss`), 406,000 (`loop-limit`), 415,000 (`many-gateways`) and 387,000 (`fast-disk-rush`). So alternate the runs of two builds.
