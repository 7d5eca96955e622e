import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Endpoint } from "../src/endpoint.js";

test("a mistyped scheme sends no token in plain text", async (t) => {
  const tokens: unknown[] = [];
  const server = http.createServer((request, response) => {
    tokens.push(request.headers.authorization);
    response.writeHead(400).end(JSON.stringify({ reason: "malformed", message: "this port takes TLS; use an https:// URL" }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const endpoint = new Endpoint(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  t.after(() => endpoint.close());

  await assert.rejects(endpoint.call({ path: "/v1/records", token: "secret" }), /takes TLS/);
  assert.deepEqual(tokens, [undefined]);
});
