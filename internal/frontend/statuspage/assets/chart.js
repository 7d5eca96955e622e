// A small area chart that starts at zero and leaves a gap where nothing is known.

import { element } from "./dom.js";
import { age } from "./format.js";
import { SPAN_MS } from "./history.js";

const SIZE = 100;
const GAP_MS = 4000;
// A page that was just opened shows a shorter time, so that it is not mostly blank.
const SHORT_SPAN_MS = 30_000;

export function drawChart(figure, samples, key, format, now) {
  const span = Math.min(Math.max(now - samples[0].at, SHORT_SPAN_MS), SPAN_MS);
  const runs = unbrokenRuns(samples.filter((sample) => now - sample.at <= span), key);
  const peak = Math.max(0, ...runs.flat().map((sample) => sample[key]));
  const x = (sample) => (SIZE * (1 - (now - sample.at) / span)).toFixed(2);
  const y = (sample) => (SIZE * (1 - sample[key] / Math.max(peak * 1.1, 1))).toFixed(2);

  const chart = svg("svg", { viewBox: `0 0 ${SIZE} ${SIZE}`, preserveAspectRatio: "none", "aria-hidden": true });
  for (const run of runs) {
    const points = run.map((sample) => `${x(sample)},${y(sample)}`).join(" ");
    chart.append(
      svg("polygon", { class: "area", points: `${x(run[0])},${SIZE} ${points} ${x(run.at(-1))},${SIZE}` }),
      svg("polyline", { class: "line", points }),
    );
  }
  const caption = element("figcaption", "",
    element("span", "", `last ${age(span)}`),
    element("span", "", runs.length > 0 ? `peak ${format(peak)}` : ""));
  figure.replaceChildren(chart, caption);
}

function unbrokenRuns(samples, key) {
  const runs = [];
  samples.forEach((sample, i) => {
    if (sample[key] === undefined) return;
    const previous = samples[i - 1];
    if (previous?.[key] === undefined || sample.at - previous.at > GAP_MS) runs.push([]);
    runs.at(-1).push(sample);
  });
  return runs;
}

function svg(tag, attributes) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  return node;
}
