"""A kafkajs member has read five records, and seeks to the beginning with offset -2, which is how kafkajs's own `resetOffsets` does it.
A seek there is a commit. The records must come again.

With --control it seeks to offset 0. --old runs release 0.5.0.
"""
from lab import *

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
cluster, address = Cluster(1), f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": address})
cluster.found()
cluster.fill(5)
spawn("node", "-e", """
const [broker, password, offset] = process.argv.slice(1).map((word) => word.trim());
const kafka = new (require("kafkajs").Kafka)({ brokers: [broker], sasl: { mechanism: "plain", username: "weir", password }, logLevel: 2 });
const consumer = kafka.consumer({ groupId: "fraud", maxWaitTimeInMs: 200 });
let sought = false;
consumer.subscribe({ topic: "weir-1", fromBeginning: true }).then(() => consumer.run({
  async eachMessage({ topic, partition, message }) {
    console.log(message.offset);
    if (message.offset === "5" && !sought) setTimeout(() => (consumer.seek({ topic, partition, offset }), console.log("sought")), 2000);
    sought ||= message.offset === "5";
  },
}));
""", address, " " + cluster.token, "0" if "--control" in sys.argv else " -2", cwd="test/kafka/clients", stdout=open(ROOT / "said", "w"))
after = lambda: [line for line in (ROOT / "said").read_text().partition("sought")[2].splitlines() if line.isdigit()]  # kafkajs logs there too
need(wait(lambda: "sought" in (ROOT / "said").read_text(), 40), f"the member said {(ROOT / 'said').read_text()}")
want(wait(lambda: after() == list("12345"), 30), f"after a seek to the beginning the member said only {after()}")
finish(f"after its seek the member said {after()}")
