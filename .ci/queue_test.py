"""Tests of the queue and its table."""
import random, unittest

import costs
from causes import causes
from costs import Cost
from schedule import SHARES, STAGES, Job, Kind, Queue


def stage(kind):
    return next(number for number, kinds in enumerate(STAGES) if kind in kinds)


class QueueTest(unittest.TestCase):
    def test_every_job_runs_once_within_the_cores_unless_its_need_failed(self):
        for seed in range(300):
            draw, jobs = random.Random(seed), []
            for number in range(40):
                kind = draw.choice(list(Kind))
                earlier = [job for job in jobs if stage(job.kind) <= stage(kind)]
                needs = tuple(draw.sample(earlier, min(len(earlier), draw.randrange(3))))
                jobs.append(Job(str(number), "", kind, needs, 0 if kind in SHARES else draw.choice([4, 8, 32]), Cost(draw.uniform(1, 50), draw.uniform(0, 90))))
            queue, started, passed, doomed = Queue(draw.sample(jobs, len(jobs)), list(range(draw.choice([1, 2, 32])))), [], set(), []
            while queue.waiting or queue.running:
                while job := queue.take():
                    started.append(job)
                    self.assertLessEqual(set(job.needs), passed)
                    alike = [other for other in queue.running if other.kind is job.kind]
                    if job.own_cores:
                        taken = [core for cores in queue.running.values() for core in cores]
                        self.assertEqual(len(taken), len(set(taken)))
                        self.assertEqual(len(queue.running[job]), min(job.own_cores, len(queue.cores)))
                    else:
                        self.assertTrue(alike == [job] or sum(other.claim for other in alike) <= len(queue.cores) + 1e-9)
                    self.assertEqual(stage(job.kind), min(stage(other.kind) for other in [*queue.waiting, *queue.running]))
                job, passes = draw.choice([job for job in started if job in queue.running]), draw.random() < 0.95
                doomed += queue.finish(job, passes)
                passed |= {job} if passes else set()
            self.assertCountEqual(started + doomed, jobs)
            self.assertFalse([job for job in doomed if passed.issuperset(job.needs)])

    def test_the_longest_chain_starts_first(self):
        short = Job("short", "", cost=Cost(1, 1))
        queue = Queue([Job("middle", "", cost=Cost(50, 1)), Job("long", "", needs=(short,), cost=Cost(99, 1))], list(range(32)))
        self.assertIs(queue.take(), short)

    def test_crowded_cores_hold_back_only_further_jobs_that_keep_time(self):
        queue = Queue([Job(str(n), "", kind) for n in range(2) for kind in (Kind.COMPUTES, Kind.KEEPS_TIME)], list(range(32)))
        self.assertCountEqual([job.kind for job in iter(lambda: queue.take(crowded=True), None)], [Kind.COMPUTES, Kind.COMPUTES, Kind.KEEPS_TIME])

    def test_a_new_job_is_taken_for_a_heavy_one(self):
        table = {f"tests/{n}": Cost(n, n * n / 10) for n in range(1, 21)}
        self.assertEqual(costs.expected("tests/new", table), table["tests/19"])
        self.assertEqual(costs.expected("elsewhere/new", table), costs.UNKNOWN)


class CausesTest(unittest.TestCase):
    def test_the_first_line_is_the_cause_whatever_follows_it(self):
        for cause, *rest in (
            ["    flood_test.go:80: timeouts: 3, want at most 0 **missed**", "    flood_test.go:90: goodput: 9, want at least 1"],
            ["    rig_test.go:12: a write was lost", "    rig_test.go:40: the log of v1 ends:", "        INFO stopping", "FAIL"],
            ["BROKEN: one order", "seed 1 took 80 s"],
            ["    NOT SET UP: no leader", "    trying another validator"],
            ["    KeyError: 'epoch'", "Open bugs: 0 shown, 0 not shown."],
            ["panic: test timed out", "    rig_test.go:12: waiting"],
        ):
            self.assertEqual(causes(["starting", cause, *rest])[0], cause.strip())
        self.assertEqual(causes([]), ["it printed nothing"])


unittest.main()
