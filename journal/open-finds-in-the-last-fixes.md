# Bugs that the checks of the last fixes found, and that are still open

Each was found by a black-box test by a model that had not written the code. Each has a script in `test/known/bugs`, unless this file says otherwise. Only the first has had an attempt at a fix.

| Script | Cause | Origin |
| --- | --- | --- |
| `no-rotation-before-writes-resume` | A lone recovered voter refuses the command, and also the read with which `weir gateway rotate` begins. Letting the command through `worksAlone` was tried and undone, since the read still failed. | 599e500, which stays because the fork that it fixed was worse. |
