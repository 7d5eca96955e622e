"""A copy is restored from the archive, takes it over, and commits some writes. The original's retention has meanwhile deleted a file whose last record is
the last that the two share, and which ends in commands. The original takes the archive back with --replace. Its readers must get its own records.

With --control that file has one more record. With --idle the copy commits nothing. --old runs release 0.5.0."""
from lab import *

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
old, copy = (Cluster(1, name=name) for name in "ab")
for c in old, copy:
    c[0].configure(runtime_dir=f"/dev/shm/{c.folder.name}")
old.found()
(ROOT / "vault").mkdir()
vault = f"file://{ROOT}/vault"
old.must("archive", "set", vault, "--no-encryption")


def write(c, count):
    for _ in range(count):
        need(c.write(c.folder.name.encode())["outcome"] == "committed", "a write failed")
    c.must("archive", "status", "--wait", "1m")


def command(c, count):
    for i in range(count):
        c.must("token", "add", f"{c.folder.name}-{i}")


write(old, 10)
manifest, extra = old[0].status()["archive"]["manifest"], "--control" in sys.argv
write(old, extra)
command(old, 30)  # as consumers' cursors, or the archive's reports in a quiet half hour
old.must("retention", "--max-age", "16s", "--yes")
time.sleep(8)  # the file closes
write(old, 5)
need(wait(lambda: old[0].status()["first_position"] == 11 + extra, 40), "the retention did not trim that file alone")
old.must("retention", "--max-age", "0")
old[0].stop(signal.SIGTERM)

copy.secret, copy.log_id, copy.env["WEIR_LOG_ID"] = old.secret, old.log_id, str(old.log_id)
copy.must("restore", vault, "--manifest", manifest, "--config", copy[0].config, "--new-addresses", "--confirm-keys",
          "--token-sha256", hashlib.sha256(copy.token.encode()).hexdigest())
copy[0].start()
need(copy.whole(), "the copy did not come up")
copy.epoch = copy[0].call("/v1/info")[1]["epoch"]
if "--idle" not in sys.argv:
    write(copy, 3)
write(copy, 0 if "--idle" in sys.argv else 60)
copy[0].stop(signal.SIGTERM)

old[0].start()
need(old.whole(), "the original did not come back")
back = old.weir("archive", "set", vault, "--no-encryption", "--replace")
insist(back.returncode == 0, f"the archive could not be taken back: {back.stderr}")
write(old, 0)
old.must("trim", "--through", 15 + extra, "--yes")
print(old.must("archive", "status"))
for first in range(1, 16):
    read = old.weir("read", "--json", "--from", first)
    found = [json.loads(line) for line in read.stdout.splitlines()]
    foreign = [r["position"] for r in found if old.acked.get(r["id"]) != r["position"]]
    print(first, read.returncode, [r["position"] for r in found], foreign, read.stderr[:200])
    want(not foreign or misses, f"a read from {first} exits with {read.returncode}, and gives the copy's writes at the positions {foreign}, where the original acknowledged others")
want(old.weir("verify", vault).returncode == 0, "weir verify fails")
want(old.weir("restore", vault, "--all-history", "--drill", ROOT / "drill").returncode == 0, "a restore of all history fails")
finish("the archive was taken back whole")
