# Bugs that the checks of the last fixes found, and that are still open

Each was found by a black-box test by a model that had not written the code. Each has a script in `test/known/bugs`, unless this file says otherwise.

| Script | Cause | Origin |
| --- | --- | --- |
