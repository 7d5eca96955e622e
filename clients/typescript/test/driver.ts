// This client's driver for clients/conformance, where driver_test.go defines the requests.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import * as weir from "../src/index.js";
import { Crowd } from "./crowd.js";

interface EntryJson {
  id?: string;
  payload: string | null;
  legs?: string[];
  void?: boolean;
  reference?: string;
  created?: string;
  in_doubt?: boolean;
  never_sent?: boolean;
}

interface Request {
  op: string;
  deadline_ms: number;
  background?: boolean;
  endpoints: string[];
  token?: string;
  ca_file?: string;
  key_file: string;
  log_id: string;
  epoch: number;
  timeout_ms?: number;
  entries: EntryJson[];
  cursor?: string;
  from?: number;
  limit?: number;
  min_position?: number;
  id: string;
  gateway?: string;
  created_since?: string;
  undated?: string;
}

interface Response {
  failure?: string;
  message?: string;
  epoch?: number;
  entries?: object[];
  records: object[];
  cursor?: string;
  next?: number;
  last?: number;
  undated?: number;
  views?: string[][];
}

const WRITES = { write: "write", try_write: "tryWrite", write_ordered: "writeOrdered", try_write_ordered: "tryWriteOrdered" } as const;

let key: weir.Key;
let client: weir.Client;
let gateway: weir.Gateway;
let crowd: Crowd;
const known = new Map<string | undefined, weir.Entry>();

function toEntry({ id, payload, legs = [], in_doubt, never_sent, reference, created, void: isVoid }: EntryJson): weir.Entry {
  if (reference) id = weir.deriveId(reference, new Date(created!));
  if (isVoid) return weir.Entry.void(id!);
  const bytes = Buffer.from(payload ?? "", "base64");
  let entry = known.get(id);
  if (!entry?.payload.equals(bytes) || legs.length + entry.legs.length > 0) {
    entry = new weir.Entry(bytes, { id, legs: legs.map((leg) => Buffer.from(leg, "base64")), inDoubt: never_sent ? false : in_doubt });
  }
  known.set(entry.id, entry);
  return entry;
}

const filterOf = ({ gateway, created_since, undated }: Request): weir.Filter => ({
  gateway,
  createdSince: created_since ? new Date(created_since) : undefined,
  includeUndated: undated === "include",
  countUndated: undated === "count",
});

async function call(request: Request, response: Response): Promise<void> {
  const { op, cursor, from, epoch, limit } = request;
  const options = { signal: AbortSignal.timeout(request.deadline_ms) };
  switch (op) {
    case "open": {
      const { endpoints, token, ca_file } = request;
      const tls = ca_file ? { ca: readFileSync(ca_file) } : undefined;
      client = new weir.Client({ endpoints, token, epoch, tls, logId: request.log_id, timeoutMs: request.timeout_ms });
      key = await weir.Key.load(request.key_file);
      gateway = client.gateway(key);
      return;
    }
    case "write":
    case "try_write":
    case "write_ordered":
    case "try_write_ordered": {
      const entries = request.entries.map(toEntry);
      return gateway[WRITES[op]](entries, options).finally(() => {
        response.entries = entries.map(entryJson);
      });
    }
    case "read": {
      const page = await client.read({ cursor, from, epoch, limit, minPosition: request.min_position, ...filterOf(request) }, options);
      Object.assign(response, page, { records: page.records.map(recordJson) });
      return;
    }
    case "lookup":
    case "lookup_own": {
      const record = await (op === "lookup" ? client.lookup(key.gateway, request.id, options) : gateway.lookup(request.id, options));
      if (record) response.records.push(recordJson(record));
      else response.failure = "not_found";
      return;
    }
    case "verify": {
      const record = (await client.lookup(key.gateway, request.id, options))!;
      if (request.entries) record.payload = Buffer.from(request.entries[0]!.payload!, "base64");
      if (!(await client.verify(record, key.publicKey(), options))) response.failure = "forged";
      return;
    }
    case "tail":
      for await (const record of client.tail(cursor ?? from, { ...options, epoch })) {
        Object.assign(response, { epoch: record.epoch, cursor: record.cursor });
        if (response.records.push(recordJson(record)) === limit) break;
      }
      return;
    case "follow":
      for await (const page of client.tailFiltered({ cursor: request.cursor, ...filterOf(request) }, options)) {
        response.records.push(...page.records.map(recordJson));
        response.undated = (response.undated ?? 0) + page.undated;
        if (page.next > page.last) break;
      }
      return;
    case "kept_through":
      response.last = await client.keptThrough(request.epoch, options);
      return;
    case "crowd": {
      crowd = new Crowd(client, gateway, options);
      const { entries, views } = await crowd.run();
      Object.assign(response, { entries: entries.map(entryJson), views });
      return;
    }
    case "disperse":
      crowd.dispersing = true;
      return;
    case "accept_epoch":
      client.acceptEpoch(request.epoch);
  }
}

const entryJson = ({ id, payload, legs, inDoubt, epoch, result, voided }: weir.Entry) => ({
  legs: legs.map((leg) => leg.toString("base64")),
  id,
  voided,
  epoch,
  payload: payload.toString("base64"),
  in_doubt: inDoubt,
  result: { ...result, retry_after_ms: result.retryAfterMs },
});

const recordJson = (record: weir.LogRecord) => ({
  ...record,
  key_version: record.keyVersion,
  payload: record.payload.toString("base64"),
  signature: record.signature.toString("base64"),
});

function classify(error: unknown): string {
  if (error instanceof weir.EpochError) return "new_epoch";
  if (error instanceof weir.WrongLogError) return "wrong_log";
  if (error instanceof weir.WriteError) return "uncommitted";
  if (error instanceof weir.ApiError) return error.reason;
  return error instanceof weir.UnreachableError ? "unreachable" : "other";
}

async function answer(request: Request): Promise<Response> {
  const response: Response = { records: [] };
  await call(request, response).catch((error: unknown) => {
    Object.assign(response, { failure: classify(error), message: String(error) });
    if (error instanceof weir.EpochError) Object.assign(response, { known: error.known, epoch: error.now, cursor: error.resume?.cursor, last: error.resume?.position });
  });
  return response;
}

const background: Promise<Response>[] = [];
for await (const line of createInterface({ input: process.stdin })) {
  const request = JSON.parse(line) as Request;
  const response = request.op === "join" ? background.shift()! : answer(request);
  if (request.background) background.push(response);
  console.log(JSON.stringify(request.background ? {} : await response));
}
