import type { Page, PageJson, ReadRecord, RecordJson } from "./api.js";
import type { Cluster } from "./cluster.js";
import type { Endpoint } from "./endpoint.js";
import { GapError, permanent, StrangerError, WrongLogError } from "./errors.js";
import type { FilterParameters } from "./filter.js";
import { asEpochError, type Start, startAfter, startParameters, toPage } from "./pages.js";
import { STRANGER_ROUNDS } from "./ring.js";
import { onAbort, pauseAfterRound } from "./wait.js";

export async function* recordsOf(pages: AsyncIterable<Page>): AsyncGenerator<ReadRecord, void> {
  for await (const page of pages) for (const record of page.records) yield record;
}

/** Reads a record, or a line that says how far a filtered tail has looked. */
function parseLine(line: string): PageJson {
  const json = JSON.parse(line) as RecordJson | PageJson;
  return "next" in json ? json : { records: [json], next: json.position + 1, last: json.position, cursor: json.cursor };
}

/** See Client.tail. */
export async function* tail(
  cluster: Cluster,
  start: Start,
  filter: FilterParameters,
  token: string | undefined,
  signal: AbortSignal | undefined,
): AsyncGenerator<Page, void> {
  const round = cluster.ring.round();
  let failures = 0;
  let gaps = 0;
  let strangers = 0;
  for (;;) {
    for (const { endpoint, turn } of round) {
      const began = performance.now();
      const before = start.from;
      try {
        for await (const page of follow(cluster, endpoint, start, filter, token, signal)) {
          start = startAfter(page.cursor);
          failures = gaps = strangers = 0;
          cluster.ring.heard(turn);
          yield page;
        }
        strangers = 0;
      } catch (error) {
        if (signal?.aborted && start.from === before) cluster.ring.gaveUp(turn, began, undefined); // the log may only be idle
        signal?.throwIfAborted();
        if (permanent(error) || (error instanceof GapError && ++gaps === round.length)) throw error;
        if (!(error instanceof StrangerError)) strangers = 0;
        else if (++strangers === STRANGER_ROUNDS * round.length) throw new WrongLogError(error);
        cluster.ring.onFailure(error);
        if (++failures % round.length === 0) await pauseAfterRound(signal);
      }
    }
  }
}

/** Yields one validator's records, and returns once it has sent none for the timeout. */
async function* follow(
  cluster: Cluster,
  endpoint: Endpoint,
  start: Start,
  filter: FilterParameters,
  token: string | undefined,
  caller: AbortSignal | undefined,
): AsyncGenerator<Page, void> {
  // Positions mean nothing in another log, such as one founded at the same address.
  const info = await cluster.meet(endpoint, caller);
  caller?.throwIfAborted();

  const stream = new AbortController();
  const stop = () => stream.abort();
  const forget = onAbort(caller, stop);
  let quiet = setTimeout(stop, cluster.ring.timeoutMs);
  try {
    const request = { path: "/v1/tail", query: { ...startParameters(start), ...filter }, token, logId: info.logId, signal: stream.signal };
    for await (const line of endpoint.lines(request, () => quiet.refresh())) {
      caller?.throwIfAborted();
      const page = toPage(parseLine(line), info.logId, start, filter);
      const news = page.records.length + page.undated > 0 || (filter && page.next > start.from);
      if (!news) continue; // a keep-alive does not show that the validator is current
      start = startAfter(page.cursor);
      clearTimeout(quiet); // a slow reader is not a quiet validator
      yield page;
      quiet = setTimeout(stop, cluster.ring.timeoutMs);
    }
  } catch (error) {
    if (!stream.signal.aborted || caller?.aborted) throw asEpochError(error, start, info.epoch);
  } finally {
    clearTimeout(quiet);
    forget();
  }
}
