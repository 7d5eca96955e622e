"""Watches how busy the cores really are, since the table knows only means, and a host may withhold cores."""
import os, time

MOST_BUSY, WINDOW_SECONDS = 0.6, 0.25


def ticks():
    """Busy and all ticks of this process's cores. Niced time counts as free, since it gives way."""
    cores, busy, total = {f"cpu{number}" for number in os.sched_getaffinity(0)}, 0, 0
    with open("/proc/stat") as stat:
        for name, *counts in map(str.split, stat):
            if name in cores:
                user, _niced, system, _idle, _waiting, *interrupts_and_stolen = map(int, counts[:8])
                busy += user + system + sum(interrupts_and_stolen)
                total += sum(map(int, counts[:8]))
    return busy, total


class Crowding:
    def __init__(self):
        self.since, self.before, self.verdict = time.monotonic(), ticks(), False

    def crowded(self):
        if time.monotonic() - self.since >= WINDOW_SECONDS:
            now = ticks()
            self.verdict = now[0] - self.before[0] > MOST_BUSY * (now[1] - self.before[1])
            self.since, self.before = time.monotonic(), now
        return self.verdict
