"""Each validator's folder holds 460,000 more files, as a day at two million writes a second leaves. A steady load of 100,000 a second, with a retention,
must commit as it does in a new folder. Instead commits stop again and again, and writes are refused under capacity.

It breaks the promise that what the cluster can finalize sets how much it takes in.

Cause: Snapshot.removeOtherPages (internal/protocol/state/files.go) lists the whole folder at every checkpoint, and timeindex.Index.Prune at each million
records that are trimmed. Both hold the one worker of upkeep, which also writes the ID index, and a full index stops the applier.

--control  the files are in a folder beside the data"""
from bench import *

RATE = int(os.environ.get("RATE", 100_000))
c = Cluster(3, lab={})
for v in c:
    v.data = pathlib.Path("/dev/shm") / v.name
    v.configure(data=str(v.data))
    v.data.mkdir()
    folder = v.data.with_suffix(".beside") if "--control" in sys.argv else v.data
    folder.mkdir(exist_ok=True)
    for n in range(460_000):
        os.close(os.open(f"{folder}/stands-for-a-file-{n:016}", os.O_CREAT))
for v in c:
    v.start()
need_pace(wait(lambda: all(v.call("/v1/info")[0] for v in c), 120, 0.5), "the validators took over two minutes to read their folders")
c.must("found", "--wait", "80s", "--lab", "--signatures", "synthetic")
need_pace(c.whole(60), "the cluster did not become whole")
c.must("retention", "--max-bytes", "256MiB", "--remember-ids", "0", "--yes")
report = bench([{"name": "g", "count": 500, "batch": 256, "payload_bytes": 100, "retry": "none"}], [phase("warm", 8, RATE), phase("steady", 25, RATE)], on=c, interface="grpc")
steady = report["phases"]["steady"]
figure = (f"of {steady['offered']:,.0f} writes a second, {steady['refused']:,.0f} were refused; the p99 was {steady['ack_p99_ms']:.0f} ms, "
          f"the longest gap {report['longest_gap_ms']} ms, and the generator's lag {steady['generator_lag_p99_ms']:.0f} ms")
need_pace(steady["generator_lag_p99_ms"] < 100, figure)
want(steady["refused"] < 0.001 * steady["offered"], figure)
finish(figure)
