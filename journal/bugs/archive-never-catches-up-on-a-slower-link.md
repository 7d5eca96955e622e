# Behind a proxy on a link of 0.5 MiB/s, the archive still does not catch up (open)

Found by a black-box test by a model that had not written the code. It is what remains of `archive-never-catches-up-on-a-slow-link`. 0.5.0 has that bug; I did not run this script on it.

After an outage 48 MiB wait, which is 96 s of the link. Three validators sent 180 MiB in 360 s, and in another run 200 MiB in 400 s, and archived no record. The control, one validator, took 99 s. Seen at 6b52150b and 7df5b3c8.

**It depends on the path's buffers.** The link is a proxy on loopback, as a sidecar would be. With `--mtu` (packets of 1,500 bytes), three validators caught up, in 197 s.

Likely cause, not traced: the first round is unpaced, so all three validators join in with the same objects. Each upload's last megabytes then wait in a socket's buffer for longer than the one minute of `minio.DefaultTransport`'s `ResponseHeaderTimeout`, and the library sends the object again.

Fix: leave timeouts to the stall watch, and begin with a small round after a problem or a takeover.

## Test

`test/known/bugs/archive-never-catches-up-on-a-slower-link.py` shows it.
