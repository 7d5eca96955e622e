# Some messages said to run a command that was not whole

Found by a test of all advice, written after [the vouch was refused](advised-vouch-command-is-refused.md).

## How it showed

Four messages said to run a command that then asked for its arguments. The help of `weir validator set` offered `--region ""`, which is refused.

## Cause

No test tried the advice.

## Fix

Each message gives the whole command, or only names it. `weir validator set --no-region` takes a validator out of its region.

## Test

`TestEveryCommandThatAMessageSaysToRunIsWhole` parses every such message. A script runs the advice of the status, the alerts and a vouch on a real cluster. The script is `test/known/fixed/advised-commands-are-refused.py`.

## Cost

None.
