# Thin lines

## The problem

A backlog opened with 256 writes, whatever their size. With 32 KiB transfers that is 11 MB, or 45 s of a line of 2 Mbit/s, against a timeout of 10 s. The requests shared the line evenly, so nearly all of them timed out. A page of 4 MiB met the same timeout on its way back.

## Writes

`pace.Line` holds the bytes in flight to what was last carried in a second. The hard part is to tell a thin line from a slow cluster, since both make answers late. A fixed target for the answer's time would shrink the limit to its floor under a cluster that takes 3 s to commit. So the target is a second more than the time that a light load takes. The least time ever seen would not do as that base: it is wrong once the cluster slows down, and renewing it from a full line makes it creep up.

Ordered requests needed more. A leader holds an early request for a quarter of a second, and requests that share a line finish in bunches a second apart.

| Ordered transfers of 32 KiB | Part of the line used |
| --- | --- |
| The limit on bytes alone | 0.42 |
| One request at a time while the latest was 200 ms late | 0.42 |
| The same, for eight requests after the latest that was late | 0.96 |

We expected the second row to work. But each failure is followed by a probe of one write, which is quick, and so cleared the state.

## Reads

The timeout now starts again with each 4 KiB of an answer. That is enough for backups and for the libraries. gRPC shows no progress within a message, and a first record after 20 s is no use to a person, so `weir read` also sizes each page by the time that the last one took. `Client.Read` does not, because programs expect a short log in one page.

## Measured

The line is a relay on loopback that passes 250,000 bytes a second each way, with no added delay. Each figure is one run, from the tenth second to the twenty-second, and counts payloads in base64 for writes, and the output or the folder for reads. Some exceed 1 because pages arrive whole.

| Use | 32 KiB records | 1,000 bytes for writes, 250 for reads |
| --- | --- | --- |
| Outbox | 1.02 | 0.94 |
| Outbox, ordered | 0.96 | 0.85 |
| `weir read`, over HTTP and gRPC | 1.03 and 1.00 | 1.01 and 0.98 |
| `weir tail`, over HTTP and gRPC | 1.00 and 1.01 | 1.01 and 0.96 |
| `weir backup` | 0.91 | 1.02 |

Release 0.2.0 used 0.10 of the line for 32 KiB transfers, and 0.04 in order. Its `weir read` printed nothing. Its tails, backups and small transfers already filled the line.

```sh
go test -tags extras ./test/operations -run ThinLine -v
```

An upload shows no progress, since the kernel buffers it. So one write must still cross the line within the timeout, which for the largest takes 280 kbit/s.
