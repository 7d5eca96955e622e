"""In a rush on the brief's disks, with a retention of 256 MiB, one follower loses power for two seconds. It comes back, catches up and is called current.
But it deletes no file of its log for minutes, so that it holds several times what its peers hold, and what docs/retention.md says to allow.
The status does not say so. With nine validators at the brief's load it lasted five minutes, and reached 2.4 GiB.

It breaks the table of disk space in docs/retention.md (files that wait for their IDs to be sealed take an eighth of the retention).

Cause, by reading: the IDs that it had gathered are lost, which leaves a gap among its sealed runs. In a rush, Upkeep.stepIndex
(internal/protocol/upkeep/index.go) and Index.step (internal/storage/ids/work.go) read that gap back very slowly, and Upkeep.trimmable waits for it.

--control  nobody loses power"""
from bench import *

scenario, folder = ROOT / "scenario.yaml", pathlib.Path("/dev/shm/run")
folder.mkdir()
scenario.write_text(yaml.safe_dump({
    "name": "gap", "interface": "grpc", "cluster": {"validators": 5, "disk": {"sync": "2ms", "mib_per_s": 11}, "retain_mib": 256},
    "gateways": [{"name": "merchants", "count": 2000, "batch": 16, "retry": "none"}], "phases": [phase("rush", 130, 60_000)],
    "faults": [] if "--control" in sys.argv else [{"at": "48s", "do": "power_loss", "nodes": ["follower"], "for": "2s"}]}))
play = spawn(WEIR, "bench", scenario, "--dir", folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
most = {}
too_much = lambda: most and max(most.values()) >= min(most.values()) + 400


def measure():
    for data in folder.glob("*/cluster/v*/data"):
        try:
            most[data.parent.name] = max(most.get(data.parent.name, 0), sum(file.stat().st_size for file in data.glob("log-segment-*")) >> 20)
        except FileNotFoundError:
            pass
    print(dict(sorted(most.items())))
    return play.poll() is not None or too_much()


wait(measure, 160, 5)
need_pace(most, "the bench did not run")
figure = f"with a retention of 256 MiB, the validators held at most {sorted(most.values())} MiB of log"
want(not too_much(), figure)
finish(figure)
