# Checks of signatures, waiting connections, put-off sealing and packed picks

A model that had not written the code read these changes, and tried them with its own programs.

## What it found

| Find | Standing |
| --- | --- |
| A validator that had put off sealing refused its IDs to a peer that had deleted its own files and lost a run. A new archive waited for the same IDs, and could not be restored meanwhile. Both would last until spare time had sealed them, which may take hours. | Fixed. Such IDs are sealed at once, and only as far as they are needed. |
| A surplus connection is closed by a timer after 2 s. If the process paused for so long between accepting it and attaching it, the validator crashed. | Fixed. It was found by reading and shown by a test, and never seen in a process. |
| No test had an s of exactly the group's order, so a bound that was one too high passed. The code was right. | A test is added. |
| The manual did not say that on a large disk any large trim under a retention frees its space only in spare time. | It now does. |

## Signatures

The limbs' bounds were worked out again. With inputs of 52 bits, an AVX2 column has at most 267 products' worth, which is under 2^61. The last has ten, so what it carries fits the 32 bits that its multiplication by 19 reads. An IFMA column stays under 2^61 after folding. Each carry then leaves a limb under 2^51 + 2^15, which is below the limbs of twice the prime, so no subtraction wraps. An unused lane reads the base point's table, the largest, and enters no inversion.

A new generator made keys and commitments of small and mixed order, encodings above the prime, and runs of ones that end at the limbs. It also made values of s at their edges, neighbours' signatures, and messages at SHA-512's boundaries. Four callers ran at once while tables came and went. Every verdict was the standard library's.

| Path | Cases | Room for small tables |
| --- | --- | --- |
| IFMA | 1,000,000 | 65,536 |
| AVX2 | 1,000,000 | 1,024 |
| No vectors | 1,000,000 | 64 |
| No assembly | 300,000 | 512 |
| IFMA, under the race detector | 30,000 | 4 |
| Arm, emulated | 20,000 | 64 |

## On real processes

- **Connections.** Up to 2,500 waited for a limit of 100, with whole and cut requests. Others came with up to ten descriptors to spare, or just before a stop. All 4,150 answers agreed with the log, and no descriptor leaked.
- **Put-off sealing,** with lowered thresholds. Rushes of a million records met a killed leader, a wiped validator, a peer that sealed as usual, a lost run and disks that filled. They also met a backup, a new archive, restarts and a restore. No retry got another position, and no trimmed record was served.
- **Packed picks.** Tails of gateways and shards went through a rolling upgrade from 0.6.0, bundles, kills, trims and the archive, with clients and edges of both releases. Each gave just what an unfiltered tail gave. With no archive, one that a trim had overtaken got `trimmed`, and skipped nothing.
- **Thin lists.** With 22,003 gateways and 2,250,000 records, four trims by hand and two later retentions remembered exactly the writers that the log showed.

## What no test guards

Nothing shows an unused lane that reads past the end of a small table, since that changes no verdict.
