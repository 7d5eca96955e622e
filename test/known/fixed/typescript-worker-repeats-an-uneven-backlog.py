"""A TypeScript worker whose synchronous `apply` is quick for some records and slow for others applies the same records without end.

The worker is alone, and nothing fails. It passes over 100 notes, and takes 25 ms for each of the 500 payments that follow.
--control puts no notes first, so that every record costs the same. --await-first does too, but has `apply` await something before its synchronous work.
--sudden puts 20,000 notes first.
"""
from lab import *

NOTES, PAYMENTS = 0 if {"--control", "--await-first"} & set(sys.argv) else 100, 500
if sudden := "--sudden" in sys.argv:
    NOTES = 20_000
subprocess.run("test -x node_modules/.bin/tsc || npm ci --prefer-offline", shell=True, cwd="clients/typescript", capture_output=True)
tool("clients/typescript/node_modules/.bin/tsc", "-p", "clients/typescript", "--outDir", ROOT / "client")
(ROOT / "package.json").write_text('{"type": "module"}')
(ROOT / "worker.js").write_text("""
import { writeSync } from "node:fs";
import { Client } from "./client/src/index.js";
const [mode, logId, token, ...endpoints] = process.argv.slice(2);
function book({ records }) {
  for (const record of records) {
    if (!Buffer.from(record.payload).toString().startsWith("pay")) continue;
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 25); // as a synchronous database would
    writeSync(1, record.position + "\\n");
  }
}
const apply = mode === "plain" ? book : (page) => new Promise((done) => setTimeout(done, 2)).then(() => book(page));
await new Client({ endpoints, logId, token }).consume({ consumer: "books", shard: 0, apply });
""")
cluster = Cluster().found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.must("write", "--new-job", *["--ordered"] * sudden, input="".join(f"note {i}\n" for i in range(NOTES)) + "".join(f"pay {i}\n" for i in range(PAYMENTS)))
mode = "await" if "--await-first" in sys.argv else "plain"
worker = spawn("node", ROOT / "worker.js", mode, cluster.log_id, cluster.token, *(v.url for v in cluster), stdout=open(ROOT / "applied", "w"))
time.sleep(50)
times = collections.Counter(map(int, (ROOT / "applied").read_text().split()))
need(worker.poll() is None and times, "the worker did not run")
print(cluster.must("consumer", "list", "books"))
position, most = times.most_common(1)[0]
want(most == 1, f"in 50 s, with no fault, the worker made {times.total()} payments for {len(times)} records, and applied position {position} {most} times")
need(len(times) == PAYMENTS, f"the worker applied only {len(times)} records")
finish(f"the worker applied {len(times)} records once each")
