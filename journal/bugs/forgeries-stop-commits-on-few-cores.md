# Forgeries through a shared proxy stop commits on few cores (open)

Found by the project's own checks of release 0.3.0. [The earlier attempts](open-bugs-of-overload.md#forgeries-stop-commits-on-few-cores) tried to tell forgeries apart more cheaply.

Only a check tells one from a genuine write on the same connection. So to commit half of the script's 1,000 genuine writes a second, half a core must serve half of all 51,000, at 20 µs each. It must also read and answer the other half, since a connection brings no further request until then.

[A server that does nothing else](flood-of-the-cores-gives-timeouts.md) took 11 µs to read and answer a request on a kept connection. For 51,000 that is more than the half core, with nothing parsed, checked or committed. So no fix is possible at a validator, and the forgeries must be kept from its cores, as [edges](../../docs/edge.md#forgeries) do.

`test/known/bugs/forgeries-stop-commits-on-few-cores.py` shows it.
