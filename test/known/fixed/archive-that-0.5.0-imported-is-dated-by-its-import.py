"""Release 0.5.0 imports an old backup into an archive. A restore dates that by the import, so --confirm-keys revives a revoked key.

With --control the present release makes the import."""
from lab import *
import calendar, re
import cluster as programs

programs.WEIR = WEIR_0_5_0
c = Cluster(3).found()
vault = ROOT / "vault"
vault.mkdir()
c.fill(5)
c.must("backup", ROOT / "backup")
time.sleep(1)
c.must("gateway", "revoke", "shop")
revoked = time.time()
time.sleep(3)
programs.WEIR = WEIR if "--control" in sys.argv else WEIR_0_5_0
c.must("archive", "import", ROOT / "backup", f"file://{vault}", "--no-encryption")

programs.WEIR = WEIR
said = c.must("restore", f"file://{vault}", "--drill", ROOT / "drill")
print(said)
line = re.search(r"Backup of +(\S+)", said)
dated = calendar.timegm(time.strptime(line[1], "%Y-%m-%dT%H:%M:%SZ")) if line else 0
if dated <= revoked:
    finish("the restore does not date the archive after the revocation")
restore(c, f"file://{vault}")  # with --confirm-keys, since no key has been removed since that date
answer = c.write(b"after the revocation")
want(answer["outcome"] != "committed", f"the restore dates the archive {dated - revoked:.0f} s after a revocation that it lacks, and the revoked key commits")
finish(f"the revoked key gets {answer.get('reason')}")
