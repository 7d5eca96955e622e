# `weir write` renews a line that is trimmed between a proxy's two copies

Found by a black-box test by a model that had not written the code. It is open, and the script of this name shows it.

## How it showed

A proxy resent a committed line without saying so. Between the two copies, `weir trim` removed that very record. The second copy got `too_old`, and the command wrote the line again under a new ID.

## Cause

The client believes a first answer of `too_old` through any proxy, since a write that has just committed is seldom forgotten within one timeout.

## Why it is open

The client sees just what it would for a line that never committed. Doubting that answer too is sound, and was not tried. It would stop every long pipe at its first old ID, behind any proxy that sends no `Weir-Proxy` and with validators of 0.3.0. Ordered requests, which the outbox uses, make the same assumption.
