# Files were taken as they were saved

A model that had not written the code found these in 0.6.0.

| What went wrong | Fix |
| --- | --- |
| `data:` with curly quotes, a no-break space or a template's blank made a new folder of that name, which need not be on the data disk. | Every folder that Weir would make is refused under such a name. One that exists is taken, since it may hold data. |
| `weir serve --check` passed a missing `archive_identity` and a `runtime_dir` on disk, which stop a start. | A start and the check share their code, but for what locks, makes or binds something. So the check cannot find a busy port or a damaged log. |
| `weir write` committed cleared rows, rich text and Windows-1252 in silence. | It warns of the first such line. It does not refuse, because payloads are opaque, and a job that was begun must be finished with the same lines. |

## Test

`test/known/fixed/files-as-saved.py` tries each, and `TestAPastedNameIsRefusedUnlessItsFolderExists` has more names.
