"""A reader takes the output of `weir tail --gateway shop --rewind --json`, and does as docs/cli.md says: when the positions go back,
it undoes what it had there. After a restore it must hold the log, or the tail must stop. --control has no filter."""
from lab import *

pick = [] if "--control" in sys.argv else ["--gateway", "shop"]
cluster = Cluster(3).found()
cluster.must("gateway", "add", "other", cluster.must("gateway", "keygen", "other", "--out", ROOT / "other.key").strip())
put = lambda word, count, *key: cluster.must("write", "--ordered", *key, input="".join(f"{word}-{i}\n" for i in range(count)))
out = ROOT / "tail.txt"
put("kept", 10)
cluster.must("backup", ROOT / "backup")
put("undone", 10)
tail = spawn(WEIR, "tail", "--from", "1", "--rewind", "--json", *pick, env=cluster.env, stdout=open(out, "w"), stderr=subprocess.DEVNULL)
need(wait(lambda: out.read_text().count("\n") == 20, 10), "the tail did not start")
restore(cluster, ROOT / "backup")
put("new", 15, "--key", ROOT / "other.key")
put("new", 5)
if wait(lambda: '"position":30' in out.read_text() or tail.poll() is not None, 30) and tail.poll() == 8:
    finish("the tail stopped with exit code 8")
books, seen = {}, [json.loads(line) for line in out.read_text().splitlines()]
for line in seen:
    books = {at: id for at, id in books.items() if at < line["position"]} | ({line["position"]: line["id"]} if "id" in line else {})
log = {r["position"]: r["id"] for r in records(cluster, *pick)}
want(books == log, f"the positions never went back ({[line['position'] for line in seen][18:22]}), so the reader keeps {len(books.items() - log.items())} records that the restore undid")
finish("the reader holds the log's records")
