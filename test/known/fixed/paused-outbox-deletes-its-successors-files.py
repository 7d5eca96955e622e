"""Two FUSE mounts of one folder stand for two hosts that mount a network file system with locks off. The first host freezes while its outbox
writes a checkpoint. An outbox on the second takes the folder, as the manual allows, and accepts transfers. Then the first host goes on.
Every transfer that got 202 must be paid.

With --control the first host freezes between checkpoints. With --cut only its mount hangs. It needs gcc and the headers of libfuse 3."""
from lab import *

server, share, daemons = ROOT / "server", ROOT / "share", []
server.mkdir()
source = pathlib.Path("test/known/fixed/two-outboxes-share-a-folder-without-locks/share.c").read_text()
# A folder's sync takes half a second, only so that the freeze is sure to fall into the checkpoint.
(ROOT / "share.c").write_text(source.replace("static int closes", "static int slow(const char *p, int d, F f) { usleep(500000); return 0; }\nstatic int closes")
                              .replace(".fsyncdir = syncs", ".fsyncdir = slow"))
tool("gcc", ROOT / "share.c", "-I/usr/include/fuse3", "-lfuse3", "-o", share)
for host in (hosts := [ROOT / "host-1", ROOT / "host-2"]):
    host.mkdir()
    daemons.append(spawn(share, server, host))
    mounts.append(host)
    need(wait(lambda: os.path.ismount(host), 10), "cannot mount the shared folder")

cluster = Cluster(3).found()
line = Proxy(cluster)
first, second = Outbox(cluster, "--endpoint", line.url, folder=hosts[0] / "outbox"), Outbox(cluster, "--endpoint", line.url, name="second")
second.folder = hosts[1] / "outbox"
need(first.start() and first.put("hello", query="?wait=10s")[0] == 200, f"the outbox does not work: {first.last_words()}")
line.before = lambda path, body: (502, {}, b"bad gateway")  # so that transfers wait, as they do in a rush
frozen, accepted, going = daemons[0] if "--cut" in sys.argv else first.process, [], True


def call():
    for i in itertools.takewhile(lambda _: going, itertools.count()):
        if first.put(name := f"first-{i}", name.encode() + b" " + os.urandom(200_000), timeout=2)[0] == 202:
            accepted.append(name)


newest_journal = lambda: max(name[:8] for name in os.listdir(server / "outbox/store") if name.endswith(".journal.b"))
before = newest_journal()
(caller := threading.Thread(target=call, daemon=True)).start()
if "--control" in sys.argv:
    need(wait(lambda: len(accepted) >= 40, 60), "the outbox took too few transfers")
else:
    need(wait(lambda: (server / f"outbox/store/{int(before) + 1:08}.catalog.b").exists(), 60, 0.01), "no checkpoint began")
    time.sleep(0.2)
frozen.send_signal(signal.SIGSTOP)
going = False
caller.join()

need(second.start(), f"the second outbox did not take the folder: {second.last_words()}")
later = [name for i in range(100) if second.put(name := f"second-{i}")[0] == 202]
need(len(later) == 100, "the second outbox did not take its transfers")
print("before:", *sorted(os.listdir(server / "outbox/store")))
frozen.send_signal(signal.SIGCONT)
need(wait(lambda: not first.alive(), 20), "the first outbox goes on")
print("after:", *sorted(os.listdir(server / "outbox/store")))
time.sleep(3)
print("first:", first.last_words(), "\nsecond:", "runs" if second.alive() else second.last_words())
second.alive() and second.stop()

line.before = lambda path, body: None
insist(second.start() and second.drained(60), f"the outbox no longer works: {second.last_words()}")
paid = {r["payload"].split(b" ")[0].decode() for r in records(cluster)}
missing = [name for name in accepted + later if name not in paid]
want(not missing, f"{len(missing)} of {len(accepted + later)} transfers that got 202 are never paid, and the outbox's problems are {second.status().get('problems')}")
finish(f"all {len(accepted + later)} transfers are paid")
