"""A cluster of 0.6.0 moves to this release by the changelog's steps, one validator at a time, under overload. It takes two minutes.

It has trimmed history, a backup, two outboxes with a backlog, an encrypted archive and running consumers. Nothing may be lost,
skipped or doubled: in the log, the backup, the archive, the consumers' output, or a cluster that is restored afterwards.

--down keeps a voter down until the others are upgraded.
--five has five validators. --back moves one back, and forward again. --prune prunes the backup. --patient lets the level rise by itself.
"""
from lab import *
import cluster as library
import datetime

flag = lambda name: "--" + name in sys.argv
OLD = library.WEIR = WEIR_0_6_0
began = time.monotonic()
say = lambda *words: print(f"{time.monotonic() - began:5.1f}", *words, flush=True)
digest = lambda payload: hashlib.sha256(payload).digest()[:12]
facts = lambda r: (r["gateway"], r["id"], digest(base64.b64decode(r.get("payload") or "")), bool(r.get("void")))

cluster = Cluster(5 if flag("five") else 3, lab={"sync": "10ms", "mib_per_s": 1, "segment_bytes": 1 << 20, "index_span": 1024})
key, vault, backup = ROOT / "archive.key", f"file://{ROOT}/vault", ROOT / "backup"
(ROOT / "vault").mkdir()
recipient = subprocess.check_output([WEIR, "archive", "keygen", key], text=True, stderr=subprocess.DEVNULL).strip()
for v in cluster:
    v.configure(archive_identity=str(key))
cluster.found()
cluster.must("gateway", "keygen", "till", "--out", ROOT / "till.key")
cluster.must("gateway", "add", "till", "--key", ROOT / "till.key")


def background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


threading.excepthook = lambda failure: misses.append(f"a thread stopped: {failure.exc_value!r}")
seen, acked, answers, flooding, reading = [], {}, collections.Counter(), True, True


def read():
    while reading:
        code, page = random.choice(cluster).call(f"/v1/records?from={len(seen) + 1}&limit=1000")
        for r in page.get("records") or []:
            want(r["position"] == len(seen) + 1, f"a reader got {r['position']} after {len(seen)}")
            seen.append(facts(r))
        time.sleep(0.1)


def attempt(writes):
    """Those that are still to be sent."""
    results = random.choice(cluster).call(f"/v1/writes?epoch={cluster.epoch}" if cluster.epoch > 1 else "/v1/writes", {"writes": writes})[1].get("results") or []
    for w, r in zip(writes, results):
        answers[r.get("reason") or r["outcome"]] += 1
        if r["outcome"] == "committed":
            first = acked.setdefault(w["id"], (r["position"], w))[0]
            want(first == r["position"], f"{w['id']} was acknowledged at {first} and at {r['position']}")
        elif r["outcome"] == "invalid" and len(misses) < 5:
            misses.append(f"a write got {r}")
    return [w for w, r in zip(writes, results) if r["outcome"] in ("refused", "unknown")] if results else writes


def flood():
    while flooding:
        writes = [cluster.sign(new_id(), os.urandom(3000)) for _ in range(40)] + [w for _, w in random.sample(list(acked.values()), min(len(acked), 3))]
        while writes := attempt(writes):
            time.sleep(0.15)


boxes = [Outbox(cluster, name=name) for name in ("first", "second")]
sales, calling = {box: [] for box in boxes}, True


def put(box, reference, created, payload):
    link = http.client.HTTPConnection("127.0.0.1", box.port, timeout=20)
    try:
        link.request("PUT", "/v1/outbox/" + reference, payload, {"Authorization": "Bearer " + box.token, "Weir-Created": created})
    except OSError:
        return 0, {}
    return receive(link)


def call(box):
    while calling:
        if box.status().get("waiting", 0) > 400:
            time.sleep(0.1)
            continue
        for _ in range(20):
            sale = f"{box.folder.name}-{len(sales[box])}", datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds"), os.urandom(8000)
            while (answer := put(box, *sale))[0] in (0, 503):
                time.sleep(0.1)
            if not want(answer[0] in (200, 202), f"{sale[0]} got {answer}"):
                return
            sales[box].append(sale)


def start_boxes(program):
    for box in boxes:
        need(box.start(program=program, env={"WEIR_KEY": str(ROOT / "till.key")}), f"an outbox did not start: {box.last_words()}")
    time.sleep(1.1)
    return [background(call, box) for box in boxes]


def start_workers(program):
    return [spawn(program, "tail", "--consumer", "books", "--shard", shard, "--json", env=cluster.env | {"WEIR_TOKEN": token},
                  stdout=open(ROOT / f"shard-{shard}", "ab"), stderr=open(ROOT / f"shard-{shard}.txt", "ab")) for shard in range(2)]


def back_up_and_trim():
    through = len(seen) * 2 // 3
    cluster.must("backup", backup, *["--prune"] * flag("prune"), timeout=200)
    tries = []
    wait(lambda: tries.append(cluster.weir("trim", "--through", through, "--yes")) or tries[-1].returncode == 0, 90, 1)
    need(tries[-1].returncode == 0, f"a trim failed: {tries[-1].stderr}")
    say("backed up, and trimmed through", through, "of", len(seen), "at try", len(tries))


def move(v, program):
    v.alive() and v.stop(signal.SIGTERM)
    library.WEIR = program
    v.start()
    library.WEIR = WEIR
    if all(other.alive() for other in cluster):
        time.sleep(1)
        cluster.must("validator", "wait", cluster[(cluster.index(v) + 1) % len(cluster)].name, timeout=200)
    else:
        insist(wait(v.ready, 90), f"{v.name} did not come back: {v.last_words()}")
    say(v.name, "runs", program.name, "and the outboxes hold", [box.status().get("waiting") for box in boxes])
    time.sleep(2)


cluster.must("archive", "set", vault, "--recipient", recipient)
cluster.must("consumer", "add", "books", "--shards", 2, "--allow", "worker")
token = cluster.must("token", "add", "worker").strip()
workers = start_workers(OLD)
reader, floods, callers = background(read), [background(flood) for _ in range(8)], start_boxes(program=OLD)
need(wait(lambda: len(seen) > 1800, 90), "the load did not commit")
back_up_and_trim()
if flag("down"):
    cluster[-1].stop()

cluster.must("backup", backup, *["--prune"] * flag("prune"), timeout=200)
shutil.copytree(backup, ROOT / "copy")
library.WEIR = WEIR
cluster.must("verify", ROOT / "copy")
calling = False
for caller in callers:
    caller.join()
backlog = [box.status()["waiting"] for box in boxes]
say("the old outboxes stop with", backlog)
need_luck(all(backlog), "the outboxes have no backlog")
for box in boxes:
    box.stop(signal.SIGTERM)
calling = True
callers = start_boxes(program=WEIR)

for v in cluster:
    move(v, WEIR)
    if v is cluster[1]:
        back_up_and_trim()
        if flag("back"):
            move(v, OLD)
            need(cluster.whole(90), "the validator that went back is not current")
            move(v, WEIR)
level = lambda: cluster[0].status().get("format", {})
insist(wait(lambda: (flag("patient") or cluster.weir("upgrade", "finish")) and level().get("upgrade_complete"), 100, 1), f"the level did not rise: {level()}")
say("level", level()["level"])
for shard, worker in enumerate(workers):
    want(worker.poll() is None, f"an old worker ended: {(ROOT / f'shard-{shard}.txt').read_text()[-300:]}")
    worker.terminate()
    worker.wait()
back_up_and_trim()
workers = start_workers(WEIR)

flooding = calling = False
for thread in floods + callers:
    thread.join(60)
    insist(not thread.is_alive(), "a writer did not finish within 60 s")
insist(all(box.drained(60) for box in boxes), f"the outboxes did not drain: {[box.status() for box in boxes]}")
last = cluster.write(b"end")["position"]
insist(wait(lambda: len(seen) == last, 30), f"the reader stopped at {len(seen)} of {last}")
reading = False
reader.join()
say(last, "records;", dict(answers))
need(answers["over_capacity"] + answers["over_share"], "there was no overload")

places = collections.defaultdict(list)
for position, (_, _, payload, void) in enumerate(seen, 1):
    void or places[payload].append(position)
want(all(len(p) == 1 for p in places.values()), f"doubled: {[p for p in places.values() if len(p) > 1][:3]}")
want(all(seen[position - 1] == facts(w) for position, w in acked.values()), "an acknowledged write is not at its position")
for box, other in zip(boxes, reversed(boxes)):
    order = [places.get(digest(payload), [0])[0] for _, _, payload in sales[box]]
    want(all(order) and order == sorted(order), f"{order.count(0)} of an outbox's {len(order)} transfers are unpaid, or their order is wrong: {box.status()}")
    want(not box.status().get("problems"), f"an outbox has problems: {box.status()}")
    for sale, position in list(zip(sales[box], order))[::40]:
        code, answer = put(box, *sale)
        insist(code == 200 and answer["position"] == position, f"{sale[0]} is at {position}, and its repeat got {code} {answer}")


def compare(what, *flags, first=1):
    found = [json.loads(line) for line in cluster.must("read", "--json", *flags).splitlines()]
    first = first or found[0]["position"]
    want([(r["position"], facts(r)) for r in found] == list(enumerate(seen, 1))[first - 1:], f"{what} differs from what a reader saw: {len(found)} records of {last}")


def resend():
    writes = [w for _, w in list(acked.values())[::len(acked) // 100]]
    answers.clear()
    until = time.monotonic() + 60
    while (writes := attempt(writes)) and time.monotonic() < until:
        time.sleep(0.3)
    say("old writes were sent again:", dict(answers))
    insist(not writes, f"{len(writes)} old writes got no final answer when they were sent again")


def verify(*words):
    done = cluster.weir("verify", *words)
    want(done.returncode == 0, f"weir verify {words[0]} says: {done.stdout}")


resend()
cluster.must("backup", backup, "--repair")
verify(backup)
insist(cluster.whole(90), "a validator did not catch up")
verify("--cluster")
compare("the backup", "--backup", backup, *[] if flag("prune") else ["--from", 1], first=0 if flag("prune") else 1)
consumed = lambda: collections.Counter(json.loads(line)["position"] for shard in range(2) for line in open(ROOT / f"shard-{shard}") if line.endswith("\n"))
want(wait(lambda: len(consumed()) == last, 40, 1), f"the consumer skipped {sorted(set(range(1, last + 1)) - set(consumed()))[:5]}")
want(consumed().total() == len(consumed()), f"the consumer repeated {sorted(p for p, times in consumed().items() if times > 1)[:5]}")
cluster.must("archive", "status", "--wait", "1m")
verify(vault, "--identity", key)
compare("the archive", "--from", 1)
for process in workers + [box.process for box in boxes]:
    process.kill()
for v in cluster:
    v.configure(lab={})
restore(cluster, vault, "--identity", key)
resend()
compare("the restored log", first=0)
finish(f"{last} records, {sum(map(len, sales.values()))} of them from outboxes: none was lost, skipped or doubled")
