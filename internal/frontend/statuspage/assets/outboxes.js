// The writes that wait at gateways, as the gateways report them.

import { byId, element, setChildren, setText } from "./dom.js";
import { age, count } from "./format.js";

/** A backlog that would not clear or double in this long is steady. */
const STEADY_S = 24 * 3600;

const seconds = (s) => age(1000 * s);
const many = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** Whether writes are held back, and not merely on their way. */
export const heldBack = (totals) => totals?.oldest_seconds >= 1;

/** Follows a text with the trend. A growth of zero gives none, since it is also zero when none is known. */
export const withTrend = (text, totals) => (totals.growth_per_s ? `${text}; ${describeTrend(totals)}` : text);

function describeTrend({ waiting, growth_per_s: growth, clear_seconds: clear }) {
  const rate = count(Math.abs(growth));
  if (Math.abs(growth) * STEADY_S < waiting) return "steady";
  return growth > 0 ? `growing by ${rate}/s` : `falling by ${rate}/s, clear in about ${seconds(Math.max(clear, 1))}`;
}

function describeTotals(totals) {
  const where = `${many(totals.gateways, "gateway")}, the oldest for ${seconds(totals.oldest_seconds)}`;
  return heldBack(totals) ? withTrend(where, totals) : where;
}

/** Nobody can check a gateway's word, so a total that rests on one says so. */
export function describeDominant({ waiting, without_largest: others, largest }) {
  if (others.waiting === 0 || 2 * others.waiting >= waiting) return "";
  return `Most of that is the report of ${largest[0].name}. Without it, ${count(others.waiting)} at ${describeTotals(others)}`;
}

const describeUnknown = (known) => known >= 1
  ? `Any outbox that has not reported in the last ${seconds(known)} may be missing.`
  : "Any outbox may be missing, until this validator has the others' reports.";

/** A short status has no outboxes. */
export function showOutboxes(outboxes) {
  const largest = outboxes?.largest ?? [];
  let note = outboxes ? "None in the latest reports." : "This validator cannot tell which tokens are valid, so it does not show them.";
  if (largest.length > 0) note = [`At ${describeTotals(outboxes)}`, describeDominant(outboxes)].filter(Boolean).join(". ") + ".";
  if (outboxes?.silent) {
    note += ` ${many(outboxes.silent_gateways, "gateway")} stopped sending with writes waiting: ${outboxes.silent.map(({ name }) => name).join(", ")}.`;
  }
  const stalest = outboxes?.coverage?.stalest?.[0];
  if (stalest) note += ` The oldest report is from ${stalest.gateway}, ${seconds(stalest.report_age_seconds)} ago.`;
  if (outboxes) note += ` ${describeUnknown(outboxes.coverage?.known_seconds)}`;
  setText("waiting", outboxes ? count(outboxes.waiting) : "–");
  setText("waiting-note", note);

  byId("gateways").hidden = largest.length === 0;
  byId("no-gateways").hidden = largest.length > 0;
  setChildren(byId("gateways").tBodies[0], largest.map((gateway) => element("tr", "",
    element("td", "", gateway.name),
    element("td", "number", count(gateway.waiting)),
    element("td", "number", seconds(gateway.oldest_seconds)))));
}

export function describeGateway({ name, outboxes = [], known_seconds: known }) {
  const each = outboxes.map((o) => describeReport(o.source ? `Outbox ${o.source} of ${name}` : `The last writer of ${name} with no outbox`, o));
  return `${each.join(" ") || `No validator in reach has a report from ${name}.`} ${describeUnknown(known)}`;
}

function describeReport(name, { waiting, oldest_seconds: oldest, report_age_seconds: ago, silent }) {
  const when = ago < 1 ? "just now" : `${seconds(ago)} ago`;
  if (waiting === 0) return `${name} had nothing waiting ${when}.`;
  return `${name} had ${many(waiting, "write")} waiting ${when}, the oldest for ${seconds(oldest)}.` +
    (silent ? " It has been silent since, so the totals leave it out." : "");
}
