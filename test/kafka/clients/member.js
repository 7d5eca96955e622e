// A member of a group, which prints a line for each record.

import { readFileSync, writeSync } from "node:fs";
import kafkajs from "kafkajs";

const { BROKERS, GROUP, CA, LOGIN, TOKEN } = process.env;
const consumer = new kafkajs.Kafka({
  brokers: BROKERS.split(","),
  ssl: { ca: readFileSync(CA) },
  sasl: { mechanism: "plain", username: LOGIN, password: TOKEN },
  logCreator: () => ({ log }) => console.error(log.message, log.error ?? ""),
}).consumer({ groupId: GROUP, sessionTimeout: 6000, heartbeatInterval: 1000, maxWaitTimeInMs: 1000 });
await consumer.connect();
await consumer.subscribe({ topic: "weir" });
await consumer.run({ eachMessage: ({ message }) => writeSync(1, `${message.offset} ${message.key} ${message.value}\n`) });
