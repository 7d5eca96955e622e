# A flood far beyond the cores gets timeouts (open)

Found by the project's own checks of release 0.3.0. [The earlier attempts](open-bugs-of-overload.md#flood-of-the-cores-gives-timeouts) changed what a validator refuses. This one asked whether any server could pass.

The script leaves 10 µs of a core for each request. We wrote the least server that could refuse them: one loop in C over `epoll`, which parses nothing and answers each read with 200 fixed bytes. It had 500 connections at a time, on loopback, and we took its own CPU time on a crowded machine.

| Requests | CPU time for each, in three runs |
| --- | --- |
| Each on a new connection | 41.8, 41.6 and 40.1 µs |
| On kept connections | 10.8, 11.0 and 11.5 µs |

So the system calls alone take more than there is, and four times as much for the new connections that a flood brings. No validator can refuse those requests in time on those cores. They must be refused before they reach them, as [edges](../../docs/edge.md) do.

[Later changes](../what-a-single-write-costs.md#a-flood-of-connections) let two to five times as many refusals be heard. [Holding new connections back](../floods-of-connections.md) gained more, but delayed probes and was taken out. Many requests still time out.

`test/known/bugs/flood-of-the-cores-gives-timeouts.py` shows it.
