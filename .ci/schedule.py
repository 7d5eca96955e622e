"""Decides which job starts next. It starts no process itself."""
import dataclasses, enum

from costs import Cost, UNKNOWN


class Kind(enum.Enum):
    BUILDS = enum.auto()
    COMPUTES = enum.auto()  # It has no deadline, and yields its cores to the others.
    KEEPS_TIME = enum.auto()  # It claims cores to spare.
    RUSHES = enum.auto()  # It judges the rates of a cluster under load, which a neighbour's burst would spoil.
    TIMED = enum.auto()  # It holds real time to limits.


# A stage begins once the one before it has ended, so no job may need one of a later stage.
STAGES = [[Kind.BUILDS], [Kind.KEEPS_TIME, Kind.COMPUTES], [Kind.RUSHES], [Kind.TIMED]]
# Jobs that compute need no more than this to end in time, and idle cores keep the others on time.
SHARES = {Kind.BUILDS: 1, Kind.COMPUTES: 0.16, Kind.KEEPS_TIME: 0.75, Kind.RUSHES: 0.75, Kind.TIMED: 0.6}
# A job's bursts are well above its mean, and even one that mostly sleeps has them.
HEADROOM, LEAST_CLAIM = 1.5, 0.4


@dataclasses.dataclass(eq=False)
class Job:
    name: str
    command: str
    kind: Kind = Kind.KEEPS_TIME
    needs: tuple["Job", ...] = ()
    least_cores: float = 0
    cost: Cost = UNKNOWN

    @property
    def keeps_time(self):
        return self.kind in (Kind.KEEPS_TIME, Kind.RUSHES, Kind.TIMED)

    @property
    def claim(self):
        if not self.keeps_time:
            return max(self.cost.cores, 1)
        return max(self.cost.cores * HEADROOM, self.least_cores, LEAST_CLAIM)


def with_needs(jobs):
    found = {}
    for job in jobs:
        found |= dict.fromkeys([*with_needs(job.needs), job])
    return list(found)


class Queue:
    def __init__(self, jobs, cores):
        jobs = with_needs(jobs)
        # A job ranks by the longest chain of jobs that begins with it.
        chain = {job: job.cost.seconds for job in jobs}
        for job in reversed(jobs):
            for need in job.needs:
                chain[need] = max(chain[need], need.cost.seconds + chain[job])
        self.waiting = sorted(jobs, key=lambda job: -chain[job])
        self.cores, self.running, self.passed = cores, set(), set()

    def take(self, crowded=False):
        """The job that may start now, if any. A short job never overtakes a long one that waits for cores."""
        kinds = {job.kind for job in [*self.waiting, *self.running]}
        for kind in next((stage for stage in STAGES if kinds.intersection(stage)), []):
            job = next((job for job in self.waiting if job.kind is kind and self.passed.issuperset(job.needs)), None)
            claimed = sum(other.claim for other in self.running if other.kind is kind)
            if job and (not claimed or claimed + job.claim <= SHARES[kind] * self.cores and not (crowded and job.keeps_time)):
                self.waiting.remove(job)
                self.running.add(job)
                return job
        return None

    def finish(self, job, passed):
        """Returns the jobs that can now never run."""
        self.running.remove(job)
        if passed:
            self.passed.add(job)
            return []
        doomed = [other for other in self.waiting if job in with_needs(other.needs)]
        self.waiting = [other for other in self.waiting if other not in doomed]
        return doomed
