// Does the operations that test/timings times. Each is a line of JSON, and gets a line when it is done.

import { createInterface } from "node:readline";
import { randomBytes } from "node:crypto";
import { Client, Entry, Key } from "../src/index.js";

interface Operation {
  verb: "lookup" | "read" | "tail" | "write" | "writeOrdered";
  id: string;
  from: number;
  gateway?: string;
  since?: string;
  records: number;
  bytes: number;
}

const [logId, keyFile, ...endpoints] = process.argv.slice(2) as [string, string, ...string[]];
const client = new Client({ endpoints, logId, token: process.env["WEIR_TOKEN"] });
const writer = client.gateway(await Key.load(keyFile));

async function perform({ verb, id, from, gateway, since, records, bytes }: Operation): Promise<void> {
  const filter = { ...(gateway && { gateway }), ...(since && { since: new Date(since) }) };
  switch (verb) {
    case "lookup":
      if (!(await client.lookup(gateway!, id))) throw new Error(`${id} was not found`);
      return;
    case "read":
      while (records > 0) {
        const page = await client.read({ from, limit: Math.min(records, 10_000), ...filter });
        if (page.next === from) throw new Error(`the log ended ${records} records early`);
        [from, records] = [page.next, records - page.records.length];
      }
      return;
    case "tail":
      if (gateway || since) {
        for await (const page of client.tailFiltered({ from, ...filter })) if ((records -= page.records.length) <= 0) return;
      }
      for await (const _ of client.tail(from)) if (--records === 0) return;
      return;
    case "write":
    case "writeOrdered": {
      const all = randomBytes(records * bytes);
      await writer[verb](Array.from({ length: records }, (_, i) => new Entry(all.subarray(i * bytes, (i + 1) * bytes))));
    }
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  await perform(JSON.parse(line) as Operation);
  console.log("done");
}
client.close();
