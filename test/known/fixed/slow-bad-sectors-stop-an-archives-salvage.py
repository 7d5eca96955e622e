"""A disk takes a second to fail each read of a bad sector. With 64 KiB of those in an archive's folder, a salvage can take over 90 s.

strace gives the errors, for one file. With --control each takes a tenth of a second."""
from lab import *

c = Cluster(3).found()
vault = ROOT / "vault"
vault.mkdir()
c.fill(16, 4000)
c.must("archive", "set", f"file://{vault}", "--no-encryption")
c.must("archive", "status", "--wait", "1m")
bad = [f for f in (vault / "records").rglob("*") if f.is_file() and f.stat().st_size > 60000]
c.fill(100)
c.must("archive", "status", "--wait", "1m")
for v in c:
    v.stop()

delay = "100ms" if "--control" in sys.argv else "1s"
disk = ["strace", "-f", "-qq", "-o", "/dev/null", *(f"-P{f}" for f in bad), "-e", "trace=read,pread64", "-e", f"inject=read,pread64:error=EIO:delay_enter={delay}"]
try:
    done = run(c, disk, "restore", f"file://{vault}", "--salvage", "--drill", ROOT / "drill")
except subprocess.TimeoutExpired:
    insist(False, "the salvage had not got past sixteen bad sectors after 90 s")
print(done.stdout, done.stderr)
want(done.returncode == 0, f"the salvage exited with {done.returncode}, and restored none of the 100 intact records")
finish("the salvage kept the intact records")
