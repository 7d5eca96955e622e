# Bugs that the checks of the last fixes found, and that are still open

Each was found by a black-box test by a model that had not written the code. Each has a script in `test/known/bugs`, unless this file says otherwise. Only the first has had an attempt at a fix.

| Script | Cause | Origin |
| --- | --- | --- |
| `no-rotation-before-writes-resume` | A lone recovered voter refuses the command, and also the read with which `weir gateway rotate` begins. Letting the command through `worksAlone` was tried and undone, since the read still failed. | 599e500, which stays because the fork that it fixed was worse. |
| `zero-at-a-sectors-end-hides-a-bad-byte` | `hasHole` counts partial sectors, but `hasEmptySector` asks for proof only of whole ones. With `--sparse`, a sector loses its only set bit. | 0.3.0 |
| `zeros-make-slow-syncs-answer-nothing` | A batch with a sector of zeros pays a second sync. | 01db232, which stays because it stops a loss. |
| `later-from-understates-a-trimmed-position` | `TrimmedLater` clips a merged tombstone's limit to a group's end. | ea8a9f0 |
