# A TypeScript entry read `refused` while its call went on

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A program limited its wait with `Promise.race`, and then read the entry. It was `refused` and not in doubt, and then committed.

**Cause:** An entry showed only the attempts that had been answered. Go forbids reading an entry during a call, and the TypeScript manual did not.

**Fix:** While any call has an unsettled entry, it is in doubt and a refusal reads `unknown`. That holds between attempts too, since the call may make another. The finder's script then passed.

**Test:** "an entry does not read refused while a call has it" failed without it.

**Cost:** None that we know.

**A bug of the fix:** If two calls shared an entry, the retry hint of the first to end stored that passing `unknown` for good. A hint now leaves the outcome alone. "an entry that two calls have shared is not left in doubt by refusals" failed without that.
