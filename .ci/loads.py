"""Says which jobs drive a load or judge a rate, and how many cores each gets to itself. journal/cores-of-their-own.md has the reasons."""
import fnmatch, pathlib, re, sys

from schedule import Kind

# On a machine of CORES_FOR_LIMITS, these are held to their limits in real time.
CORES_FOR_LIMITS = 16
TIMED = {
    32: ["blackbox/quick", "clients/conformance/*LeaveTheirRegion*", "test/operations/TestAnUpgradeFromTheLastRelease*"],
    16: [f"test/faults/*{part}*" for part in (
        "TenfoldFlood", "SharedProxies", "FailedLeader", "WhoseSyncFails", "FiveLeaderChanges", "SlowSyncs", "SlowMinority", "LateRetries", "FlippedBits")],
}
HEAVY = {
    8: ["test/faults/*", "blackbox/full", "blackbox/drill", "test/outbox", "test/cost/*", "test/floods", "compare", "docs", "race/docs",
        "clients/conformance/TestTypeScriptClient", "test/operations/TestTwoReleasesOutlastFaultsTogether",
        "test/operations/TestTheChangelogsStepsUpgradeAnOverloadedCluster"],
    4: ["install", "deploy/TestAlertsForARush", "internal/lab/bench/TestRegionsOnRealProcesses",
        *(f"test/known/{name}" for name in (
            "archive-never-catches-up-after-a-takeover", "group-callers-stall-an-outbox-every-three-seconds", "idle-grpc-calls-take-an-edges-memory",
            "kafka-search-of-the-archive-holds-live-partitions", "key-updates-stall-every-single-write", "lookups-of-forgotten-ids-use-up-the-ration",
            "one-large-write-stalls-its-gateway", "resting-connections-outgrow-an-edges-memory", "stalled-clients-shut-the-probes-out",
            "unregistered-gateway-holds-up-an-edge", "verdicts-come-late-in-a-rush-on-slow-syncs",
            "many-gateways-hold-up-the-archives-takeover", "joiner-copies-the-tombstones-again-and-again"))],
}
# A script that plays a rush is found by its text. An open bug's script cannot fail for its rates, so it gets fewer.
PLAYS_A_RUSH = re.compile('from (rush|bench) import|WEIR, "bench"')
CORES_FOR_A_RUSH = {"fixed": 8, "bugs": 4}


def rushes():
    return {cores: [f"test/known/{path.stem}" for path in pathlib.Path("test/known", folder).glob("*.py") if PLAYS_A_RUSH.search(path.read_text())]
            for folder, cores in CORES_FOR_A_RUSH.items()}


def matching(jobs, table):
    for cores, patterns in table.items():
        for pattern in patterns:
            found = [job for job in jobs if fnmatch.fnmatchcase(job.name, pattern)] or sys.exit(f".ci/loads.py names {pattern}, which no job matches")
            yield from ((job, cores) for job in found)


def give_own_cores(jobs, machine):
    for table in HEAVY, rushes(), TIMED:
        for job, cores in matching(jobs, table):
            job.kind, job.own_cores = Kind.TIMED if table is TIMED and machine >= CORES_FOR_LIMITS else Kind.HEAVY, cores
