# The TypeScript client, and keeping it equal to the Go one

**Problem.** A second client must give the same outcomes as the first. The costly mistake is to call a write `refused`
when it may have committed.

**`node:http`, not `fetch`.** A failed request is `refused` only if no byte of it can have left. The socket's `connect` or
`secureConnect` event says that exactly, for any cause of failure. With `fetch` it would be a guess from error codes, and a
private CA would need a dependency. Only `node:http` was built.

**One abort listener for each signal.** A gateway may pass one shutdown signal to thousands of calls, and Node warns past
ten listeners. `src/wait.ts` keeps a set behind a single listener.

**One suite, with the cases in Go.** Cases as data would need a small language for killing leaders and editing answers.
As Go functions over a driver they use the lab's cluster directly, and another language needs only a driver of about
a hundred lines. Hints, lost answers and a raised epoch come from a proxy in the test where the cluster's own would vary
between runs. Timing is asserted only as a least wait, which a slow machine cannot fail. The pacer is a port, rule for rule,
so a change to `client/pace` must be made twice. The suite catches only gross drift: it failed on each of four faults
planted in the client (doubt forgotten, hint ignored, pace ignored, epoch ignored).

**Measured.** One `write` call of 50,000 entries of 160 bytes took 3.4 s and 4.1 s in two runs, against three validators
with TLS on one busy 32-core host, under Node 20.20, with requests of 512 writes (they now hold 64). That is thousands of times a gateway's share at month-end,
so signing stays on the main thread.
