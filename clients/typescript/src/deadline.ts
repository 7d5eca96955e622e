// A gateway's deadline, and its questions about the payments that have missed it. It is client/deadline.go.

import type { Result } from "./api.js";
import type { Entry } from "./entry.js";
import { logChanged, outcomeOf, permanent } from "./errors.js";
import type { Outgoing, Sender } from "./flight.js";
import { onAbort } from "./wait.js";

/** What the log says of an ID that it was asked to expire. Only "expired" is a certain no. */
export type Fate = "expired" | "held" | "too_old" | "open" | "exempt";

export interface CheckInJson {
  deadline?: { ms: number; overdue_before: string };
  fates?: Fate[];
  fates_in?: number;
}

/** A payment is not sent with less time left than this, or a fifth of its deadline, since it would be late on arrival. */
const LAST_MOMENT_MS = 1000;
/** Allows for what the gateway cannot know of the validators' time. */
const OVERDUE_BY_MS = 20;
/** Spaces a gateway's questions, unless they are more than one check-in holds. */
const ASK_EVERY_MS = 300;
/** The rest after a question that has settled nothing. */
const ASK_AGAIN_AFTER_MS = 100;
const ASKS_AT_ONCE = 4;
const MAX_EXPIRE = 4096;

const EXPIRED: Result = Object.freeze({ outcome: "invalid", reason: "expired", message: "its deadline has passed; it has not committed, and never will" });
const TOO_OLD: Result = Object.freeze({ outcome: "invalid", reason: "too_old", message: "the log may have forgotten this ID; if it has not committed, it never will" });

interface Question {
  ids: string[];
  epoch: number;
  withdrawn: boolean;
  resolve(fates: Fate[]): void;
  reject(error: unknown): void;
}

/** The time in a payment's UUIDv7. A void, or another kind of ID, has no deadline. */
function createdMs({ id, void: isVoid }: Entry): number {
  return isVoid || !/^.{14}7.{4}[89ab]/.test(id) ? Infinity : parseInt(id.slice(0, 8) + id.slice(9, 13), 16);
}

/** It goes by the validators' time, so this machine's may be wrong. */
export class Deadline {
  /** As last heard, or zero for none. */
  ms = 0;
  /** Turns the time in an ID into the performance.now() at which that is overdue. */
  #offset = Infinity;
  #outdated = new AbortController();
  readonly #waiting: Question[] = [];
  #asking = 0;
  #askedAt = -Infinity;
  #timer: NodeJS.Timeout | undefined;

  /** Aborts when the gateway hears of another deadline, or of a jump in the validators' time. */
  get outdated(): AbortSignal {
    return this.#outdated.signal;
  }

  hear({ deadline }: CheckInJson): void {
    const ms = deadline?.ms ?? 0;
    const offset = deadline ? performance.now() - Date.parse(deadline.overdue_before) : Infinity;
    const changed = ms !== this.ms || Math.abs(offset - this.#offset) >= LAST_MOMENT_MS;
    [this.ms, this.#offset] = [ms, offset];
    if (!changed) return;
    const last = this.#outdated;
    this.#outdated = new AbortController();
    last.abort();
  }

  /** When an entry is no longer worth sending. */
  lastChance({ entry, insists, late }: Outgoing): number {
    if (late) return -Infinity;
    return insists || this.ms === 0 ? Infinity : createdMs(entry) + this.#offset - Math.min(LAST_MOMENT_MS, this.ms / 5);
  }

  /** When an entry that is too late to send should be asked about. */
  askAt({ entry, late, due }: Outgoing): number {
    return late ? due : Math.max(due, createdMs(entry) + this.#offset + OVERDUE_BY_MS);
  }

  /** The newest payments go first. Otherwise a gateway that is over its share would make each wait until its last second. */
  urgency({ entry, insists }: Outgoing): number {
    return this.ms === 0 ? 0 : insists ? Infinity : createdMs(entry);
  }

  /** Asks about entries that are too late to send, and settles them or lets them go again. What it throws ends the call. */
  async learnFates(sender: Sender, epoch: number, group: Outgoing[], signal: AbortSignal | undefined): Promise<void> {
    const settle = ({ entry }: Outgoing, result: Result) => {
      entry.record(result, epoch);
      sender.outbox.answered(entry);
    };
    let fates: Fate[] = [];
    try {
      fates = await this.expire(sender, epoch, group.map(({ entry }) => entry.id), signal);
    } catch (error) {
      if (signal?.aborted || logChanged(error)) throw error;
      if (permanent(error)) return group.forEach((outgoing) => settle(outgoing, outcomeOf(error))); // such as a retired key
    }
    const again = performance.now() + ASK_AGAIN_AFTER_MS;
    group.forEach((outgoing, i) => {
      const fate = fates[i];
      if (fate) outgoing.late = false;
      if (fate === "expired") return settle(outgoing, EXPIRED);
      if (fate === "too_old" && outgoing.insists) return settle(outgoing, TOO_OLD); // the leader still knows it to be new, and so calls it late
      const judged = fate === "held" || fate === "too_old" || fate === "exempt"; // the write itself gets the whole answer
      if (!judged || outgoing.insists) outgoing.due = again;
      outgoing.insists ||= judged;
    });
  }

  async expire(sender: Sender, epoch: number, ids: string[], signal: AbortSignal | undefined): Promise<Fate[]> {
    signal?.throwIfAborted();
    const questions: Question[] = [];
    const answers: Promise<Fate[]>[] = [];
    for (let at = 0; at < ids.length; at += MAX_EXPIRE) {
      answers.push(new Promise((resolve, reject) => questions.push({ ids: ids.slice(at, at + MAX_EXPIRE), epoch, withdrawn: false, resolve, reject })));
    }
    const forget = onAbort(signal, () => questions.forEach(({ reject }) => reject(signal?.reason)));
    this.#waiting.push(...questions);
    this.#askSoon(sender);
    try {
      return (await Promise.all(answers)).flat();
    } finally {
      forget();
      for (const question of questions) question.withdrawn = true;
    }
  }

  /** Begins the check-ins that are due. */
  #askSoon(sender: Sender): void {
    clearTimeout(this.#timer);
    while (this.#asking < ASKS_AT_ONCE && this.#waiting.length > 0) {
      let ids = 0;
      const beyond = this.#waiting.findIndex((next) => next.epoch !== this.#waiting[0]!.epoch || (ids += next.ids.length) > MAX_EXPIRE);
      const waitMs = this.#askedAt + ASK_EVERY_MS - performance.now();
      if (waitMs > 0 && beyond < 0 && ids < MAX_EXPIRE) {
        this.#timer = setTimeout(() => this.#askSoon(sender), waitMs);
        return;
      }
      const together = this.#waiting.splice(0, beyond < 0 ? Infinity : beyond).filter(({ withdrawn }) => !withdrawn);
      if (together.length > 0) void this.#ask(sender, together);
    }
  }

  /** Puts some questions in one check-in. No one caller's signal may end that. */
  async #ask(sender: Sender, questions: Question[]): Promise<void> {
    const { cluster, key } = sender;
    const { epoch } = questions[0]!;
    const expire = questions.flatMap(({ ids }) => ids);
    this.#asking++;
    this.#askedAt = performance.now();
    try {
      const signature = key.signExpiry(cluster.logId, expire).toString("base64");
      const body = JSON.stringify({ gateway: key.gateway, expire, signature, key_version: key.version });
      const convert = (json: CheckInJson) => {
        if (json.fates?.length !== expire.length || json.fates_in !== epoch) throw new Error(`the answer lacks the fates of ${expire.length} IDs in epoch ${epoch}`);
        this.hear(json);
        return json.fates;
      };
      const fates = await cluster.ask({ path: "/v1/check-in", body, signal: undefined, onlyIn: epoch, convert });
      let at = 0;
      for (const { ids, resolve } of questions) resolve(fates.slice(at, (at += ids.length)));
    } catch (error) {
      for (const { reject } of questions) reject(error);
    }
    this.#asking--;
    this.#askSoon(sender);
  }
}
