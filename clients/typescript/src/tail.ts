import { type LogRecord, type RecordJson, toRecord } from "./api.js";
import type { Cluster } from "./cluster.js";
import type { Endpoint } from "./endpoint.js";
import { GapError, permanent, StrangerError, WrongLogError } from "./errors.js";
import { STRANGER_ROUNDS } from "./ring.js";
import { onAbort, pauseAfterRound } from "./wait.js";

/** Returns the position after a record, which must be the one due unless that is zero. */
export function advance(due: number, { position }: LogRecord): number {
  if (due !== 0 && position !== due) throw new GapError(`gap in the log: position ${position} came where ${due} was due`);
  return position + 1;
}

/** See Client.tail. */
export async function* tail(
  cluster: Cluster,
  from: number,
  token: string | undefined,
  signal: AbortSignal | undefined,
): AsyncGenerator<LogRecord, never> {
  const round = cluster.ring.round();
  let next = from;
  let failures = 0;
  let gaps = 0;
  let strangers = 0;
  for (;;) {
    for (const { endpoint } of round) {
      try {
        for await (const record of follow(cluster, endpoint, next, token, signal)) {
          next = advance(next, record);
          failures = gaps = strangers = 0;
          cluster.noteRead(record.position);
          yield record;
        }
        strangers = 0;
      } catch (error) {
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
  from: number,
  token: string | undefined,
  caller: AbortSignal | undefined,
): AsyncGenerator<LogRecord, void> {
  // Positions mean nothing in another log, such as one founded at the same address.
  const info = await cluster.identify(endpoint, caller);
  cluster.checkStart(info, from);
  caller?.throwIfAborted();

  const stream = new AbortController();
  const stop = () => stream.abort();
  const forget = onAbort(caller, stop);
  let quiet = setTimeout(stop, cluster.ring.timeoutMs);
  let epoch = 0;
  const onEpoch = (stated: number) => cluster.checkEpoch((epoch = stated));
  try {
    const request = { path: "/v1/tail", query: { from }, token, logId: info.logId, signal: stream.signal, onEpoch };
    for await (const line of endpoint.lines(request)) {
      clearTimeout(quiet); // a slow reader is not a quiet validator
      caller?.throwIfAborted();
      cluster.checkEpoch(epoch); // another call may have seen a newer one
      yield toRecord(JSON.parse(line) as RecordJson);
      quiet = setTimeout(stop, cluster.ring.timeoutMs);
    }
  } catch (error) {
    if (!stream.signal.aborted || caller?.aborted) throw error;
  } finally {
    clearTimeout(quiet);
    forget();
  }
}
