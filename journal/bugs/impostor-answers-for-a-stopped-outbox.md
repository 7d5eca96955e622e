# An impostor can answer for a stopped outbox (open)

It is what remains of [a bug](stopped-outbox-leaks-its-token.md) that a black-box test found, by a model that had not written the code.

## How it showed

While an outbox was down, another local user listened on its port, and told a caller that its transfer was taken.

## Why the outbox cannot fix it

A process that is down cannot keep its port. Only the caller can check who listens, as `--listen unix:PATH` in a private folder does for it. A default of that kind would break every caller.

## What was done

The outbox takes a socket from systemd, and the shipped units use that, so the port stays held through a stop or a crash. Such a socket is root's. The check of callers' users took that for a system that names wrong owners, and would have turned itself off, so it now asks about a socket of its own.

An outbox that is started by hand still opens its own port. Refusing that would end the bug, but also the manual's first command for an outbox, and every container's on loopback.

## What cannot be ended

Take a caller that follows the manual: it sends plain HTTP to a loopback port above 1023, and believes a 202. Take a moment at which no process of the outbox's user or of root runs for it, as after a boot and before the outbox's first start.

1. No socket is then bound to that port, since a socket ends with the last process that holds it. What a closed one leaves behind stops no `bind` with `SO_REUSEADDR`.
2. So any local user may bind it, and gets the whole request, with its token.
3. The caller checks nothing in the answer that depends on a secret, so that user can give one that it accepts.

No code of the outbox runs in those steps, so no change to it can prevent them. A fix must remove one of the premises.

| Premise | Removed by | State |
| --- | --- | --- |
| Nothing holds the port | A supervisor that does | The shipped units |
| Anybody may bind it | A private folder, a port below 1024, or a network of the pod's own | `--listen unix:PATH`, and the shipped pod |
| The caller checks nothing | TLS, or a code on each answer | Not built. Every caller would have to change, and one that can do so can use a Unix socket. |
| The manual allows such a port | Refusing to open one | Declined. It protects only by stopping every outbox that follows the manual. |

A helper process that outlives the outbox would cover its crashes, but not the boot, and would keep a port that its operator means to free.

## Test

`test/known/bugs/impostor-answers-for-a-stopped-outbox.py` shows what remains. `test/known/fixed/outbox-cannot-take-a-held-port.py` tries the held port.
