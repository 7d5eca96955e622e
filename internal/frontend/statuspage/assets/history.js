// The last few minutes of polls, reduced to what the charts draw.

export const SPAN_MS = 120_000;

const REFUSALS = ["over_capacity", "over_share", "lookups_busy", "no_leader", "no_space", "catching_up"];

export class History {
  /** Oldest first. A figure that was not known at the time is undefined. */
  samples = [];

  // Counters belong to one process, and a proxy may send each poll to another.
  #counters = new Map();

  add(status, at) {
    const reasons = this.#refusalRates(status, at);
    // Without a session, the flow figures are only what a leader once said.
    const flow = status.ready ? status.flow : {};
    this.samples = this.samples.filter((sample) => at - sample.at <= SPAN_MS);
    this.samples.push({
      at,
      reasons,
      refused: reasons && [...reasons.values()].reduce((sum, rate) => sum + rate, 0),
      commits: flow.commits_per_s,
      share: flow.fair_bytes_per_s || undefined,
      backlog: flow.backlog,
      waiting: status.ready ? status.outboxes?.waiting : undefined,
    });
  }

  /** Refusals a second by reason; undefined after a first poll or a restart. */
  #refusalRates(status, at) {
    const failed = status.ingress.failed ?? {};
    const before = this.#counters.get(status.validator);
    this.#counters.set(status.validator, { at, failed });
    if (!before || at <= before.at) return undefined;

    const rates = new Map();
    for (const reason of REFUSALS) {
      const rise = (failed[reason] ?? 0) - (before.failed[reason] ?? 0);
      if (rise < 0) return undefined;
      if (rise > 0) rates.set(reason, (rise * 1000) / (at - before.at));
    }
    return rates;
  }
}
