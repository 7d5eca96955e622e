"""A TypeScript worker looks at its signal between records, and returns if that has aborted, which docs/consumers.md calls safe. It gets
SIGTERM in the middle of a page, aborts `consume`, and is started again. There is no fault. It must get every record.

With --control it throws instead of returning. --client=COMMIT takes the client from that commit, such as cb79c469.
"""
from lab import *

RECORDS = 1000
cluster = Cluster(1).found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.must("write", "--job", "pay", "--created", time.strftime("%FT%TZ", time.gmtime()), input="".join(f"pay {i}\n" for i in range(RECORDS)))
source = pathlib.Path("clients/typescript").resolve()
for commit in (word.partition("=")[2] for word in sys.argv if word.startswith("--client=")):
    subprocess.run(f"git archive {commit} clients/typescript | tar -x -C {ROOT}", shell=True, check=True)
    (ROOT / "clients/typescript/node_modules").symlink_to(source / "node_modules")
    source = ROOT / "clients/typescript"
tool("clients/typescript/node_modules/.bin/tsc", "-p", source, "--outDir", ROOT / "client")
(ROOT / "package.json").write_text('{"type": "module"}')
(ROOT / "worker.js").write_text("""
import { Client } from "./client/src/index.js";
const [style, logId, token, ...endpoints] = process.argv.slice(2).map((word) => word.trim());
const stopping = new AbortController();
process.on("SIGTERM", () => stopping.abort());
await new Client({ endpoints, logId, token }).consume({
  consumer: "books", shard: 0,
  async apply({ records }, _, signal) {
    for (const { position } of records) {
      if (style === "throws") signal.throwIfAborted();
      if (signal.aborted) return;
      console.log(String(position));
      if (position >= 300 && position < 400) await new Promise((done) => setTimeout(done, 120)); // its store is slow for a while
    }
  },
}, { signal: stopping.signal }).catch(() => process.exit(0));
""")
start = lambda: spawn("node", ROOT / "worker.js", "throws" if "--control" in sys.argv else "returns", cluster.log_id, " " + cluster.token, *(v.url for v in cluster), stdout=open(ROOT / "handled", "a"))
worker = start()
handled = lambda: set(map(int, (ROOT / "handled").read_text().split()))
need(wait(lambda: 300 in handled(), 40), "the worker did not start")
worker.terminate(), worker.wait(20)
start()
need(wait(lambda: RECORDS in handled(), 60), "the worker did not reach the end")
time.sleep(2)
missed = sorted(set(range(1, RECORDS + 1)) - handled())
want(not missed, f"the worker never got {len(missed)} records, {missed[:1]} to {missed[-1:]}, and its consumer is listed as: {cluster.must('consumer', 'list').splitlines()[-1]}")
finish("the worker got every record")
