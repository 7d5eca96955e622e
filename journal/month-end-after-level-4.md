# What level 4 costs at month-end

Release 0.5.0 changed the write path, so we checked that the main job had not slowed. We found no cost beyond the noise.

One bench drove the validators of `c25eb83` and `e637182` in turn, on a virtual machine with 32 AMD EPYC (Zen 3) cores. The scenario was the full-size month-end without its last phase, so settling was not measured. Every run was valid, and every promise held.

```sh
sed '/name: after/d' scenarios/month-end.yaml > short.yaml
weir bench short.yaml --binary PROGRAM --dir /dev/shm --report out.json
```

| Run | Validators | Rush goodput | Rush p99 ms | Validators' CPU, s | CPU withheld by the host, s |
| --- | --- | --- | --- | --- | --- |
| 1 | `c25eb83` | 43,665 | 95.2 | 386 | 453 |
| 2 | `e637182` | 44,514 | 86.0 | 340 | 68 |
| 3 | `c25eb83` | 44,628 | 84.0 | 332 | 92 |
| 4 | `e637182` | 44,554 | 85.0 | 339 | 41 |
| 5 | `c25eb83` | 44,703 | 84.0 | 322 | 2 |
| 6 | `e637182` | 44,667 | 84.0 | 323 | 1 |

By the medians, the newer has 0.2% less goodput, a p99 that is 1.2% higher, and 2.4% more CPU. Each lies within the older one's range. In the last pair, when the host was quiet, none differs by over 0.2%.
