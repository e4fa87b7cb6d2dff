// The health line, the job summary, the worker grid and the tables.

import { createElement, createLegendItem, updateChildren } from "./elements.js";
import {
  MISSING_VALUE, formatAge, formatBytes, formatGap, formatSeconds, formatTimestamp,
} from "./format.js";

const NAMED_WORKER_STATES = ["slow", "suspended", "draining", "absent"];
const WORKER_STATES = ["training", "idle", ...NAMED_WORKER_STATES];
const DENSE_WORKER_COUNT = 150;
const HEALTH_LABELS = { healthy: "Healthy", degraded: "Degraded", outage: "Outage", unknown: "Unknown" };
const compareIds = new Intl.Collator("en", { numeric: true }).compare;

function createStateLabel(state) {
  return createElement("span", { class: `state ${state}` }, state);
}

/** rows holds pairs of a unique key and the cells. */
function renderTable(id, headings, rows) {
  const createRow = (tag, key, cells) =>
    createElement("tr", { "data-key": `${tag} ${key}` },
      ...cells.map((cell) => createElement(tag, {}, cell ?? MISSING_VALUE)));
  updateChildren(id, [createRow("th", "", headings), ...rows.map((row) => createRow("td", ...row))]);
}

export function renderHealth({ level, causes, errors }, currentTime) {
  document.querySelector("header").className = level;
  updateChildren("health", [createElement("strong", {}, HEALTH_LABELS[level]), ...causes.map((cause) => `. ${cause}`)]);
  document.getElementById("errors").hidden = !errors.length;
  updateChildren("error-list", errors.map((error) => createElement("li", {}, error)));
  updateChildren("check-time", [`Checked ${formatTimestamp(currentTime)}`]);
}

/** Date the sections of a class unless they are current. readTime is null before the first read. */
export function renderStaleness(className, readTime, currentTime, isCurrent) {
  const note = readTime === null
    ? "Unknown until the cluster answers"
    : `As of ${formatTimestamp(readTime)}, ${formatAge(currentTime - readTime)}`;
  for (const section of document.getElementsByClassName(className)) {
    section.classList.toggle("stale", !isCurrent);
    section.querySelector(".stale-note")?.remove();
    if (!isCurrent) section.prepend(createElement("div", { class: "stale-note" }, note));
  }
}

function isActive(job) {
  return ["queued", "running"].includes(job.state);
}

function getJobState(job, { stalledJobIds }) {
  if (stalledJobIds.includes(job.id)) return "stalled";
  if (job.state !== "queued") return job.state;
  if (job.wait_reason?.startsWith("start:")) return "starting";
  return job.rounds ? "suspended" : "queued";
}

function getWaitReason(job, committed) {
  return ["queued", "suspended"].includes(getJobState(job, committed)) ? job.wait_reason : null;
}

/** name is "train_seconds" or "queued_seconds". */
function formatJobTime(job, { jobProgress }, name) {
  const seconds = (isActive(job) ? jobProgress.get(job.id) : job)?.[name];
  return seconds == null ? null : formatSeconds(seconds);
}

function countJobWorkers(job, { jobProgress }) {
  return isActive(job) ? jobProgress.get(job.id)?.workers : null;
}

function formatTimeLeft(job) {
  if (job.seconds_left == null) return null;
  return formatSeconds(job.seconds_left) + (job.candidates.length ? " for this penalty" : "");
}

function formatPenalties(options) {
  const penalties = ["l1", "l2"]
    .map((name) => [name, options[`${name}_path`]?.join(", ") || options[name]])
    .filter(([, value]) => value != null);
  return penalties.map((pair) => pair.join("=")).join("; ") || "l2=1/n";
}

export function renderJob(committed, pinnedId, models) {
  const { job } = committed;
  document.getElementById("follow-link").hidden = !pinnedId;
  updateChildren("job-title", [job ? `Job ${job.id}` : "Job"]);
  if (!job) {
    updateChildren("job-figures", []);
    updateChildren("job-options", []);
    const absence = pinnedId ? `Job ${pinnedId} does not exist` : "No job has been submitted";
    const failure = `${pinnedId ? `Job ${pinnedId}` : "The current job"} cannot be read until the cluster answers`;
    updateChildren("job-message", [pinnedId === committed.pinnedId ? absence : failure]);
    return;
  }
  const state = getJobState(job, committed);
  const model = models.find(({ name }) => name === job.model);
  const served = model?.certified;
  const absence = !model && job.state === "certified" ? "the model was deleted" : "none is certified";
  const createFigures = (figures) => Object.entries(figures).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value ?? MISSING_VALUE)));
  updateChildren("job-figures", createFigures({
    State: createStateLabel(state),
    Gap: formatGap(job.gap),
    Target: formatGap(job.options.gap),
    Rounds: job.rounds,
    Workers: countJobWorkers(job, committed),
    Time: formatJobTime(job, committed, "train_seconds"),
    Queued: formatJobTime(job, committed, "queued_seconds"),
    "Time left": state === "running" ? formatTimeLeft(job) : null,
    "Last round": job.round_age_seconds == null ? null : formatAge(job.round_age_seconds),
    Sent: formatBytes(job.bytes_sent),
  }));
  updateChildren("job-options", createFigures({
    Model: job.model,
    "Served version": served ? `${served.version}, from job ${served.job}` : absence,
    Datasets: job.options.datasets.join(", "),
    Loss: job.options.loss,
    Penalties: formatPenalties(job.options),
    Priority: job.options.priority,
  }));
  const messages = [
    ...job.candidates.map((candidate) =>
      `${formatPenalties(candidate)}: holdout loss ${candidate.holdout_loss?.toPrecision(6) ?? MISSING_VALUE}`),
    getWaitReason(job, committed) && `Waiting for ${job.wait_reason}`,
    job.reason && `Reason: ${job.reason}`,
    job.unloaded_blocks && `Blocks that no worker has loaded: ${job.unloaded_blocks}`,
    job.last_error && `Last error: ${job.last_error}`,
  ].filter(Boolean);
  updateChildren("job-message", messages.length ? [messages.join("\n")] : []);
}

export function renderWorkers(rows) {
  const idsByState = new Map(WORKER_STATES.map((state) => [state, []]));
  const sortedRows = rows.toSorted(([left], [right]) => compareIds(left, right));
  const cells = sortedRows.map(([id, state, blockCount, address]) => {
    idsByState.get(state).push(id);
    const title = `${id} (${address}): ${state}, ${blockCount} blocks`;
    return createElement("span", { class: `cell ${state}`, role: "img", title, "data-key": id });
  });
  document.getElementById("workers").classList.toggle("dense", rows.length > DENSE_WORKER_COUNT);
  updateChildren("workers", cells);
  const groups = [...idsByState];
  const legendItems = groups.map(([state, ids]) => createLegendItem(state, `${ids.length} ${state}`));
  updateChildren("worker-legend", legendItems);
  const lines = groups
    .filter(([state, ids]) => ids.length && NAMED_WORKER_STATES.includes(state))
    .map(([state, ids]) => createElement("div", { "data-key": state }, `${state}: ${ids.join(", ")}`));
  updateChildren("worker-detail", lines);
}

/** The order does not depend on a job's state, so that no row moves under the pointer. */
export function renderJobs(jobs, committed) {
  const rows = jobs.toSorted((left, right) => right.submitted_at - left.submitted_at).map((job) => [job.id, [
    createElement("a", { href: `#${new URLSearchParams({ job: job.id })}` }, job.id),
    createStateLabel(getJobState(job, committed)),
    job.model,
    job.options.datasets.join(", "),
    formatPenalties(job.options),
    job.rounds,
    formatGap(job.gap),
    formatJobTime(job, committed, "train_seconds"),
    formatTimestamp(job.submitted_at),
    countJobWorkers(job, committed),
    getWaitReason(job, committed),
  ]]);
  const headings = [
    "Job", "State", "Model", "Datasets", "Penalties", "Rounds", "Gap", "Time", "Submitted", "Workers", "Waiting for",
  ];
  renderTable("jobs", headings, rows);
}

export function renderModels(models, currentTime) {
  const rows = models.map(({ name, latest, certified }) => {
    if (!certified) return [name, [name, null, latest, null, null, null]];
    const href = `v1/models/${encodeURIComponent(name)}/versions/${certified.version}`;
    const link = createElement("a", { href }, certified.version);
    const age = formatAge(currentTime - certified.committed_at);
    return [name, [name, link, latest, formatGap(certified.gap), age, certified.job]];
  });
  renderTable("models", ["Model", "Served", "Latest", "Gap", "Committed", "Job"], rows);
}

export function renderCluster(cluster) {
  const rows = cluster.nodes.map((node) => [node.id ?? node.address, [
    node.id,
    node.id === cluster.leader ? "leader" : node.role,
    createStateLabel(node.state),
    node.address,
    formatBytes(node.free_bytes),
  ]]);
  renderTable("nodes", ["Node", "Role", "State", "Address", "Free disk"], rows);
  const createCount = (count, label, state) =>
    createElement("span", { class: count ? `state ${state}` : "" }, `${count} ${label}`);
  const summary = [
    `${cluster.stored_bytes === null ? "Unknown size" : formatBytes(cluster.stored_bytes)} of blobs, `,
    createCount(cluster.under_replicated_blobs, "under-replicated", "suspended"),
    ", ",
    createCount(cluster.missing_blobs, "missing", "failed"),
  ];
  updateChildren("storage", cluster.missing_blobs === null ? ["No storage scan yet"] : summary);
}
