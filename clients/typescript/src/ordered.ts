// Writes that must commit in the order given.

import type { OrderJson, Result } from "./api.js";
import type { Endpoint } from "./endpoint.js";
import type { Endpoints } from "./endpoints.js";
import type { Entry } from "./entry.js";
import { EpochError } from "./errors.js";
import {
  awaitTurn,
  fitRequest,
  MAX_BYTES_IN_FLIGHT,
  MAX_REQUESTS_IN_FLIGHT,
  type Outgoing,
  type Sender,
  send,
  take,
  unbundled,
  weightOf,
} from "./flight.js";
import { writesIn } from "./legs.js";
import type { Turn } from "./nearest.js";
import { newSequence } from "./signedorder.js";
import { Signer } from "./signer.js";
import { MAX_REQUEST_WRITES } from "./sizes.js";
import type { Attempt } from "./submit.js";
import type { Permit } from "./throttle.js";
import { onAbort, sleep } from "./wait.js";

export const OUT_OF_ORDER: Result = Object.freeze({ outcome: "refused", reason: "out_of_order" });
const UNANSWERED: Result = Object.freeze({ outcome: "unknown", reason: "no_answer" });

/** Leaves "too_old" and "expired" alone, which are final, and may be said of many in one answer. */
function refuseAll(group: Outgoing[], result: Result): void {
  for (const { entry } of group) if (entry.result.reason !== "too_old" && entry.result.reason !== "expired") entry.record(result);
}

/** Keeps a sequence to one validator, which can then refuse at once whatever follows a refusal. */
function route(endpoints: Endpoints, spread: boolean): Iterable<Turn<Endpoint>> {
  let [turn] = endpoints.round(spread);
  return {
    *[Symbol.iterator]() {
      if (turn!.outranked()) [turn] = endpoints.round(spread);
      yield turn!;
      for (turn of endpoints.round()) yield turn; // the first could not be reached
    },
  };
}

/** One call of writeOrdered or tryWriteOrdered. */
export class OrderedCall {
  readonly #outgoing: Outgoing[];
  readonly #signer: Signer;
  #committed = 0;

  /** A patient call waits for its turns, and tries again after a failure. */
  constructor(
    private readonly sender: Sender,
    private readonly epoch: number,
    entries: Entry[],
    private readonly patient: boolean,
    private readonly signal: AbortSignal | undefined,
  ) {
    this.#outgoing = entries.map((entry) => ({ entry, attempts: 0, due: 0 }));
    this.#signer = new Signer(sender, this.#outgoing);
  }

  /** Starts a new sequence after each failure. */
  async run(): Promise<void> {
    for (let next = this.#outgoing[0]; next; next = this.#outgoing[this.#committed]) {
      if (next.entry.settled) {
        return refuseAll(this.#outgoing.slice(this.#committed + 1), OUT_OF_ORDER);
      }
      this.sender.cluster.checkEpoch(this.epoch, 0);
      this.signal?.throwIfAborted();
      if (next.due > performance.now()) await sleep(next.due - performance.now(), this.signal);
      if (this.patient && this.sender.deadline.lastChance(next) <= performance.now()) {
        await this.#askAboutFirst();
        continue;
      }
      const wasSingle = next.single;
      await this.#sendUntilFailure();
      const failed = this.#outgoing[this.#committed];
      const untried = failed && unbundled(failed) && (failed !== next || !wasSingle); // only its bundle has failed
      if (!this.patient && !failed?.entry.settled && !untried) return;
    }
  }

  /** Nothing can be sent while the first entries are too late. */
  async #askAboutFirst(): Promise<void> {
    const { deadline } = this.sender;
    const rest = this.#outgoing.slice(this.#committed);
    const at = Math.max(deadline.askAt(rest[0]!), performance.now());
    await sleep(at - performance.now(), this.signal);
    const inTime = rest.findIndex((next, i) => i > 0 && (next.entry.settled || deadline.lastChance(next) > at || deadline.askAt(next) > at));
    await deadline.learnFates(this.sender, this.epoch, inTime < 0 ? rest : rest.slice(0, inTime), this.signal);
  }

  /** Sends the entries that have not committed, until one fails. */
  async #sendUntilFailure(): Promise<void> {
    const { throttle } = this.sender;
    const stop = new AbortController();
    const forget = onAbort(this.signal, () => stop.abort());
    const order = { sequence: "", offset: 0, epoch: this.epoch } satisfies OrderJson;
    const sent: { collected: Promise<void>; weight: number }[] = [];
    let turns: Iterable<Turn<Endpoint>> = [];
    let weight = 0;
    let behind: Result | undefined;
    let error: unknown;

    // The requests behind a failure share its fate, so nobody waits for their answers.
    const collect = async (permit: Permit, group: Outgoing[], answer: Promise<Attempt>) => {
      if (behind) {
        refuseAll(group, behind);
        return throttle.skip(group.length);
      }
      const attempt = await answer;
      if (attempt.results.at(-1)?.outcome !== "committed") stop.abort(); // before the commits make room for more
      const failure = this.#collect(permit, group, attempt);
      if (attempt.error instanceof EpochError) error = attempt.error;
      if (!failure && !error) return;
      behind = failure && failure.outcome !== "unknown" ? OUT_OF_ORDER : UNANSWERED;
      stop.abort();
    };

    let last = Promise.resolve();
    for (let at = this.#committed; at < this.#outgoing.length; ) {
      while (weight >= MAX_BYTES_IN_FLIGHT || sent.length >= MAX_REQUESTS_IN_FLIGHT) {
        await sent[0]!.collected;
        weight -= sent.shift()!.weight;
      }
      const next = this.#outgoing.slice(at, at + MAX_REQUEST_WRITES);
      const fit = fitRequest(this.sender, next);
      if (this.patient && !this.sender.key.signsOrder) await this.#signer.reach(at + fit.length);
      if (stop.signal.aborted) break;
      const until = this.sender.deadline.lastChance(next[0]!);
      const permit = this.patient ? await awaitTurn(this.sender, next[0]!, fit, until, stop.signal, true).catch(() => undefined) : throttle.try(fit);
      if (!permit) break;
      const n = permit.writes;
      // With nothing under way there is nothing to follow, and the leader soon forgets a sequence.
      if (this.#committed === at) {
        Object.assign(order, { sequence: newSequence(this.sender.key.signsOrder), offset: 0 });
        turns = route(this.sender.cluster.endpoints, next.length === MAX_REQUEST_WRITES);
      }
      const group = next.slice(0, n);
      const answer = send(this.sender, this.epoch, permit, group, { order: { ...order }, turns, onFirstPart: () => stop.abort() }, this.signal);
      last = last.then(() => collect(permit, group, answer));
      sent.push({ collected: last, weight: weightOf(group) });
      weight += weightOf(group);
      order.offset += writesIn(group);
      at += n;
    }
    await last.finally(forget);
    if (error) throw error;
  }

  /** Gives a request's results to its entries and the throttle, and returns its first failure. */
  #collect(permit: Permit, group: Outgoing[], { results, epoch }: Attempt): Result | undefined {
    group.forEach((outgoing, i) => take(this.sender, outgoing, results[i]!, epoch));
    const failed = results.findIndex(({ outcome }) => outcome !== "committed");
    const committed = failed < 0 ? results.length : failed;
    this.#committed += committed;
    // Those behind it have not had their own turn, so their waits must not grow.
    for (const outgoing of group.slice(committed + 1)) Object.assign(outgoing, { attempts: 0, due: 0 });
    // Only the first failure says anything of the cluster, and not if the caller gave up.
    const { throttle } = this.sender;
    const telling = failed >= 0 && !this.signal?.aborted;
    throttle.answer(results.slice(0, committed));
    if (telling) throttle.breakSequence(permit, results[failed]!);
    throttle.skip(results.length - committed - Number(telling));
    return results[committed];
  }
}
