// A scripted validator, for answers that a real cluster cannot be made to give.

import { once } from "node:events";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import type { WriteJson } from "../src/api.js";
import { Client, type Config, Key } from "../src/index.js";

export const LOG_ID = "0f1e2d3c-4b5a-4978-8796-a5b4c3d2e1f0";
export const key = Key.fromSecret(Buffer.alloc(32, 7), { gateway: "shop" });

export interface Seen {
  url: URL;
  headers: http.IncomingHttpHeaders;
  body: string;
  bytes: number;
  writes: WriteJson[];
}

/** Returns the JSON of the answer, or nothing if it sees to the response itself. */
export type Script = (seen: Seen, response: http.ServerResponse) => unknown;

export const commitAll: Script = ({ writes }) => ({ results: writes.map((_, i) => ({ outcome: "committed", position: i + 1 })) });

export const cursorAt = (position: number, epoch = 1) => `${position}.4.${epoch}.${LOG_ID.replaceAll("-", "")}`;

/** The end of a page, or a line that says how far a tail has looked. */
export const endAt = (next: number, last: number) => ({ next, last, cursor: cursorAt(next - 1) });

export const recordAt = (position: number) => ({ position, cursor: cursorAt(position), gateway: "shop", id: LOG_ID, payload: "aGk=", signature: "" });

/** Starts a validator that answers /v1/info and check-ins itself, and everything else by the script. */
export async function fake(t: TestContext, script: Script): Promise<{ url: string; seen: Seen[]; checkIns: string[]; stop(): void }> {
  const seen: Seen[] = [];
  const checkIns: string[] = [];
  const server = http.createServer(async (request, response) => {
    const url = new URL(request.url ?? "", "http://fake");
    const body = await text(request).catch(() => "");
    let answer: unknown = { log_id: LOG_ID, epoch: 1, signatures: "ed25519", validator: "v1", version: "test" };
    response.setHeader("Weir-Epoch", 1);
    if (url.pathname === "/v1/check-in") {
      checkIns.push(body);
    } else if (url.pathname !== "/v1/info") {
      const now = { url, headers: request.headers, body, bytes: body.length, writes: body ? JSON.parse(body).writes : [] };
      seen.push(now);
      answer = await script(now, response);
    }
    if (answer) response.end(JSON.stringify(answer));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const stop = () => server.close().closeAllConnections();
  t.after(stop);
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, seen, checkIns, stop };
}

/** Starts a fake validator, and a client of it. */
export async function connect(t: TestContext, script: Script, config: Partial<Config> = {}) {
  const validator = await fake(t, script);
  const client = new Client({ endpoints: [validator.url], logId: LOG_ID, token: "secret", ...config });
  t.after(() => client.close());
  return { ...validator, client, gateway: client.gateway(key) };
}
