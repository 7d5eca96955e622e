# A cursor of another consumer skips records (open)

A model that had not written the code noted it as a lead. 0.5.0 checks no cursor's sharding at all.

A consumer of four shards is replaced by one of two, under another name. A worker keeps its stored cursor, against the manual. It gets no error, and 4 of 16 records are never applied.

A cursor names a log, an epoch and a position, but no shard. So the claim is byte for byte that of an honest worker whose consumer has only been renamed or added again, and no validator can tell them apart. [The fix for one name](cursor-of-another-sharding-skips-records.md) goes by what the log remembers of that name. A fix here needs the sharding in the cursor, which clients of 0.5.0 could not parse. It was not built.

## Test

`test/known/bugs/cursor-of-another-consumer-skips-records.py` shows it.
