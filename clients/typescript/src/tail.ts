import { type LogRecord, type Page, type PageJson, type RecordJson, toPage, toRecord } from "./api.js";
import type { Cluster, Reading } from "./cluster.js";
import type { Endpoint } from "./endpoint.js";
import { GapError, permanent, StrangerError, WrongLogError } from "./errors.js";
import type { FilterParameters } from "./filter.js";
import { STRANGER_ROUNDS } from "./ring.js";
import { onAbort, pauseAfterRound } from "./wait.js";

/** Checks that a page starts where one is due, unless that is zero, and returns where the next is. Only a filter may skip positions. */
export function positionAfter(page: Page, due: number, filter: FilterParameters): number {
  for (const { position } of page.records) {
    if (position < due || (position > due && due !== 0 && !filter)) {
      throw new GapError(`gap in the log: position ${position} came where ${due} was due`);
    }
    due = position + 1;
  }
  return filter ? Math.max(due, page.next) : due;
}

export async function* recordsOf(pages: AsyncIterable<Page>): AsyncGenerator<LogRecord, void> {
  for await (const page of pages) for (const record of page.records) yield record;
}

/** Reads a record, or a line that says how far a filtered tail has looked. */
function parseLine(line: string, epoch: number): Page {
  const json = JSON.parse(line) as RecordJson | PageJson;
  if ("next" in json) return toPage(json, epoch);
  return { records: [toRecord(json, epoch)], next: json.position + 1, last: json.position, undated: 0, epoch };
}

/** See Client.tail. */
export async function* tail(
  cluster: Cluster,
  reading: Reading,
  from: number,
  filter: FilterParameters,
  token: string | undefined,
  signal: AbortSignal | undefined,
): AsyncGenerator<Page, void> {
  const round = cluster.ring.round();
  let next = from;
  let failures = 0;
  let gaps = 0;
  let strangers = 0;
  let failure: unknown;
  const leave = cluster.takeBookmark(reading, from, filter);
  try {
    for (;;) {
      for (const { endpoint, turn } of round) {
        const began = performance.now();
        const before = next;
        try {
          for await (const page of follow(cluster, endpoint, reading, next, filter, token, signal)) {
            next = page.next;
            failures = gaps = strangers = 0;
            cluster.ring.heard(turn);
            yield page;
          }
          strangers = 0;
        } catch (error) {
          if (signal?.aborted && next === before) cluster.ring.gaveUp(turn, began, undefined); // the log may only be idle
          signal?.throwIfAborted();
          if (permanent(error) || (error instanceof GapError && ++gaps === round.length)) throw cluster.tell(reading.caller, error);
          if (!(error instanceof StrangerError)) strangers = 0;
          else if (++strangers === STRANGER_ROUNDS * round.length) throw new WrongLogError(error);
          cluster.ring.onFailure(error);
          if (++failures % round.length === 0) await pauseAfterRound(signal);
        }
      }
    }
  } catch (error) {
    failure = error;
    throw error;
  } finally {
    leave(next === from ? 0 : next, failure);
  }
}

/** Yields one validator's records, and returns once it has sent none for the timeout. */
async function* follow(
  cluster: Cluster,
  endpoint: Endpoint,
  reading: Reading,
  from: number,
  filter: FilterParameters,
  token: string | undefined,
  caller: AbortSignal | undefined,
): AsyncGenerator<Page, void> {
  // Positions mean nothing in another log, such as one founded at the same address.
  const info = await cluster.identify(endpoint, reading.epoch, caller);
  const epoch = (reading.epoch ||= info.epoch);
  cluster.checkStart(reading, from);
  reading.since = epoch; // for every later position
  caller?.throwIfAborted();

  const stream = new AbortController();
  const stop = () => stream.abort();
  const forget = onAbort(caller, stop);
  let quiet = setTimeout(stop, cluster.ring.timeoutMs);
  const onEpoch = cluster.epochCheck(endpoint, epoch, stream.signal);
  try {
    const request = { path: "/v1/tail", query: { from, ...filter }, token, logId: info.logId, signal: stream.signal, onEpoch };
    for await (const line of endpoint.lines(request, () => quiet.refresh())) {
      caller?.throwIfAborted();
      cluster.checkEpoch(epoch, 0); // another call may have seen a newer one
      const page = parseLine(line, epoch);
      page.next = positionAfter(page, from, filter);
      if (page.next === from && page.undated === 0) continue; // a keep-alive does not show that the validator is current
      from = page.next;
      clearTimeout(quiet); // a slow reader is not a quiet validator
      yield page;
      quiet = setTimeout(stop, cluster.ring.timeoutMs);
    }
  } catch (error) {
    if (!stream.signal.aborted || caller?.aborted) throw error;
  } finally {
    clearTimeout(quiet);
    forget();
  }
}
