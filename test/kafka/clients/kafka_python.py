"""A member of a group, with kafka-python. It prints a line for each record."""

import logging
import os

from kafka import KafkaConsumer

logging.basicConfig()
consumer = KafkaConsumer(
    "weir",
    bootstrap_servers=os.environ["BROKERS"],
    group_id=os.environ["GROUP"],
    security_protocol="SASL_SSL",
    ssl_cafile=os.environ["CA"],
    sasl_mechanism="PLAIN",
    sasl_plain_username=os.environ["LOGIN"],
    sasl_plain_password=os.environ["TOKEN"],
    session_timeout_ms=6000,
    heartbeat_interval_ms=1000,
)
for message in consumer:
    os.write(1, b"%d %s %s\n" % (message.offset, message.key, message.value))
