// The named readers of the log, and how far behind each is.

import { byId, element, setChildren } from "./dom.js";
import { age, count } from "./format.js";

const describeStates = (states) => Object.entries(states).map(([state, shards]) => `${shards} ${state}`).join(", ");

export function showConsumers(consumers = []) {
  byId("consumers-card").hidden = consumers.length === 0;
  setChildren(byId("consumers").tBodies[0], consumers.map((consumer) => element("tr", "",
    element("td", "", consumer.name),
    element("td", "", describeStates(consumer.states) + (consumer.hold_retention ? "; retention waits" : "")),
    element("td", "number", count(consumer.lag)),
    element("td", "number", age(1000 * consumer.lag_seconds)))));
}
