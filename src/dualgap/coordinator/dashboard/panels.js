// The job summary, the worker grid and the tables.

import { createElement, createLegendItem, updateChildren } from "./elements.js";
import {
  MISSING_VALUE, formatAge, formatBytes, formatGap, formatSeconds, formatTimestamp,
} from "./format.js";

const UNAVAILABLE_STATES = ["suspended", "draining", "absent"];
const WORKER_STATES = ["training", "idle", ...UNAVAILABLE_STATES];
const DENSE_WORKER_COUNT = 150;
const MAX_LISTED_WORKER_COUNT = 12;
const compareIds = new Intl.Collator("en", { numeric: true }).compare;

function createStateLabel(state) {
  return createElement("span", { class: `state ${state}` }, state);
}

function renderTable(id, headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell ?? MISSING_VALUE)));
  updateChildren(id, [createRow("th", headings), ...rows.map((cells) => createRow("td", cells))]);
}

/** Show job, or message if job is null. */
export function renderJob(job, message) {
  updateChildren("job-title", [job ? `Job ${job.id}` : "Job"]);
  if (!job) {
    updateChildren("job-figures", []);
    updateChildren("job-message", [message]);
    return;
  }
  const figures = {
    State: createStateLabel(job.state),
    Model: job.model,
    Loss: job.options.loss,
    Gap: formatGap(job.gap),
    Target: formatGap(job.options.gap),
    Rounds: job.rounds,
    Time: formatSeconds(job.train_seconds),
    Sent: formatBytes(job.bytes_sent),
  };
  const createFigure = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  updateChildren("job-figures", Object.entries(figures).map(createFigure));
  const messages = [
    job.reason && `Reason: ${job.reason}`,
    job.unloaded_blocks && `Blocks that no worker has loaded: ${job.unloaded_blocks}`,
    job.last_error && `Last error: ${job.last_error}`,
  ];
  updateChildren("job-message", [messages.filter(Boolean).join("\n")]);
}

export function renderWorkers(rows) {
  const idsByState = new Map(WORKER_STATES.map((state) => [state, []]));
  const sortedRows = rows.toSorted(([left], [right]) => compareIds(left, right));
  const cells = sortedRows.map(([id, nodeState, blockCount, address]) => {
    const availableState = blockCount ? "training" : "idle";
    const state = nodeState === "available" ? availableState : nodeState;
    idsByState.get(state).push(id);
    const title = `${id} (${address}): ${state}, ${blockCount} blocks`;
    return createElement("span", { class: `cell ${state}`, role: "img", title });
  });
  document.getElementById("workers").classList.toggle("dense", rows.length > DENSE_WORKER_COUNT);
  updateChildren("workers", cells);
  const groups = [...idsByState];
  const legendItems = groups.map(([state, ids]) => createLegendItem(state, `${ids.length} ${state}`));
  updateChildren("worker-legend", legendItems);
  const lines = groups
    .filter(([state, ids]) => ids.length && UNAVAILABLE_STATES.includes(state))
    .map(([state, ids]) => {
      const omittedCount = ids.length - MAX_LISTED_WORKER_COUNT;
      const suffix = omittedCount > 0 ? ` and ${omittedCount} more` : "";
      return `${state}: ${ids.slice(0, MAX_LISTED_WORKER_COUNT).join(", ")}${suffix}`;
    });
  updateChildren("worker-detail", lines.length ? [lines.join("\n")] : []);
}

export function renderJobs(jobs) {
  const rows = jobs.map((job) => [
    createElement("a", { href: `#${new URLSearchParams({ job: job.id })}` }, job.id),
    job.model,
    createStateLabel(job.state),
    job.rounds,
    formatGap(job.gap),
    formatSeconds(job.train_seconds),
    formatTimestamp(job.submitted_at),
    job.reason,
  ]);
  renderTable("jobs", ["Job", "Model", "State", "Rounds", "Gap", "Time", "Submitted", "Reason"], rows);
}

export function renderModels(models, currentTime) {
  const rows = models.map(({ name, latest, certified }) => {
    if (!certified) return [name, latest, null, null, null, null];
    const href = `v1/models/${encodeURIComponent(name)}/versions/${certified.version}`;
    const link = createElement("a", { href }, certified.version);
    const age = formatAge(currentTime - certified.committed_at);
    return [name, latest, link, formatGap(certified.gap), age, certified.job];
  });
  renderTable("models", ["Model", "Latest", "Certified", "Gap", "Committed", "Job"], rows);
}

export function renderCluster(cluster) {
  const rows = cluster.nodes.map((node) => [
    node.id,
    node.id === cluster.leader ? "leader" : node.role,
    createStateLabel(node.state),
    node.address,
    formatBytes(node.free_bytes),
  ]);
  renderTable("nodes", ["Node", "Role", "State", "Address", "Free disk"], rows);
  const createCount = (count, label, state) =>
    createElement("span", { class: count ? `state ${state}` : "" }, `${count} ${label}`);
  const summary = [
    `${formatBytes(cluster.stored_bytes)} of blobs, `,
    createCount(cluster.under_replicated_blobs, "under-replicated", "suspended"),
    ", ",
    createCount(cluster.missing_blobs, "missing", "failed"),
  ];
  updateChildren("storage", cluster.stored_bytes === null ? ["No storage scan yet"] : summary);
}
