// Throughput, latency and checkpoint age. Periods in a state other than ACTIVE are shaded.

import { createElement, createSvg, formatClockTime, renderContent } from "./dom.js";

const WIDTH = 440;
const HEIGHT = 120;
const AREA = { left: 44, right: WIDTH - 8, top: 10, bottom: HEIGHT - 20 };
const MINIMUM_SPAN_MILLIS = 60000;
/** An idle chain commits less than once a second. A longer gap between values breaks the line. */
const MAXIMUM_GAP_MILLIS = 3500;
const PLOTS = [
  { title: "Throughput", unit: "entries/s", fields: ["entries_per_s"] },
  {
    title: "Commit latency",
    unit: "ms",
    fields: ["latency_mean_ms", "latency_max_ms"],
    note: "mean and maximum",
  },
  { title: "Checkpoint age", unit: "s", fields: ["checkpoint_age_s"] },
];

function formatValue(value) {
  return value.toLocaleString("en-US", { maximumFractionDigits: 1 });
}

function findAxisMaximum(largestValue) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(largestValue, 10)));
  return [1, 2, 3, 4, 6, 8, 10].find((step) => step * magnitude >= largestValue) * magnitude;
}

function createLine(samples, field, scale, className) {
  let previousMillis = Number.NEGATIVE_INFINITY;
  const commands = samples
    .filter((sample) => sample[field] !== null)
    .map((sample) => {
      const command = sample.time_ms - previousMillis > MAXIMUM_GAP_MILLIS ? "M" : "L";
      previousMillis = sample.time_ms;
      return `${command}${scale.getX(sample.time_ms)} ${scale.getY(sample[field])}h0`;
    });
  return createSvg("path", { class: className, d: commands.join("") });
}

function createStateBands(samples, scale) {
  const bands = [];
  samples.forEach((sample, index) => {
    const previous = samples[index - 1] ?? sample;
    if (sample.state !== "ACTIVE") {
      if (index === 0 || previous.state !== sample.state) {
        bands.push({ state: sample.state, left: scale.getX(previous.time_ms) });
      }
      bands.at(-1).right = scale.getX(sample.time_ms);
    }
  });
  return bands.map(({ state, left, right }) =>
    createSvg(
      "rect",
      {
        class: `band ${state.toLowerCase()}`,
        x: left,
        y: AREA.top,
        width: Math.max(1, right - left),
        height: AREA.bottom - AREA.top,
      },
      createSvg("title", {}, state),
    ),
  );
}

function createAxes(scale) {
  const valueTicks = [0, scale.maximum / 2, scale.maximum].map((value) => {
    const y = scale.getY(value);
    return [
      createSvg("line", { class: "grid", x1: AREA.left, x2: AREA.right, y1: y, y2: y }),
      createSvg("text", { x: AREA.left - 6, y: y + 4, "text-anchor": "end" }, formatValue(value)),
    ];
  });
  const timeTicks = ["start", "middle", "end"].map((anchor, index) => {
    const millis = scale.startMillis + (index * scale.spanMillis) / 2;
    const attributes = { x: scale.getX(millis), y: HEIGHT - 4, "text-anchor": anchor };
    return createSvg("text", attributes, formatClockTime(millis));
  });
  return [...valueTicks.flat(), ...timeTicks];
}

function createScale(samples, fields, nowMillis) {
  const spanMillis = Math.max(MINIMUM_SPAN_MILLIS, nowMillis - (samples[0]?.time_ms ?? nowMillis));
  const startMillis = nowMillis - spanMillis;
  const values = samples.flatMap((sample) => fields.map((field) => sample[field] ?? 0));
  const maximum = findAxisMaximum(Math.max(0, ...values));
  return {
    startMillis,
    spanMillis,
    maximum,
    getX: (millis) => AREA.left + ((millis - startMillis) / spanMillis) * (AREA.right - AREA.left),
    getY: (value) => AREA.bottom - (value / maximum) * (AREA.bottom - AREA.top),
  };
}

function createPlot({ title, unit, fields, note = "" }, { samples, now_ms: nowMillis }) {
  const scale = createScale(samples, fields, nowMillis);
  const latest = samples.slice(-3).findLast((sample) => sample[fields[0]] !== null);
  return createElement(
    "figure",
    { class: "card" },
    createElement(
      "figcaption",
      { class: "card-heading" },
      createElement("h2", {}, title, note ? createElement("small", {}, note) : null),
      createElement("strong", {}, latest ? `${formatValue(latest[fields[0]])} ${unit}` : "–"),
    ),
    createSvg(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${title} in ${unit}` },
      createStateBands(samples, scale),
      createAxes(scale),
      fields
        .map((field, index) => createLine(samples, field, scale, `line line-${index}`))
        .reverse(),
    ),
  );
}

function createStateLegend(samples) {
  const states = new Set(samples.map((sample) => sample.state));
  states.delete("ACTIVE");
  const entries = [...states].map((state) =>
    createElement(
      "span",
      {},
      createElement("i", { class: `band ${state.toLowerCase()}` }),
      state.replace("_", " "),
    ),
  );
  return createElement(
    "div",
    { class: "legend" },
    entries,
    createElement("span", {}, "Times are UTC"),
  );
}

export function renderPlots(series) {
  renderContent("plots", series.now_ms, () => [
    PLOTS.map((plot) => createPlot(plot, series)),
    createStateLegend(series.samples),
  ]);
}
