"""A member of a group, which prints a line for each record."""

import os
import sys

from confluent_kafka import Consumer

consumer = Consumer({
    "bootstrap.servers": os.environ["BROKERS"],
    "group.id": os.environ["GROUP"],
    "security.protocol": "SASL_SSL",
    "ssl.ca.location": os.environ["CA"],
    "sasl.mechanism": "PLAIN",
    "sasl.username": os.environ["LOGIN"],
    "sasl.password": os.environ["TOKEN"],
    "session.timeout.ms": 6000,
    "heartbeat.interval.ms": 1000,
})
consumer.subscribe(["weir"])
while True:
    message = consumer.poll()
    if message.error():
        print(message.error(), file=sys.stderr)
    else:
        os.write(1, b"%d %s %s\n" % (message.offset(), message.key(), message.value()))
