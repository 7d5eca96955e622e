// One attempt at a group of writes.

import { type OrderJson, type Result } from "./api.js";
import type { Cluster } from "./cluster.js";
import type { Endpoint } from "./endpoint.js";
import { EpochError, messageOf, outcomeOf, permanent, ProxyLimitError, UnreachableError } from "./errors.js";
import type { Turn } from "./nearest.js";
import { Answer, type OnFirstPart } from "./parts.js";
import { allowForUpload, LARGE_WRITE_BYTES } from "./upload.js";

const SAME_EVERYWHERE = new Set<string | undefined>(["over_capacity", "over_share", "lookups_busy", "out_of_order", "unbundle", "late"]);

/** How a request travels. */
export interface Way {
  order?: OrderJson;
  /** The endpoints to try. */
  turns: Iterable<Turn<Endpoint>>;
  onFirstPart: OnFirstPart;
}

export interface Batch extends Way {
  /** Each as JSON text. */
  writes: string[];
  /** Their size, as wireSize counts it. */
  bytes: number;
  /** The call's, and the only one in which they may commit. */
  epoch: number;
  /** The value of Weir-Outbox. */
  outbox: string | undefined;
}

export interface Attempt {
  /** One for each write, whatever went wrong. */
  results: Result[];
  /** The epoch that the answer stated. */
  epoch?: number;
  error?: unknown;
}

/** Gives a batch to the first validator that can be reached. */
export async function submit(cluster: Cluster, batch: Batch, signal: AbortSignal | undefined): Promise<Attempt> {
  let attempt: Attempt = { results: [] };
  for (const turn of batch.turns) {
    const request = turn.begin(signal);
    attempt = await submitTo(cluster, turn.endpoint, batch, request.signal);
    request.end(!(attempt.error && request.signal.aborted));
    if (attempt.error instanceof EpochError || signal?.aborted) break;
    const fault = validatorFault(attempt);
    if (fault) turn.leave(attempt.error ?? new Error(`${fault.outcome}: ${fault.reason}`));
    else if (attempt.results[0]?.slow) turn.avoid();
    if (!(attempt.error instanceof UnreachableError)) break;
  }
  return attempt;
}

/**
 * The first failure that another validator might not have. Being over capacity or over a share is the
 * same everywhere, but a request that is refused as a whole has met one of the validator's own limits.
 */
function validatorFault({ results, error }: Attempt): Result | undefined {
  const everywhere = (reason?: string) => !error && SAME_EVERYWHERE.has(reason);
  return results.find(({ outcome, reason }) => outcome === "unknown" || (outcome === "refused" && !everywhere(reason)));
}

async function submitTo(
  cluster: Cluster,
  endpoint: Endpoint,
  { writes, bytes, epoch: call, order, outbox, onFirstPart }: Batch,
  signal: AbortSignal | undefined,
): Promise<Attempt> {
  const failed = (error: unknown): Attempt => ({ results: writes.map(() => outcomeOf(error)), error });
  const before = cluster.newestEpoch;
  let epoch = 0;
  let attempt: Attempt;
  const upload = writes.length === 1 && bytes >= LARGE_WRITE_BYTES ? allowForUpload(endpoint, bytes, cluster.endpoints.timeoutMs) : undefined;
  try {
    const answer = new Answer(writes.length, onFirstPart);
    const parts = endpoint.parts<object>({
      path: "/v1/writes",
      body: `{${order ? `"order":${JSON.stringify(order)},` : ""}"writes":[${writes.join(",")}]}`,
      logId: cluster.logId,
      epoch: order ? 0 : call,
      outbox,
      timeoutMs: cluster.endpoints.timeoutMs,
      deservesMore: upload?.deservesMore,
      signal,
      onEpoch: (stated) => void (epoch = stated),
    });
    for await (const part of parts) answer.take(part);
    attempt = { results: answer.results };
  } catch (error) {
    if (error instanceof ProxyLimitError && writes.length > 1) cluster.requestLimit.turnedDown(bytes);
    attempt = failed(error);
  } finally {
    upload?.end();
  }

  const needsEpoch = ({ outcome, reason }: Result) => outcome === "committed" || outcome === "invalid" || reason === "wrong_epoch";
  if (epoch || permanent(attempt.error) || attempt.results.some(needsEpoch)) {
    try {
      attempt.epoch = epoch = await cluster.answeredIn(endpoint, call, before, epoch, signal);
    } catch (error) {
      // Whatever kept us from asking, the writes have left.
      return failed(error instanceof EpochError ? error : new Error(`cannot tell the epoch of an answer: ${messageOf(error)}`));
    }
  }

  try {
    cluster.checkEpoch(call, epoch);
    return attempt;
  } catch (error) {
    // Results from the newest epoch stand. Those from another may have been undone.
    return error instanceof EpochError && epoch === error.now ? { ...attempt, error } : failed(error);
  }
}
