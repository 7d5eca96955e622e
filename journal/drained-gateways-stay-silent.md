# Gateways that have drained stay in the status with writes waiting

Found by a black-box test by a model that had not written the code. **It is open,** and the script of this name shows it.

**How it shows.** A follower pauses during a short rush behind nginx. Every write commits, and 30 s later the status still lists two to five gateways as `Silent` with writes waiting.

**Cause.** The last report to count need not be the last that was sent. A request that a proxy holds up and resends arrives after later ones, and a duplicate's report does not count.

**What was tried.** A client checked in once it had drained, if any request had been slow or a duplicate. The case still showed in two runs of seven, since nginx also resends old check-ins. With validators ignoring those too, it passed in eight runs of eight. That changes the end of every call to write, and had not been timed, so it was left out.
