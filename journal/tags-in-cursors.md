# Tags in cursors

A cursor did not say which records it had passed over. Under another filter or shard it skipped records with no error, as [two](bugs/cursor-of-another-filter-skips-records.md) [scripts](bugs/cursor-of-another-consumer-skips-records.md) showed. Three earlier reports rejected a tag, since the clients that were in use could not parse one.

## Where the tag goes

| Option | Verdict |
| --- | --- |
| A fifth field, which the clients add and check | It leaves out whoever uses HTTP or gRPC directly, and needs the same hash in each client. |
| A fifth field, which validators send when asked | It protects nobody who does not ask. |
| Leading zeros, or capitals in the log's ID | The first holds about five bits, and the TypeScript client of 0.6.0 rejects the second. |
| The high bits of the term | Chosen. Every client already carries that number unread, so all are protected unchanged. |

The first plan gave the term 32 bits. But each vouch skips up to 2²⁵ terms, so a stored cursor could have passed for a tagged one after about 170 of them. Now one bit marks a tag of 28 bits, and the term has 34, which last for about 680 vouches. A larger term is left unknown, which can only make a reader undo more after a forced recovery.

A validator of 0.6.0 reads such a number as a very late term, which means the same as an unknown one, with two exceptions. It takes any term as proof that the position has committed, so a cursor past the log's end gets no tag. And a resume puts its cursor in the log, so the state ignores the term of a tagged one, and a validator that knows of tags removes it first.

## Which cursors fit

Whole bounds do not fit in 28 bits. The tag is the exclusive or of one hash for each part of the filter, so a validator can try the wider filters: each part left out, each larger shard, and the first of each month for a year outward. A read of one range and one gateway tries about 800, so a wrong cursor passes about three times in a million.

A `since` with no end gets [only ten bits](bugs/cursor-of-a-since-skips-another-range.md), and may change while the range stays open, since `weir tail --since` is a way to choose a start, and the help resumes with the cursor alone. At first it was always left out, and February's cursor was then taken for January and February together. `undated` is left out since the error for an undated record says to set it and go on.

A claim takes only its shard's own tag. Half of a larger shard could read on soundly, but the worker of the other half has no cursor, and would apply its records again.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A cursor has passed over the records that its filter left out, so a read that might want them refuses it with `malformed`. Go on under the same filter, or under a narrower one:

- Add a gateway or a bound, or split a shard.
- Move a bound inward, if the cursor's was midnight UTC on the first of a month, and at most a year away.

`undated` may change freely, and so may a `since` while neither filter has an end of either kind, and `created_since` stays. Like `from`, that only says where a reader began, so an earlier one brings back no record before the cursor. To go on from a place under any other filter, give `from` and `epoch`.
