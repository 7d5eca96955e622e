// The one line that someone on call reads first.

import { age, count, words } from "./format.js";
import { describeDominant, heldBack, withTrend } from "./outboxes.js";

/** Judges a fresh status, given the refusals a second by reason if they are known. */
export function judge(status, reasons) {
  const [worst, ...others] = status.problems ?? [];
  if (!status.ready) {
    const why = status.waiting || `Its phase is ${words(status.phase)}, and it has no session with a leader`;
    return verdict("bad", `${status.validator} is not taking writes`, why, worst && `${worst.title}: ${worst.detail}`,
      "The dimmed figures are not current; another validator may know more");
  }

  const behind = (status.validators ?? []).filter((peer) => !peer.current);
  const { outboxes } = status;
  const needed = (status.regions ?? []).filter((region) => !region.spare).map((region) => region.name);
  const notes = [
    needed.length > 0 && `The cluster would NOT survive the loss of ${needed.join(" or ")}`,
    status.regions && needed.length === 0 && "The cluster would survive the loss of any one region",
    heldBack(outboxes) && withTrend(`Gateways report ${count(outboxes.waiting)} waiting`, outboxes),
    heldBack(outboxes) && describeDominant(outboxes),
    status.waiting && `At ${status.validator}: ${status.waiting}`,
    behind.length > 0 && `Not current: ${behind.map((peer) => peer.name).join(", ")}`,
    status.flow.slack && "The cluster is holding back a little so that a validator catches up",
    status.format?.upgrade_complete === false && "An upgrade is incomplete",
  ];
  if (worst) return verdict("bad", worst.title, worst.detail, ...others.map((problem) => problem.title), ...notes);
  if (reasons?.has("no_space")) {
    return verdict("bad", "Out of disk space", "Writes are refused until a majority has room", ...notes);
  }
  if (status.flow.over_capacity) {
    return verdict("warn", "Over capacity",
      `The cluster takes ${count(status.flow.commits_per_s)} writes a second. The rest are told to wait at their gateways`,
      ...notes);
  }
  if (reasons?.has("over_capacity") || reasons?.has("over_share")) {
    notes.push("Some writes came in a burst and were refused");
  }
  if (behind.length > 0) {
    const who = behind.length === 1 ? "a validator" : `${behind.length} validators`;
    return verdict("warn", `Within capacity, with ${who} behind`, ...notes);
  }
  if (needed.length > 0) return verdict("warn", "Within capacity, with a region that cannot be spared", ...notes);
  if (status.waiting) return verdict("warn", `${status.validator} needs attention`, ...notes);
  return verdict("good", "Within capacity", "Every validator is current", ...notes);
}

/** Describes a validator that has stopped answering, or has yet to. */
export function judgeSilence(silentMs, failure) {
  if (silentMs === undefined) {
    return failure ? verdict("bad", "No answer", failure, "Still trying") : verdict("quiet", "Asking…");
  }
  return verdict("bad", "Out of date", `The figures below are ${age(silentMs)} old`, failure, "Still trying");
}

function verdict(tone, title, ...sentences) {
  const detail = sentences.filter(Boolean).map((text) => `${text[0].toUpperCase()}${text.slice(1)}.`).join(" ");
  return { tone, title, detail };
}
