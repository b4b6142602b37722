// Time-series charts of a job's history.
import { createCaption, createShape } from "./dom.js";
import { escapeText, formatDuration, formatMoney, formatRate, parseNumber } from "./format.js";

const HEIGHT = 180;
const LEFT = 68, RIGHT_MARGIN = 20, TOP = 10, BOTTOM = HEIGHT - 22;
const MAX_TICK_COUNT = 5;
const TIME_STEPS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600];

function chooseValueStep(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / MAX_TICK_COUNT));
  return magnitude * ([1, 2, 5].find((factor) => factor * magnitude * MAX_TICK_COUNT >= maximum) ?? 10);
}

function chooseTimeStep(seconds) {
  return TIME_STEPS.find((step) => step * MAX_TICK_COUNT >= seconds) ?? 3600 * chooseValueStep(seconds / 3600);
}

function listTicks(step, stepCount) {
  return Array.from({ length: stepCount + 1 }, (_, index) => index * step);
}

// series maps a tone class to its [seconds, value] points, and includes "actual".
function drawChart(label, series, markers, width, formatValue) {
  const right = width - RIGHT_MARGIN;
  if (series.actual.length < 2) return createCaption("No samples yet.");
  const endSeconds = series.actual.at(-1)[0];
  const maximum = Math.max(...Object.values(series).flat().map(([, value]) => value)) || 1;
  const valueStep = chooseValueStep(maximum), timeStep = chooseTimeStep(endSeconds);
  const valueTicks = listTicks(valueStep, Math.ceil(maximum / valueStep));
  const scaleX = (seconds) => LEFT + (right - LEFT) * Math.min(seconds / endSeconds, 1);
  const scaleY = (value) => BOTTOM - ((BOTTOM - TOP) * value) / valueTicks.at(-1);
  const formatPath = (points) => "M" + points.map(([seconds, value]) => `${scaleX(seconds)},${scaleY(value)}`).join("L");
  return createShape("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": label },
    ...valueTicks.flatMap((value) => [
      createShape("path", { class: "grid", d: `M${LEFT},${scaleY(value)}H${right}` }),
      createShape("text", { class: "value-tick", x: LEFT - 6, y: scaleY(value) }, formatValue(value)),
    ]),
    ...listTicks(timeStep, Math.floor(endSeconds / timeStep)).map((seconds) =>
      createShape("text", { x: scaleX(seconds), y: BOTTOM + 14 }, formatDuration(seconds))),
    createShape("path", { class: "area actual", d: `${formatPath(series.actual)}V${BOTTOM}H${scaleX(series.actual[0][0])}Z` }),
    ...Object.entries(series).filter(([, points]) => points.length > 0).map(([tone, points]) =>
      createShape("path", { class: `series ${tone}`, d: formatPath(points) })),
    ...markers.map(({ seconds, message }) => createShape("g", { class: "marker" },
      createShape("title", {}, escapeText(message)),
      createShape("path", { d: `M${scaleX(seconds)},${TOP}V${BOTTOM}` }),
      createShape("circle", { cx: scaleX(seconds), cy: TOP, r: 4 }))));
}

function listPoints(history, field) {
  return history.map((sample) => [parseNumber(sample.elapsedSeconds), parseNumber(sample[field])]);
}

// Holds each value until the next point.
function convertToSteps(points) {
  return points.flatMap((point, index) => (index > 0 ? [[point[0], points[index - 1][1]], point] : [point]));
}

export function drawThroughputChart(history, markers, width) {
  // A rate is the average since the previous sample. A pause is one such interval.
  const actual = listPoints(history, "remainingBytes").flatMap(([seconds, bytes], index, points) => {
    if (index === 0) return [[seconds, 0]];
    const [previousSeconds, previousBytes] = points[index - 1];
    const gbps = (Math.max(previousBytes - bytes, 0) * 8e-9) / (seconds - previousSeconds);
    return [[previousSeconds, gbps], [seconds, gbps]];
  });
  return drawChart("Throughput over time", { planned: convertToSteps(listPoints(history, "plannedGbps")), actual }, markers, width, formatRate);
}

export function drawSpendChart(history, markers, width) {
  const series = {
    cap: convertToSteps(listPoints(history, "maxCostNanodollars").filter(([, cap]) => cap > 0)),
    planned: listPoints(history, "committedNanodollars"),
    actual: listPoints(history, "spentNanodollars"),
  };
  return drawChart("Spend against the cap over time", series, markers, width,
    (value) => formatMoney(value).replace(/\.00$/, ""));
}
