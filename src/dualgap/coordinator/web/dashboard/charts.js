// The gap chart and the phase chart, drawn as SVG in pixel coordinates.

import { createLegendItem, createSvgElement, updateChildren } from "./elements.js";
import { formatGap, formatSeconds } from "./format.js";

const MIN_CHART_WIDTH = 200;
const MAX_MARKER_COUNT = 100;
const MIN_BAR_COUNT = 20;
const MAX_BAR_COUNT = 120;
const pointerPositions = new Map();

function getPlotArea(id) {
  const { width, height } = document.getElementById(id).getBoundingClientRect();
  return { left: 54, right: Math.max(width, MIN_CHART_WIDTH) - 20, top: 10, bottom: height - 22 };
}

function createScale(minValue, maxValue, minPixel, maxPixel) {
  return (value) => minPixel + ((value - minValue) / (maxValue - minValue)) * (maxPixel - minPixel);
}

/** Return the smallest of 1, 2 or 5 times a power of ten that covers span in 6 steps. */
function chooseTickStep(span) {
  const magnitude = 10 ** Math.floor(Math.log10(span / 6));
  return [1, 2, 5, 10, 20].map((factor) => factor * magnitude).find((step) => 6 * step >= span);
}

/** Return multiples of step, from the last at or below minValue to the first at or above maxValue. */
function listTicks(minValue, maxValue, step = chooseTickStep(maxValue - minValue)) {
  const firstIndex = Math.floor(minValue / step);
  const length = Math.max(2, Math.ceil(maxValue / step) - firstIndex + 1);
  return Array.from({ length }, (_, index) => (firstIndex + index) * step);
}

function createLabel(x, y, anchor, text, className = "") {
  return createSvgElement("text", { x, y, "text-anchor": anchor, class: className }, text);
}

function createHorizontalLine(area, y, className) {
  return createSvgElement("line", { x1: area.left, x2: area.right, y1: y, y2: y, class: className });
}

function createGridLine(area, y, text) {
  return [createHorizontalLine(area, y, "grid"), createLabel(area.left - 6, y + 4, "end", text)];
}

function createPlaceholder(area, text) {
  return createLabel((area.left + area.right) / 2, area.bottom / 2, "middle", text);
}

/** Mark and describe the record nearest to the pointer, and otherwise show summary or the last record. */
function renderChart(name, area, children, positions, describeRecord, summary) {
  const chart = document.getElementById(`${name}-chart`);
  const renderDetail = () => {
    const pointerX = pointerPositions.get(name);
    const distances = positions.map((x) => Math.abs(x - pointerX));
    const index = pointerX === undefined
      ? positions.length - 1
      : distances.indexOf(distances.reduce((left, right) => Math.min(left, right), Infinity));
    const x = positions[index];
    const cursor = pointerX === undefined || index < 0 ? [] : [{ x1: x, x2: x, y1: area.top, y2: area.bottom }];
    updateChildren(`${name}-cursor`, cursor.map((attributes) => createSvgElement("line", attributes)));
    const hasSummary = summary && pointerX === undefined;
    updateChildren(`${name}-detail`, index < 0 ? [] : [hasSummary ? summary : describeRecord(index)]);
  };
  chart.onpointermove = chart.onpointerdown = (event) => {
    pointerPositions.set(name, event.clientX - chart.getBoundingClientRect().left);
    renderDetail();
  };
  chart.onpointerleave = (event) => {
    if (event.pointerType !== "touch") pointerPositions.delete(name); // A tap leaves at once.
    renderDetail();
  };
  updateChildren(`${name}-plot`, children);
  renderDetail();
}

function describeBounds({ gap, primal, dual }) {
  return `gap ${formatGap(gap)}\nprimal ${primal.toPrecision(7)}, dual ${dual.toPrecision(7)}`;
}

function describeVersion({ round, version, elapsed_seconds: seconds }) {
  const number = version.version ? `, version ${version.version}` : ""; // 0 is an unpublished candidate.
  return `Round ${round} at ${formatSeconds(seconds)}${number}: ${describeBounds(version)}`;
}

function describeRound(record, leaderPhases) {
  const formatEntries = (entries) =>
    entries.map(([name, seconds]) => `${name} ${formatSeconds(seconds)}`).join(", ");
  const phases = Object.entries(record.phase_seconds);
  return [
    `Round ${record.round}: ${formatSeconds(sumPhases(record, leaderPhases))}, ` +
      `${record.included_workers} workers included, deadline ${formatSeconds(record.deadline_seconds)}`,
    `Leader: ${formatEntries(phases.filter(([name]) => leaderPhases.includes(name)))}`,
    `Median worker: ${formatEntries(phases.filter(([name]) => !leaderPhases.includes(name)))}`,
    `Slowest: ${formatEntries(record.slowest_workers)}`,
  ].join("\n");
}

function sumPhases(record, phases) {
  return phases.reduce((total, phase) => total + (record.phase_seconds[phase] ?? 0), 0);
}

export function renderGapChart(rounds, targetGap, selectedVersion) {
  const area = getPlotArea("gap-chart");
  const records = rounds.filter((record) => record.version?.gap != null);
  if (!records.length) {
    renderChart("gap", area, [createPlaceholder(area, "No version has been evaluated")], []);
    return;
  }
  // A gap of 0 has no logarithm, and is drawn one decade below the target.
  const exponents = records.map((record) => Math.log10(record.version.gap || targetGap / 10));
  const targetExponent = Math.log10(targetGap);
  const minExponent = exponents.reduce((left, right) => Math.min(left, right), targetExponent - 0.1);
  const maxExponent = exponents.reduce((left, right) => Math.max(left, right), targetExponent + 0.1);
  const exponentStep = Math.ceil((maxExponent - minExponent) / 8);
  const exponentTicks = listTicks(minExponent, maxExponent, exponentStep);
  const timeTicks = listTicks(0, rounds.at(-1).elapsed_seconds || 1);
  const scaleX = createScale(0, timeTicks.at(-1), area.left, area.right);
  const scaleY = createScale(exponentTicks[0], exponentTicks.at(-1), area.bottom, area.top);
  const points = records.map((record, index) => [
    scaleX(record.elapsed_seconds),
    scaleY(exponents[index]),
  ]);
  const markers = (points.length > MAX_MARKER_COUNT ? [] : points).map(([cx, cy]) =>
    createSvgElement("circle", { cx, cy, r: 2.5 }));
  const summary = selectedVersion && `Published version ${selectedVersion.version}: ${describeBounds(selectedVersion)}`;
  const targetY = scaleY(targetExponent);
  renderChart("gap", area, [
    ...exponentTicks.flatMap((tick) => createGridLine(area, scaleY(tick), `1e${tick}`)),
    ...timeTicks.map((tick) =>
      createLabel(scaleX(tick), area.bottom + 17, "middle", formatSeconds(tick)),
    ),
    createHorizontalLine(area, targetY, "target"),
    createLabel(area.left + 6, targetY - 6, "start", `target ${formatGap(targetGap)}`, "target"),
    createSvgElement("polyline", { points: points.join(" "), class: "curve" }),
    ...markers,
  ], points.map(([x]) => x), (index) => describeVersion(records[index]), summary);
}

export function renderPhaseChart(rounds, phases) {
  const area = getPlotArea("phase-chart");
  const records = rounds.filter(({ round }) => round > rounds.at(-1).round - MAX_BAR_COUNT);
  const legendItems = phases.map((phase, index) => createLegendItem(`phase-${index}`, phase));
  updateChildren("phase-legend", legendItems);
  if (!records.length) {
    renderChart("phase", area, [createPlaceholder(area, "No round has been committed")], []);
    return;
  }
  const firstRound = records[0].round; // A long history is a sample, so rounds can be missing.
  const barCount = Math.max(MIN_BAR_COUNT, records.at(-1).round - firstRound + 1);
  const timeTicks = listTicks(0, Math.max(...records.map((record) => sumPhases(record, phases))) || 1);
  const scaleX = createScale(firstRound - 0.5, firstRound + barCount - 0.5, area.left, area.right);
  const scaleY = createScale(0, timeTicks.at(-1), area.bottom, area.top);
  const width = (0.8 * (area.right - area.left)) / barCount;
  const createBar = (record) => {
    const x = scaleX(record.round) - width / 2;
    const segments = phases.map((phase, index) => {
      const seconds = sumPhases(record, [phase]);
      const y = scaleY(sumPhases(record, phases.slice(0, index + 1)));
      const height = area.bottom - scaleY(seconds);
      return createSvgElement("rect", { x, y, width, height, class: `phase-${index}` });
    });
    return createSvgElement("g", { class: "round" }, ...segments);
  };
  const roundStep = chooseTickStep(barCount);
  renderChart("phase", area, [
    ...timeTicks.flatMap((tick) => createGridLine(area, scaleY(tick), formatSeconds(tick))),
    ...records.map(createBar),
    ...records
      .filter(({ round }) => round === 1 || round % roundStep === 0)
      .map(({ round }) => createLabel(scaleX(round), area.bottom + 17, "middle", round)),
  ], records.map(({ round }) => scaleX(round)), (index) => describeRound(records[index], phases));
}
