# The pauses of BBR

**Problem.** On [separate machines](peak-on-separate-machines.md), commits took 60 to 100 ms where syncs took 3 to 10, and no core was full. One machine never showed it, because the lab delays messages above TCP, which still sees a round trip of microseconds.

Those machines' Linux uses BBR. Every ten seconds, it holds a connection to four packets in flight for 200 ms, to measure the empty line. One look with `ss -ti` at three validators found two busy links in that state. The log passes over dozens of links by turns, and is needed in order.

## Options

A small program sent messages of 80 KB at random times, through a TUN device that added a round trip of 30 ms. Each cell is the p50 and p99 of the way there in ms, over 22 s of one run. The floor is 15.

| MB/s | MTU | Packets lost | BBR | Cubic | **Cubic, and BBR while lossy** |
| --- | --- | --- | --- | --- | --- |
| 13 | 60,000 | None | 17, 101 | 16, 20 | As Cubic |
| 40 | 60,000 | None | 17, 172 | 16, 20 | As Cubic |
| 8 | 1,500 | None | 17, 75 | 17, 21 | As Cubic |
| 13 | 60,000 | 1% | 17, 110 | 24, 202 | 17, 90 and 17, 270 |
| 40 | 60,000 | 1% | 18, 193 | Never kept up | 18, 199 and 19, 1,406 |
| 8 | 1,500 | 0.1% | 20, 176 | Never kept up | 19, 1,081 and 21, 1,251 |

Cubic alone would have ruined the lines for which an operator chose BBR. So a connection returns to BBR after three seconds in a row with losses, and stays until 30 have none. The last column has one run of each of two earlier forms of that rule. Its long waits are the backlog from the seconds before the switch, which is the price.

The first rule also switched a link within a region, whose queue overflowed now and then. Now the window must also be under three times what is being sent.

We had guessed that BBR's pacing would delay each burst too. The medians show that it does not.
