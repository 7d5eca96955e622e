"""A gateway's key is rotated, and its owner types the version into the key file in lower case. The Go client reads that,
and the TypeScript client must too. --control types it as `Key-Version`."""
from lab import *

library = NODE_LIBRARY
cluster = Cluster(3).found()
cluster.must("gateway", "keygen", "shop", "--out", ROOT / "second.key")
cluster.must("gateway", "rotate", "shop", "--key", ROOT / "second.key")
text = (ROOT / "second.key").read_text()
need("Key-Version: 2" in text, "the rotation noted no version")
(ROOT / "typed.key").write_text(text if "--control" in sys.argv else text.replace("Key-Version", "key-version"))
cluster.must("write", "--key", ROOT / "typed.key", "from Go")
done = subprocess.run(["node", "--input-type=module", "-e", """
const [library, url, path] = process.argv.slice(1);
const { Client, Entry, Key } = await import(library);
const client = new Client({ endpoints: [url] }), key = await Key.load(path), entry = new Entry("from TypeScript");
await client.gateway(key).write(entry, { signal: AbortSignal.timeout(10000) }).catch(() => {});
console.log(`version ${key.version}: ${entry.result.outcome} ${entry.result.reason ?? ""}`);
client.close();""", library, cluster[0].url, ROOT / "typed.key"], capture_output=True, text=True)
want("committed" in done.stdout, f"weir write commits with the key file, and the TypeScript client reads it as {done.stdout}{done.stderr[-200:]}")
finish("both clients write with the key file")
