"""A reader with no epoch gets an EpochError if a recovery reused a position before its start (G9).

A reader has stored position 21 after two pages of ten. A restore gives 6 to 20 to other records. The restarted program first pages through
the log for another purpose, and the reader then resumes on the same client. With --control those other pages hold seven records."""
from lab import *

cluster = Cluster(1).found()
cluster.fill(5)
cluster.must("backup", ROOT / "backup")
cluster.fill(15)
restore(cluster, ROOT / "backup")
cluster.fill(25)
program = f"""
import {{ Client }} from "{NODE_LIBRARY}";
const weir = new Client({{ endpoints: ["{cluster[0].url}"], token: "{cluster.token}" }});
for (let page = {{ next: 1, last: 1 }}; page.next <= page.last; ) page = await weir.read({{ from: page.next, limit: {7 if "--control" in sys.argv else 10} }});
console.log(await weir.read({{ from: 21, limit: 10 }}).then((page) => page.records.length + " records", (error) => error.constructor.name));
process.exit(0);
"""
done = subprocess.run(["node", "--input-type=module"], input=program, capture_output=True, text=True, timeout=60)
need(done.returncode == 0, done.stderr[-300:])
want(done.stdout.strip() == "EpochError", f"positions 6 to 20 were given out again, and a reader that resumed at 21 got {done.stdout} and no error")
finish("the reader was told of the restore")
