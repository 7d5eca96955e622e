// Puts a status on the page.

import { drawChart } from "./chart.js";
import { showConsumers } from "./consumers.js";
import { byId, element, setChildren, setText } from "./dom.js";
import { byteRate, bytes, count, millis, words } from "./format.js";
import { showOutboxes } from "./outboxes.js";

const UNKNOWN = "–";

export function showVerdict({ tone, title, detail }) {
  byId("verdict").className = `card ${tone}`;
  setText("verdict-title", title);
  setText("verdict-detail", detail);
  document.title = `${title} · Weir`;
}

export function showCharts(samples, now) {
  for (const [key, format] of Object.entries({ waiting: count, commits: count, share: byteRate, backlog: count, refused: count })) {
    drawChart(byId(`${key}-chart`), samples, key, format, now);
  }
}

export function showStatus(status, sample) {
  setText("source", `as seen by ${status.validator}${status.lab ? " (a lab cluster)" : ""}`);
  for (const node of document.querySelectorAll(".here")) node.textContent = status.validator;
  byId("figures").classList.toggle("no-session", !status.ready);
  showFlow(status.flow, status.bound);
  showOutboxes(status.outboxes);
  showConsumers(status.consumers);
  showRefusals(sample);
  showValidators(status);
  showFacts(status);
}

function showFlow(flow, bound) {
  setText("commits", count(flow.commits_per_s));
  setText("commits-note", `A commit takes ${millis(flow.commit_delay_ms)}. Up to ${bytes(flow.window_bytes)} may be in flight.`);

  const limited = flow.fair_bytes_per_s > 0;
  setText("share", limited ? byteRate(flow.fair_bytes_per_s) : "None");
  setText("share-note", limited
    ? "At weight 1. Gateways that send less are served in full."
    : "No gateway is held to a share.");

  const { max_backlog: writes = 0, max_backlog_bytes: size = 0 } = bound;
  setText("backlog", count(flow.backlog));
  setText("bound", count(writes));
  setText("backlog-note", `Accepted, not yet committed: ${bytes(flow.backlog_bytes)} of ${bytes(size)}.`);
  byId("backlog-bar").value = writes && size && Math.max(flow.backlog / writes, flow.backlog_bytes / size);
}

function showRefusals({ refused, reasons }) {
  setText("refused", reasons ? count(refused) : UNKNOWN);
  const parts = [...(reasons ?? [])].map(([reason, rate]) => `${count(rate)} as ${words(reason)}`);
  setText("refused-note", reasons ? parts.join(", ") || "Nothing is being refused. Gateways that keep to their pace seldom are." : "Measuring…");
}

function showValidators(status) {
  const troubledFirst = [...(status.validators ?? [])].sort((a, b) => a.current - b.current);
  setChildren(byId("validators"), troubledFirst.map(validatorRows), 1);
}

function validatorRows(peer) {
  let tone = peer.current ? "good" : "warn";
  let state = words(peer.phase ?? "starting");
  if (!peer.reachable) [tone, state] = ["bad", "unreachable"];
  // What an unreachable validator last reported says nothing of it now.
  const measured = (text) => element("td", "number", peer.reachable ? text : UNKNOWN);

  const rows = element("tbody", "", element("tr", "",
    element("td", "", peer.region ? `${peer.region}/${peer.name}` : peer.name),
    element("td", `state ${tone}`, state),
    measured(count(peer.lag)),
    measured(millis(peer.sync_delay_ms)),
    measured(millis(peer.round_trip_ms))));
  if (peer.why) {
    const why = element("td", `why ${tone}`, peer.why);
    why.colSpan = rows.firstChild.childElementCount;
    rows.append(element("tr", "", why));
  }
  return rows;
}

function describeFormat(format) {
  if (!format) return UNKNOWN;
  if (format.upgrade_complete) return `level ${format.level}; no upgrade is under way`;
  return `level ${format.level}; the upgrade to ${format.newest} waits for ${format.waits_for?.join(", ") ?? "the leader"}`;
}

function showFacts(status) {
  const { ingress, storage } = status;
  const facts = {
    "Leader": `${status.leader || "none"}, term ${status.term}`,
    "Positions": status.last_position > 0 ? `${count(status.first_position)} to ${count(status.last_position)}` : "none yet",
    "Backed up": status.backed_up > 0 ? `through ${count(status.backed_up)}` : "never",
    "Gateways": count(status.gateways),
    "Its own backlog": `${count(ingress.backlog)} of ${count(ingress.ceiling)}, and ${count(ingress.unresolved)} unresolved`,
    "Disk": `log ${bytes(storage.log_bytes)}, index ${bytes(storage.index_bytes)}, free ${bytes(storage.free_bytes)}`,
    "Damaged entries": `${count(storage.damaged)} waiting, ${count(storage.repairs)} repaired`,
    "Version": status.version,
    "Format": describeFormat(status.format),
    "Log": status.log_id,
    "Epoch": String(status.epoch),
  };
  setChildren(byId("facts"), Object.entries(facts).map(([name, value]) =>
    element("div", "", element("dt", "", name), element("dd", "", value))));
}
