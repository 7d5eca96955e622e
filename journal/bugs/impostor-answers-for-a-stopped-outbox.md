# An impostor can answer for a stopped outbox (open)

It is what remains of [a bug](stopped-outbox-leaks-its-token.md) that a black-box test found, by a model that had not written the code.

## How it showed

While an outbox was down, another local user listened on its port, and told a caller that its transfer was taken.

## Why the outbox cannot fix it

A process that is down cannot keep its port. Only the caller can check who listens, as `--listen unix:PATH` in a private folder does for it. A default of that kind would break every caller.

## Test

`test/known/bugs/impostor-answers-for-a-stopped-outbox.py` shows it.
