# `weir write` holds back a first line of one character

**Found** by a black-box test by a model that had not written the code. Release 0.3.0 has it too. It is open.

**How it showed.** A program wrote `1` and a line end to the pipe, and waited for the result. Nothing was sent until the pipe ended.

**Cause,** by reading: the library's decoder waits for three bytes, to see whether they are a byte order mark.

**What was tried.** Nothing.

**Test.** `test/known/bugs/short-first-line-waits-in-a-pipe.py` is expected to fail.

## Its test today

It has since been mended. `TestAPipesFirstLineIsSentAsItComes` demands that `1` commits while the pipe is open.
