"""A new Kafka group whose client picks its partitions handles positions 1 to 10. The log is trimmed through 50 before its first commit, which is refused,
but makes the consumer at the trim point. The next run goes on at 51 with no error, and no shard is `trimmed`.

With --control the group has committed once before the trim. --old runs release 0.5.0.
"""
from lab import *
from confluent_kafka import Consumer, TopicPartition

control = "--control" in sys.argv
if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
cluster = Cluster()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
cluster.fill(60)


def handle(count):
    """With the client's default settings, which commit what poll has returned."""
    client = Consumer({"bootstrap.servers": ",".join(v.kafka for v in cluster), "group.id": "fraud", "security.protocol": "SASL_PLAINTEXT",
                       "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token})
    client.assign([TopicPartition("weir-1", 0)])
    got, errors = [], []
    while len(got) < count and not errors and (message := client.poll(8)):
        errors.append(message.error()) if message.error() else got.append(int(dict(message.headers())["position"]))
    if count == 10:
        control and client.commit(asynchronous=False)
        cluster.must("trim", "--through", 50, "--yes")
    client.close()
    print("handled", got, "errors", errors)
    return got, errors


first, errors = handle(10)
print(cluster.must("consumer", "list"))
second, more = handle(60)
need(errors or more or first and second, "the client got no records")
missed = [p for p in range(min(first, default=61), max(second, default=0)) if p not in first + second]
want(not missed, f"the group handled {first[:1]} to {first[-1:]}, and went on at {second[:1]}, so it never got {len(missed)} records; poll's errors: {errors + more}")
finish("the group skipped nothing")
