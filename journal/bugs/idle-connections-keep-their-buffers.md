# Idle connections keep their buffers

**Found by** CI, when `TestTenfoldFloodCausesNoElection` saw a validator's live memory grow by 5.6 MB in a steady flood.

**Cause.** A single write of over 4 KiB is served by fasthttp, which keeps 22 KB of buffers for a connection until it closes. A stall makes clients open hundreds more, which then lie idle for three minutes. [The profiles](../occasional-failures.md#live-memory-in-the-tenfold-flood) have the figures.

**Fix.** Two idle seconds after any single write, the connection moves to the rounds, where it has no buffer and no goroutine. It stays open.

**What failed.** The first version closed TLS connections. A socket that has come back from the rounds is a file, whose timeouts TLS takes for final errors. The socket now reports that timeout bare.

**Cost.** One more deadline for each such write, and a few system calls for one that follows two idle seconds. We did not measure it.

**Test.** `TestAConnectionThatLiesIdleAfterALargeWriteGivesUpItsBuffers`, which fails without the fix.
