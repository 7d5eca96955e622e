# Levers that were weighed and declined

A rush is limited by bytes on the disk. Of a random record's 239, the payload is 160 and the signature 64. Of a JSON transfer's 113, the signature is over half. Each of these would raise the rate. The gains are modelled, except where marked.

| Lever | Gain | Why not |
| --- | --- | --- |
| Half-aggregated signatures, 34 bytes for 64 | 12%, or 24% for JSON | It destroys the merchant's own signature, and no stock library could check a record. |
| A gateway with a backlog signs 16 writes at once | 6% in the rush | Only 27% of commits come from such gateways, and it changes the API, the clients and every reader. |
| Sequence numbers as IDs | 7% beyond [the horizon](a-horizon-for-ids.md) | A gateway that loses its counter drops or doubles transfers. |
| Erasure coding | Twice the rate | No majority would have the write on its disks, which is the first promise. |
| [Five copies in a rush](placement.md) | A tenth, measured on real disks | See that page. |
| [Write-out](write-out.md) | None, measured on real disks | See that page. |
