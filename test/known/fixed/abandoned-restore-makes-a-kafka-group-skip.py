"""A Kafka group undoes two records for a restore, which is then given up. The old data folders are started again on hosts that keep nothing of it,
as when it ran on others. The group must get those records again, or be stopped until it has been moved back.

Its client names the restore's epoch only if it gets no record otherwise. With --assign it picks its own partition."""
from lab import *
from confluent_kafka import Consumer, TopicPartition

cluster = Cluster(3)
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
cluster.must("consumer", "add", "books", "--shards", 1)
books, user = [], "weir"


def work(*payloads):
    """Writes, and runs a client until it has handled the last of those. Whether it got there."""
    need(all(cluster.write(p.encode())["outcome"] == "committed" for p in payloads), "a write failed")
    client = Consumer({"bootstrap.servers": ",".join(v.kafka for v in cluster), "group.id": "books", "security.protocol": "SASL_PLAINTEXT",
                       "sasl.mechanism": "PLAIN", "sasl.username": user, "sasl.password": cluster.token})
    client.assign([TopicPartition("weir-1", 0)]) if "--assign" in sys.argv else client.subscribe(["weir-1"])
    while books[-1:] != [payloads[-1]] and (message := client.poll(30)) is not None and not message.error():
        books.append(message.value().decode())
    client.close()
    need(message is not None, "the client got neither a record nor an error")
    return books[-1] == payloads[-1]


def move_back():
    need(wait(lambda: cluster.weir("consumer", "resume", "books", "--from", 4).returncode == 0, 30), "the group could not be moved")


need(work("a", "b", "c"), "the group did not run")
cluster.must("backup", ROOT / "backup")
need(work("d", "e"), "the group did not run")
need(wait(lambda: cluster[0].call("/v1/consumers")[1]["consumers"][0]["states"].get("idle"), 30), "the group kept its shard")

for v in cluster:
    v.stop(signal.SIGTERM)
    v.data.rename(v.folder / "aside")
    v.data.mkdir()
restore(cluster, ROOT / "backup")
while cluster.weir("consumer", "resume", "books", "--position", len(books), "--epoch", 1).returncode != 0:
    books.pop()
if not work("undone"):
    user += f",epoch:{cluster.epoch}"
    need(work("undone too"), "the group did not run in the restored log")
del books[3:]  # all that it has had of the restore, which is now given up

for v in cluster:
    v.stop(signal.SIGTERM)
    shutil.rmtree(v.data)
    (v.folder / "aside").rename(v.data)
    shutil.rmtree(f"{v.data}-host", ignore_errors=True)
    v.configure(runtime_dir=f"/dev/shm/rebooted-{v.name}")
for v in cluster:
    v.start()
need(cluster.whole(), "the old folders did not come up")
cluster.epoch = cluster[0].call("/v1/info")[1]["epoch"]
if not work("f"):
    move_back()
    user = f"epoch:{cluster.epoch}"
    want(work("g"), "the group did not go on once it had been moved back")
want(books[:6] == list("abcdef"), f"the log holds {list(times_in_log(cluster))}, and the group, which met no error, holds {books}")
finish(f"the group holds {books}")
