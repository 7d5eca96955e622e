"""Finds why a job failed in its output, since a service may keep only a few lines of the whole run."""
import re

LINES, WIDTH = 10, 300
# The first of these that matches any line decides.
TELLING = [re.compile(pattern) for pattern in (
    r"WARNING: DATA RACE|panic: |fatal error: |timeout: sending signal",
    r".*(BROKEN: |NOT SET UP: |\*\*missed\*\*)",
    r"\s+\w+_test\.go:\d+: (?!.* ends:$)",
    r"(?!Open bugs: )\s*\S",
)]


def causes(lines):
    """The last few lines of the most telling kind, the latest first."""
    found = next(filter(None, (list(filter(pattern.match, lines)) for pattern in TELLING)), ["it printed nothing"])
    return [line.strip()[:WIDTH] for line in reversed(found[-LINES:])]
