"""Two readers share a client, and name no epoch. Each must be told of a restore that has reused its positions.

Both have stored position 21, and a restore gives 6 to 20 to other records. After a restart one handles its EpochError before
the other has begun. With --page the first instead reads 20 records from the start, and stops there.
With --control the other names the epoch of its position."""
from lab import *

cluster = Cluster(1).found()
cluster.fill(5)
cluster.must("backup", ROOT / "backup")
cluster.fill(15)
restore(cluster, ROOT / "backup")
cluster.fill(25)
first = "{ from: 1, limit: 20 }" if "--page" in sys.argv else "{ from: 21 }"
program = f"""
import {{ Client }} from "{NODE_LIBRARY}";
const weir = new Client({{ endpoints: ["{cluster[0].url}"], token: "{cluster.token}" }});
await weir.read({first}).catch((risen) => weir.acceptEpoch(risen.now));
const other = weir.read({{ from: 21, epoch: {1 if "--control" in sys.argv else 0} }});
console.log(await other.then((page) => page.records.length + " records", (error) => error.constructor.name));
process.exit(0);
"""
done = subprocess.run(["node", "--input-type=module"], input=program, capture_output=True, text=True, timeout=60)
need(done.returncode == 0, done.stderr[-300:])
want(done.stdout.strip() == "EpochError", f"positions 6 to 20 were given out again, and the second reader resumed at 21 with {done.stdout.strip()} and no error")
finish("both readers were told of the restore")
