// A worker for clients/conformance. At its first record it waits to be told to stop, and fails.

import { once } from "node:events";
import { Client } from "../src/index.js";

const [logId, token, ...endpoints] = process.argv.slice(2);
let stopped = false;
await new Client({ endpoints, logId: logId!, token }).consume({
  consumer: "books",
  shard: 0,
  async apply({ records }, _, signal) {
    for (const { position } of records) {
      console.log(String(position));
      if (stopped) continue;
      await once(signal, "abort");
      stopped = true;
      console.log("stopped");
      throw new Error("the transaction was rolled back");
    }
  },
});
