import { FIRST_EPOCH, type Page, type PageJson, type ReadRecord, type RecordJson } from "./api.js";
import type { Cluster } from "./cluster.js";
import type { Bearer, Endpoint } from "./endpoint.js";
import { EpochError, GapError, permanent, StrangerError, WrongLogError } from "./errors.js";
import type { FilterParameters } from "./filter.js";
import { asEpochError, type Start, startAfter, startParameters, toPage } from "./pages.js";
import { STRANGER_ROUNDS } from "./endpoints.js";
import { onAbort, pauseAfterRound } from "./wait.js";

const MAX_GATHERED = 10_000;
const OLDEST: Start = { cursor: undefined, from: 0, epoch: 0 };

export async function* recordsOf(pages: AsyncIterable<Page>, signal: AbortSignal | undefined): AsyncGenerator<ReadRecord, void> {
  for await (const page of pages) {
    for (const record of page.records) {
      signal?.throwIfAborted();
      yield record;
    }
  }
}

/** Reads a record, or a line that says how far a filtered tail has looked. */
function parseLine(line: string): PageJson {
  const json = JSON.parse(line) as (RecordJson & { last?: number }) | PageJson;
  return "next" in json ? json : { records: [json], next: json.position + 1, last: json.last ?? json.position, cursor: json.cursor };
}

/** Joins the records that arrived together, since a page costs more to deliver than a record to decode. */
async function* pagesOf(arrivals: AsyncIterable<string[]>): AsyncGenerator<PageJson, void> {
  let newest = 0; // only some lines tell where the log ends
  for await (const lines of arrivals) {
    const pages: PageJson[] = [];
    try {
      for (const line of lines) {
        const [last, page] = [pages.at(-1), parseLine(line)];
        page.last = newest = Math.max(newest, page.last);
        if (last?.records && page.records && page.next === last.next + 1 && history(page) === history(last)) {
          last.records.push(...page.records);
          page.records = last.records;
          pages.pop();
        }
        pages.push(page);
      }
    } finally {
      yield* pages; // also those before a line that cannot be read
    }
  }
}

/** A cursor without its position. */
const history = ({ cursor }: PageJson) => cursor?.slice(cursor.indexOf("."));

/** See Client.tail. */
export async function* tail(
  cluster: Cluster,
  start: Start,
  filter: FilterParameters,
  token: Bearer | undefined,
  signal: AbortSignal | undefined,
): AsyncGenerator<Page, void> {
  const { endpoints } = cluster;
  let fromOldest = start.from === 0 && !filter; // until it has had a record
  await endpoints.ready(signal);
  for (let onlyStrangers = 0; ; ) {
    const failures: unknown[] = [];
    let served = false;
    for (const { endpoint, best, begin, heard, leave } of endpoints.round()) {
      const request = begin(signal);
      try {
        if (fromOldest && start.from === 0) start = await oldestAt(cluster, endpoint, token, request.signal);
        // A tail that begins in the first epoch outlasts a later one.
        if (start.bare) start = { ...start, bare: (await cluster.meet(endpoint, request.signal)).epoch !== FIRST_EPOCH };
        for await (const page of follow(cluster, endpoint, start, filter, token, request.signal, heard)) {
          start = startAfter(page.cursor);
          served = true;
          fromOldest = false;
          heard();
          yield page;
        }
        served = true;
        if (!best && Math.random() < 0.5) break; // most likely the log is idle, which must not drive a tail far away
      } catch (error) {
        signal?.throwIfAborted();
        if (fromOldest && error instanceof EpochError) { // it has read nothing that could be undone
          start = OLDEST;
          continue;
        }
        if (permanent(error)) throw error;
        failures.push(error);
        if (!request.signal.aborted) leave(error);
      } finally {
        request.end(!request.signal.aborted);
      }
    }
    // One name may stand for several turns, so each of them must agree.
    const all = (kind: typeof GapError | typeof StrangerError) => !served && failures.length > 0 && failures.every((error) => error instanceof kind);
    if (all(GapError)) throw failures[0];
    onlyStrangers = all(StrangerError) ? onlyStrangers + 1 : 0;
    if (onlyStrangers === STRANGER_ROUNDS) throw new WrongLogError(failures[0] as StrangerError);
    if (!served) await pauseAfterRound(signal);
  }
}

/** Fixes where a tail starts. If it asked for the oldest record at each connection, it could pass a trim unawares. */
async function oldestAt(cluster: Cluster, endpoint: Endpoint, token: Bearer | undefined, signal: AbortSignal): Promise<Start> {
  const { logId } = await cluster.meet(endpoint, signal);
  const json = await endpoint.call<PageJson>({ path: "/v1/records", query: { limit: 1 }, token, logId, signal, timeoutMs: cluster.endpoints.timeoutMs });
  const { next, records, epoch } = toPage(json, logId, OLDEST, undefined);
  return { cursor: undefined, from: next - records.length, epoch };
}

/** Yields one validator's records, and returns once it has sent none for the timeout. */
async function* follow(
  cluster: Cluster,
  endpoint: Endpoint,
  start: Start,
  filter: FilterParameters,
  token: Bearer | undefined,
  caller: AbortSignal | undefined,
  onProgress: () => void,
): AsyncGenerator<Page, void> {
  // Positions mean nothing in another log, such as one founded at the same address.
  const info = await cluster.meet(endpoint, caller);
  caller?.throwIfAborted();

  const stream = new AbortController();
  const stop = () => stream.abort();
  const forget = onAbort(caller, stop);
  let quiet = setTimeout(stop, cluster.endpoints.timeoutMs);
  try {
    const request = { path: "/v1/tail", query: { ...startParameters(start), ...filter }, token, logId: info.logId, signal: stream.signal };
    const gathered: RecordJson[] = [];
    for await (const json of pagesOf(endpoint.lines(request, () => (quiet.refresh(), onProgress())))) {
      caller?.throwIfAborted();
      if (filter) { // a page waits for its line of progress, which has its counts
        if (json.records && gathered.push(...json.records) < MAX_GATHERED) continue;
        json.records = gathered.splice(0);
      }
      const page = toPage(json, info.logId, start, filter);
      const news = page.records.length + page.undated > 0 || (filter && page.next > start.from);
      if (!news) continue; // a keep-alive does not show that the validator is current
      start = startAfter(page.cursor);
      clearTimeout(quiet); // a slow reader is not a quiet validator
      yield page;
      quiet = setTimeout(stop, cluster.endpoints.timeoutMs);
    }
  } catch (error) {
    if (!stream.signal.aborted || caller?.aborted) throw asEpochError(error, start, info.epoch);
  } finally {
    clearTimeout(quiet);
    forget();
  }
}
