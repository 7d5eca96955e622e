// A worker for clients/conformance. It keeps its cursor in memory, and prints what it applies and undoes.

import { Client } from "../src/index.js";

const [logId, token, ...endpoints] = process.argv.slice(2);
let stored: string | undefined;
await new Client({ endpoints, logId: logId!, token }).consume({
  consumer: "books",
  shard: 0,
  cursor: () => stored,
  apply({ records, cursor }) {
    for (const { position, id } of records) console.log(JSON.stringify({ position, id }));
    stored = cursor;
  },
  undo({ position, cursor }) {
    console.log(JSON.stringify({ position, undo: true }));
    stored = cursor;
  },
});
