"""Decides which job starts next. It starts no process itself."""
import dataclasses, enum

from costs import Cost, UNKNOWN


class Kind(enum.Enum):
    BUILDS = enum.auto()
    COMPUTES = enum.auto()  # It has no deadline, and yields its cores to the others.
    KEEPS_TIME = enum.auto()  # It claims cores to spare.
    HEAVY = enum.auto()  # It drives a load or judges a rate, so it has cores to itself.
    TIMED = enum.auto()  # It also holds real time to limits, so no heavy job shares its disk.


# A stage begins once the one before it has ended, so no job may need one of a later stage.
STAGES = [[Kind.BUILDS], [Kind.KEEPS_TIME, Kind.COMPUTES], [Kind.HEAVY], [Kind.TIMED]]
# Jobs that compute need no more than this to end in time, and idle cores keep the others on time.
SHARES = {Kind.BUILDS: 1, Kind.COMPUTES: 0.25, Kind.KEEPS_TIME: 0.75}
# A job's bursts are well above its mean, and even one that mostly sleeps has them.
HEADROOM, LEAST_CLAIM = 1.5, 0.4


@dataclasses.dataclass(eq=False)
class Job:
    name: str
    command: str
    kind: Kind = Kind.KEEPS_TIME
    needs: tuple["Job", ...] = ()
    own_cores: int = 0
    cost: Cost = UNKNOWN

    @property
    def keeps_time(self):
        return self.kind in (Kind.KEEPS_TIME, Kind.HEAVY, Kind.TIMED)

    @property
    def claim(self):
        if not self.keeps_time:
            return max(self.cost.cores, 1)
        return max(self.cost.cores * HEADROOM, LEAST_CLAIM)


def with_needs(jobs):
    found = {}
    for job in jobs:
        found |= dict.fromkeys([*with_needs(job.needs), job])
    return list(found)


class Queue:
    def __init__(self, jobs, cores):
        """`cores` lists the numbers of the cores to use."""
        jobs = with_needs(jobs)
        # A job ranks by the longest chain of jobs that begins with it.
        chain = {job: job.cost.seconds for job in jobs}
        for job in reversed(jobs):
            for need in job.needs:
                chain[need] = max(chain[need], need.cost.seconds + chain[job])
        self.waiting = sorted(jobs, key=lambda job: (-job.own_cores, -chain[job]))
        self.cores, self.passed = cores, set()
        self.running = {}  # the cores that each job may use

    def take(self, crowded=False):
        """The job that may start now, if any. A short job never overtakes a long one that waits for cores."""
        kinds = {job.kind for job in [*self.waiting, *self.running]}
        for kind in next((stage for stage in STAGES if kinds.intersection(stage)), []):
            job = next((job for job in self.waiting if job.kind is kind and self.passed.issuperset(job.needs)), None)
            if job and (cores := self.shared_cores(job, crowded) if kind in SHARES else self.own_cores(job)):
                self.waiting.remove(job)
                self.running[job] = cores
                return job
        return None

    def shared_cores(self, job, crowded):
        claimed = sum(other.claim for other in self.running if other.kind is job.kind)
        fits = claimed + job.claim <= SHARES[job.kind] * len(self.cores) and not (crowded and job.keeps_time)
        return self.cores if fits or not claimed else []

    def own_cores(self, job):
        """Its measured cost plays no part, since a job that was measured in a crowd seems to need less than it does."""
        free = [core for core in self.cores if not any(core in taken for taken in self.running.values())]
        return free[:job.own_cores] if len(free) >= min(job.own_cores, len(self.cores)) else []

    def finish(self, job, passed):
        """Returns the jobs that can now never run."""
        del self.running[job]
        if passed:
            self.passed.add(job)
            return []
        doomed = [other for other in self.waiting if job in with_needs(other.needs)]
        self.waiting = [other for other in self.waiting if other not in doomed]
        return doomed
