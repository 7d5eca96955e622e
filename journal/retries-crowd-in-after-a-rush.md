# Retries crowd in just after a rush

**Found** while the fixes were being timed. It is open, and no fix has been tried.

**How it shows.** Run `month-end.yaml` on 32 quiet cores, with its phases cut to 10, 40 and 5 s. In the third second after the rush, the cluster refuses about 200,000 writes, where it had refused under 600 a second. The p99 is 0.7 to 0.9 s, and in the next two seconds only 14,000 to 22,000 writes a second commit, of 44,000. Up to 878 were answered `unknown`. No promise of safety broke.

It showed in 4 of 12 runs of `3f5b9a9`, and in 8 of 12 runs of three builds of 0.4.0. That is too few to say whether the fixes made it likelier. The bench calls those runs not valid, since its generator falls behind as well.

**Cause.** It is not known. The generator's garbage collection is not it: that takes under 25 ms a cycle, and its heap grows only in that second. The runs that pass have a smaller burst of 4,000 to 7,500 refusals at about that time, which suggests that many gateways' hints end together.

**Test.** It has none yet, since it has been seen only at full size on a machine that ran nothing else.
