"""The power goes during `weir write --file`, on ext4 with default options, and the same command is repeated. It must finish the run.
Needs root. --control kills the command in place of the power cut."""
from lab import *
import re

control = "--control" in sys.argv
cluster = Cluster(3, lab={"sync": "1ms"}).found()
volume = Volume("home", 320)
count = lambda: cluster.leader().call("/v1/records?limit=1")[1]["last"]
# Any other program that syncs files on the same disk.
NEIGHBOUR = "import os, sys\nfile = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_TRUNC)\nwhile True: os.write(file, b'x' * 5000), os.fsync(file)"
cuts, end = 0, time.monotonic() + 80
while cuts < 150 and time.monotonic() < end:
    notes, before = volume.path / f"notes-{cuts}", count()
    cluster.env["WEIR_STATE_DIR"] = str(notes)
    (ROOT / "input").write_text("".join(f"pay-{cuts}-{i} \n" for i in range(20000)))
    neighbours = [spawn(sys.executable, "-c", NEIGHBOUR, volume.path / "other", stderr=subprocess.DEVNULL)] * 1 if "--alone" not in sys.argv else []
    writer = spawn(WEIR, "write", "--file", ROOT / "input", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=cluster.env)
    wait(lambda: list(notes.glob("*/*.run")), 10, 0.001)
    time.sleep(random.uniform(0, float(os.environ.get("SPAN", 0.04))))
    control or volume.cut_power()
    for process in writer, *neighbours:
        process.kill()
        process.wait()
    volume.boot()
    cuts += 1
    # Only a note with a hole in it is worth the time of a rerun.
    holes = [note.read_bytes().partition(b"\n")[2] for note in notes.glob("*/*.run")]
    if cuts % 25 and not any(bytes(16) in hashes and any(hashes) for hashes in holes):
        continue
    if not holes:
        continue
    again = cluster.weir("write", "--file", ROOT / "input")
    if again.returncode:
        print(f"the note has {len(holes[0]) // 8} hashes, and {len(holes[0].rstrip(bytes(1))) // 8} before its zeros")
        print("repeated:", again.returncode, again.stderr.strip())
        resumed = [cluster.weir("write", "--file", ROOT / "input", "--resume", re.search(r"--resume (\S+)", again.stderr)[1]) for _ in range(2)]
        print("with --resume, twice:", [done.returncode for done in resumed], resumed[-1].stderr.strip())
        want(False, f"after cut {cuts} the unchanged command exits with {again.returncode}, and with --resume it exits with {resumed[-1].returncode} each time")
    own = [line for line in (base64.b64decode(json.loads(text)["payload"]) for text in cluster.must("read", "--json", "--from", before + 1).splitlines()) if line.startswith(b"pay-%d-" % (cuts - 1))]
    want(len(own) == len(set(own)) == 20000, f"the log has {len(own)} of its lines, {len(set(own))} of them different")
    need(not misses, f"{len(own)} of 20000 lines are in the log")
finish(f"after {cuts} interruptions, every repeated command finished its run")
