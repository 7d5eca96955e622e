// A worker for clients/conformance. At its first record it waits to be told to stop, and fails. The second time it returns.

import { once } from "node:events";
import { Client } from "../src/index.js";

const [logId, token, ...endpoints] = process.argv.slice(2);
let stops = 0;
await new Client({ endpoints, logId: logId!, token }).consume({
  consumer: "books",
  shard: 0,
  async apply({ records }, _, signal) {
    for (const { position } of records) {
      console.log(String(position));
      if (stops === 2) continue;
      await once(signal, "abort");
      console.log("stopped");
      if (++stops === 2) return;
      throw new Error("the transaction was rolled back");
    }
  },
});
