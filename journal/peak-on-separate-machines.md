# The peak on separate machines

## What can the network carry?

**Question.** With JSON at a million a second, a leader that takes unpacked forwards receives 336 MB/s, and sends 121 MB/s for each copy of the log. Can an 8-core machine do that across three regions, at what delay, and with how many cores? Loopback cannot say, and the answer decides whether the ingress packs.

Six machines, two in each region, are the fewest that give one of them peers both near and far.
