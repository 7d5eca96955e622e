"""Watches how busy the cores really are, since the table knows only means, and a host may withhold cores."""
import os, time

MOST_BUSY, WINDOW_SECONDS = 0.6, 0.25


def counts(cores):
    """Each core's ticks of user, niced, system, idle, waiting, interrupt, soft interrupt and stolen time."""
    names = {f"cpu{number}" for number in cores}
    with open("/proc/stat") as stat:
        return [list(map(int, row[1:9])) for row in map(str.split, stat) if row[0] in names]


def withheld_seconds(cores):
    """For how long the host has withheld each of these cores, on average."""
    return sum(row[-1] for row in counts(cores)) / len(cores) / os.sysconf("SC_CLK_TCK")


def ticks():
    """Busy and all ticks of this process's cores. Niced time counts as free, since it gives way."""
    rows = counts(os.sched_getaffinity(0))
    return sum(user + system + sum(rest) for user, _niced, system, _idle, _waiting, *rest in rows), sum(map(sum, rows))


class Crowding:
    def __init__(self):
        self.since, self.before, self.verdict = time.monotonic(), ticks(), False

    def crowded(self):
        if time.monotonic() - self.since >= WINDOW_SECONDS:
            now = ticks()
            self.verdict = now[0] - self.before[0] > MOST_BUSY * (now[1] - self.before[1])
            self.since, self.before = time.monotonic(), now
        return self.verdict
