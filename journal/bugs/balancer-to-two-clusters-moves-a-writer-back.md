# One balancer that leads to two clusters moves a writer back (open)

A model that had not written the code noted it as a lead. An outbox of 0.5.0 does not have it, since it never follows a restore that is given up.

A log is restored at a new site, and the old site comes back, against the manual. An outbox's one address is a balancer that falls back to the old site. While the new one is down, the outbox goes back to epoch 1, and sends its transfers to the old log.

[A writer goes back](short-outage-sends-an-outbox-back-to-the-old-cluster.md) once every address answers, none in its own epoch, and a leader confirms the old one. No client can do better here. Behind one address, it gets just the answers that it would if the restore had been given up, and [then it must go back](writers-hang-after-an-abandoned-restore.md). A wait would only take a longer outage.

## Test

`test/known/bugs/balancer-to-two-clusters-moves-a-writer-back.py` shows it.
