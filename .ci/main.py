"""Runs the jobs that its arguments pick, and reports on each. .ci/run starts it."""
import os, pathlib, shutil, subprocess, sys, tempfile, time

import costs
from causes import causes
from crowding import Crowding, withheld_seconds
from jobs import every_job
from schedule import Job, Kind, Queue, with_needs

SHOWN_LINES, THREADS = 200, 4
# Jobs that began together would have their first bursts together.
SECONDS_BETWEEN_STARTS = 0.05


def pick(jobs, words):
    def picks(word, job):
        return f"{job.name}/".startswith(f"{word.rstrip('/')}/") or word == job.kind.name.lower() or (word == "new" and job.name not in measured)

    measured = costs.read()
    for word in set(words) - {"new"}:
        if not any(picks(word, job) for job in jobs):
            sys.exit(f"no job is called {word}: .ci/costs.tsv has their names")
    return [job for job in jobs if not words or any(picks(word, job) for word in words)]


class Run:
    def __init__(self, job: Job, cores: list[int], work: pathlib.Path):
        self.job, self.log, self.began = job, work / "logs" / job.name.replace("/", "-"), time.monotonic()
        self.cores, self.withheld_before = cores, withheld_seconds(cores)
        env = os.environ | {"WORK": str(work), "WEIR_TEST_PROGRAM": str(work / "weir"), "KNOWN_PROGRAMS": str(work / "known"), "FIGURES": os.environ.get("FIGURES", str(work))}
        wrapper = ["taskset", "-c", ",".join(map(str, cores)), *([] if job.keeps_time else ["nice", "-n", "19", "chrt", "--idle", "0"])]
        if job.kind is Kind.TIMED:
            env["WEIR_FIGURES"] = env["FIGURES"]
        if job.kind is Kind.COMPUTES:  # a simulation plays a seed on each thread, and each seed takes its memory
            env["GOMAXPROCS"] = str(THREADS)
        elif job.keeps_time:  # a test that compiles something must not take every core
            env["GOFLAGS"] = f"{env.get('GOFLAGS', '')} -p={THREADS}".strip()
        with open(self.log, "w") as log:
            self.process = subprocess.Popen([*wrapper, "timeout", "--verbose", "--foreground", "--kill-after=10", "40m", "bash", "-euo", "pipefail", "-c", job.command],
                                            env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def ended(self):
        pid, status, usage = os.wait4(self.process.pid, os.WNOHANG)
        if pid:
            self.process.returncode = os.waitstatus_to_exitcode(status)
            self.passed, self.cost = status == 0, costs.Cost(time.monotonic() - self.began, usage.ru_utime + usage.ru_stime)
        return bool(pid)

    def lines(self):
        return self.log.read_text(errors="replace").splitlines()

    def report(self, clock):
        lines = self.lines()
        cause = "" if self.passed else f": {causes(lines)[0]}"
        print(f"{clock:4.0f}  {'ok' if self.passed else 'FAILED':6} {self.cost.seconds:4.0f} s {self.cost.cores:4.1f} cores  {self.job.name}{cause}")
        if self.passed:
            lines = [line for line in lines if line.startswith("not shown")]  # an open bug's script may miss its race
        else:
            kept = shutil.copy(self.log, tempfile.mkdtemp(prefix="weir-failed-"))
            if len(lines) > SHOWN_LINES:
                lines[SHOWN_LINES // 2:-SHOWN_LINES // 2] = ["..."]
            withheld = (withheld_seconds(self.cores) - self.withheld_before) / self.cost.seconds
            lines.append(f"The load was {os.getloadavg()[0]:.0f}, and the host withheld {withheld:.0%} of its {len(self.cores)} cores.")
            lines.append(f"The whole output is in {kept}. To repeat it: .ci/run {self.job.name}")
        print("".join(f"        {line}\n" for line in lines), end="", flush=True)


def run_all(queue, work):
    """Returns the costs of the jobs that passed, and a line for each failure."""
    began, runs, passed, failures, crowding = time.monotonic(), [], {}, [], Crowding()
    (work / "logs").mkdir()
    while queue.waiting or runs:
        if job := queue.take(crowding.crowded() and "CI_CORES" not in os.environ):
            if job.keeps_time and not any(run.job.keeps_time for run in runs):
                subprocess.call(["sync", "--file-system", work])  # or this stage's syncs would wait behind what the last one wrote
            runs.append(Run(job, queue.running[job], work))
        time.sleep(SECONDS_BETWEEN_STARTS)
        for run in [run for run in runs if run.ended()]:
            runs.remove(run)
            run.report(time.monotonic() - began)
            doomed = queue.finish(run.job, run.passed)
            if run.passed:
                passed[run.job.name] = run.cost
            else:
                failures.append(f"FAILED: .ci/run {run.job.name}" + f" ({len(doomed)} jobs that need it did not run)" * bool(doomed)
                                + ": " + "\n    ".join(causes(run.lines())))
    return passed, failures


def main():
    began, words = time.monotonic(), [word for word in sys.argv[1:] if word != "--measure"]
    machine = sorted(os.sched_getaffinity(0))
    jobs, table = with_needs(every_job(len(machine))), costs.read()
    for job in jobs:
        job.cost = costs.expected(job.name, table)
    queue = Queue(pick(jobs, words), machine[:int(os.environ.get("CI_CORES", len(machine)))])
    count, unmeasured = len(queue.waiting), sum(job.name not in table for job in queue.waiting)
    with tempfile.TemporaryDirectory(prefix="weir-ci-", ignore_cleanup_errors=True) as work:
        passed, failures = run_all(queue, pathlib.Path(work))
    if "--measure" in sys.argv:
        names = {job.name for job in jobs}
        costs.write({name: cost for name, cost in (costs.read() | passed).items() if name in names})
    elif unmeasured:
        print(f"{unmeasured} jobs have no measured cost, which `.ci/run --measure new` adds.")
    print(*failures, f"It took {time.monotonic() - began:.0f} s.", f"{len(passed)} passed, {count - len(passed)} failed", sep="\n")
    sys.exit(len(passed) < count)


main()
