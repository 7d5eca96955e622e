"""v1 and v2 have Kafka ports. Only v3, which has none, has `archive_identity`. The consumer `books` is worked by `weir tail`, which reads the
archive at v3. While that worker is down, a Kafka client asks for the consumer's committed offset, as a monitor of lag does. It joins,
fetches and commits nothing. The consumer must not be listed as trimmed, and --skip-trimmed must skip nothing, since all is still served.

With --control no monitor asks.
"""
from lab import *
from confluent_kafka import Consumer, KafkaException, TopicPartition

cluster = Cluster(3)
vault, key, brokers = ROOT / "vault", ROOT / "archive.key", cluster[:2]
vault.mkdir()
recipient = cluster.must("archive", "keygen", key).strip()
for v in brokers:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster[2].configure(archive_identity=str(key))
cluster.found()
cluster.must("consumer", "add", "books", "--shards", 1)


def work(through):
    """The positions that a worker prints."""
    worker = spawn(WEIR, "tail", "--consumer", "books", env=cluster.env, stdout=open(ROOT / "printed", "w"))
    printed = lambda: [int(line.split()[0]) for line in (ROOT / "printed").read_text().splitlines()]
    need(wait(lambda: through in printed(), 30), f"the worker printed only {printed()}")
    worker.terminate(), worker.wait()
    return printed()


cluster.fill(5)
work(5)
cluster.fill(15)
cluster.must("archive", "set", f"file://{vault}", "--recipient", recipient)
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 15, "--yes").returncode == 0, 60, 1), "the trim failed")
need(cluster.whole() and wait(lambda: "idle" in cluster.must("consumer", "list"), 15), "the consumer is not idle")
if "--control" not in sys.argv:
    monitor = Consumer({"bootstrap.servers": brokers[0].kafka, "group.id": "books", "security.protocol": "SASL_PLAINTEXT", "log_level": 0,
                        "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token, "enable.auto.commit": False})
    try:
        print(monitor.committed([TopicPartition("weir-1", 0)], 20))
    except KafkaException as error:
        print(error)
    monitor.close()
want("trimmed" not in (listed := cluster.must("consumer", "list")), f"the consumer is listed as {listed.splitlines()[-1]}")
said = cluster.must("consumer", "resume", "books", "--skip-trimmed")
missed = sorted(set(range(6, 21)) - set(work(20)))
want(not missed, f"--skip-trimmed said '{said}', and the worker never got {missed}, which v3 serves")
finish("the worker got every record")
