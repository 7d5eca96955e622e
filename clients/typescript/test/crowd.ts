// This client's opCrowd for clients/conformance: many tasks that share it, each as the manual says.

import { setTimeout as sleep } from "node:timers/promises";
import { type Client, Entry, EpochError, type Gateway } from "../src/index.js";

interface View {
  cursor?: string;
  ids: string[];
}

export class Crowd {
  dispersing = false;
  // These stand for the gateway's disk, and #turn for its lock.
  #epoch = 1;
  #committed: Entry[] = [];
  #unsent: Entry[] = [];
  #turn = Promise.resolve();

  constructor(
    private readonly client: Client,
    private readonly gateway: Gateway,
    private readonly options: { signal: AbortSignal },
  ) {}

  async run(): Promise<{ entries: Entry[]; views: string[][] }> {
    const reading = new AbortController();
    const views: View[] = [0, 1, 2, 3].map(() => ({ ids: [] }));
    const readers = views.map((view, i) => this.#read(view, i % 2 === 0, reading.signal));
    const written = async () => {
      await Promise.all([1, 1, 300, 1, 1, 300].map((size) => this.#write(size)));
      const last = this.#committed.reduce((a, b) => (a.result.position! > b.result.position! ? a : b));
      while (!views.every(({ ids }) => ids[last.result.position! - 1] === last.id)) await sleep(10, 0, this.options);
    };
    await Promise.all([written().finally(() => reading.abort()), ...readers]);
    return { entries: this.#committed, views: views.map(({ ids }) => ids) };
  }

  async #write(size: number): Promise<void> {
    for (; ; await sleep(20)) {
      const batch = this.#unsent.splice(0);
      while (batch.length < size && !this.dispersing) batch.push(new Entry("pay"));
      if (batch.length === 0) return;
      const failure = await this.gateway.write(batch, this.options).catch((error: unknown) => error);
      await (this.#turn = this.#turn.then(() => this.#store(batch, failure)));
    }
  }

  /** Takes the end of a call. */
  async #store(batch: Entry[], failure: unknown): Promise<void> {
    if (failure && !(failure instanceof EpochError)) throw failure;
    if (!failure && batch.some(({ epoch }) => epoch !== batch[0]!.epoch)) throw new Error("a call succeeded with entries of two epochs");
    if (!failure && batch[0]!.epoch === this.#epoch) {
      this.#committed = this.#committed.concat(batch);
      return;
    }
    if (failure instanceof EpochError && failure.known === this.#epoch) {
      const kept = await this.#keptThrough(this.#epoch);
      this.#unsent = this.#unsent.concat(this.#committed.filter(({ result }) => result.position! > kept));
      this.#committed = this.#committed.filter(({ result }) => result.position! <= kept);
      this.#epoch = failure.now;
      this.client.acceptEpoch(failure.now);
    }
    this.#unsent = this.#unsent.concat(batch);
  }

  /** Waits out an outage. */
  async #keptThrough(epoch: number): Promise<number> {
    for (; ; await sleep(20, 0, this.options)) {
      const kept = await this.client.keptThrough(epoch, this.options).catch(() => undefined);
      if (kept !== undefined) return kept;
    }
  }

  async #read(view: View, tails: boolean, signal: AbortSignal): Promise<void> {
    for (; !signal.aborted; await sleep(20)) {
      const query = { cursor: view.cursor };
      try {
        const pages = tails ? this.client.tailFiltered(query, { signal }) : [await this.client.read(query, { signal })];
        for await (const page of pages) {
          for (const { id } of page.records) view.ids.push(id);
          view.cursor = page.cursor;
        }
      } catch (error) {
        if (!(error instanceof EpochError)) continue; // an outage
        view.ids.length = error.resume!.position;
        view.cursor = error.resume!.cursor;
      }
    }
  }
}
