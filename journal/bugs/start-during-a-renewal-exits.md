# A validator that started during a renewal exited

**Found** as a lead while other fixes were tested, and reproduced by running `weir serve --check` beside 400 runs of `weir certs renew`.

**How it showed.** 72 of 611 starts ended with "private key does not match public key".

**Cause.** A renewal replaces the key and then the certificate, and so does any command that installs them. A running validator keeps its last good pair meanwhile, but a start has none.

**Fix.** A start reads the two files again for up to two seconds, while they make no pair (`awaitPair` in `pki/tls.go`). That covers the peer port, the client ports and the edge. The metrics do not wait. With the fix, none of 751 starts failed.

**Cost.** Files that really do not match are reported two seconds later. A start still fails if the second file comes later than that, or a killed renewal never wrote it.

**Test.** `TestAStartWaitsForARenewalsSecondFile` fails without the fix.
