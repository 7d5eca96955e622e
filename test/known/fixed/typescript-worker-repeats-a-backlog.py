"""A TypeScript worker whose `apply` is synchronous saves no cursor while it has a backlog, so it loses its lease and applies the same records again and again.

The worker is alone, and nothing fails. It takes 8 ms for each of 4,000 records, so each page takes well under the lease of 5 s.
--control has it take the same time with an `await`.
"""
from lab import *

RECORDS = 4000
subprocess.run("test -x node_modules/.bin/tsc || npm ci --prefer-offline", shell=True, cwd="clients/typescript", capture_output=True)
tool("clients/typescript/node_modules/.bin/tsc", "-p", "clients/typescript", "--outDir", ROOT / "client")
(ROOT / "package.json").write_text('{"type": "module"}')
(ROOT / "worker.js").write_text("""
import { writeSync } from "node:fs";
import { Client } from "./client/src/index.js";
const [mode, logId, token, ...endpoints] = process.argv.slice(2);
await new Client({ endpoints, logId, token }).consume({
  consumer: "books", shard: 0,
  apply({ records }) {
    writeSync(1, records.map((record) => record.position).join(" ") + "\\n");
    if (mode === "await") return new Promise((done) => setTimeout(done, 8 * records.length));
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 8 * records.length); // as a synchronous database would
  },
});
""")
cluster = Cluster().found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.must("write", "--new-job", input="".join(f"pay {i}\n" for i in range(RECORDS)))
mode = "await" if "--control" in sys.argv else "block"
worker = spawn("node", ROOT / "worker.js", mode, cluster.log_id, cluster.token, *(v.url for v in cluster), stdout=open(ROOT / "applied", "w"))


def applied():
    return collections.Counter(map(int, (ROOT / "applied").read_text().split()))


began = time.monotonic()
wait(lambda: RECORDS in applied(), 60, 0.5)
need(worker.poll() is None and applied(), "the worker did not run")
times, largest = applied(), max(len(line.split()) for line in (ROOT / "applied").read_text().splitlines())
print(cluster.must("consumer", "list"))
want(max(times.values()) == 1, f"in {time.monotonic() - began:.0f} s, with no fault, the worker applied record 1 {times[1]} times and got as far as {max(times)} of {RECORDS}; "
     f"its longest page took {largest * 0.008:.1f} s")
finish(f"the worker applied {len(times)} records once each")
