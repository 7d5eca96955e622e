# Splitting payloads by field

**Problem.** With no sealed IDs, JSON transfers took 123 bytes a record and reached about 80,000 a second. All 90,000 needed some 12 bytes fewer. The signature's 64 must stay, so only the derived index (6) and the payload (45) were left.

| Option | Result |
| --- | --- |
| [Hold the derived index in memory](a-horizon-for-ids.md#the-derived-index-in-a-rush) | Kept: 6% |
| A dictionary | Not built. [A rush's batches](packed-batches.md) hold hundreds of records, so they are their own dictionary, and an entry would be unreadable by itself. |
| A stronger level of Zstandard | Not tried. The leader already used the second strongest of four. |
| **Put each field's values side by side, and then compress** | Kept: 123 bytes became 113, and 77,000 to 80,000 a second became 82,000 to 84,000 by itself. |

With both, and no gap between syncs, one run on the reference disk took 90,852 a second at a p99 of 98 ms.

## The design

The splitter knows no schema. It cuts text into values and an outline, gives each value a field by the name before it or by its place, and stores a repeated value as a number. Fields of numbers and identifiers are transposed, so that like bytes meet. Payloads that are not text are one field.
Packing costs the leader 3.4 to 4.3 µs a record, off its loop, and only when commits are slow enough to hide it.

The splitter was tuned on the lab's JSON. `TestSplittingSavesOnFieldsAndCostsNothingElsewhere` holds it to limits on a dozen other shapes, such as CSV, XML, nested and reordered JSON, and forms. Where splitting does not win, the batch is stored as before.
The leader expands each batch again and compares it before it proposes it, so a fault in the splitter costs bytes and never a payload.

A large batch was also compressed whole, only to see that splitting beat it. On a real leader compression took 27% of the CPU, and the leader was the limit of a JSON month-end. Now 16 KiB stand for the whole where splitting is a quarter ahead (`985b721`). Every shape in `BenchmarkShapes` kept its size, and the plain pass is now 5% of packing a JSON batch.

## Wrong guesses

- A harder search for repeats gains nothing after the split, so the split payloads use the quickest level.
- Splitting was first kept whenever it beat that level. On mixed payloads the harder search of unsplit ones is sometimes smaller, so both are tried unless the split wins by a seventh.
