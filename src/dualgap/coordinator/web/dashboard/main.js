// Polls the coordinator for what has changed, and renders it.

import { renderGapChart, renderPhaseChart } from "./charts.js";
import {
  renderCluster, renderHealth, renderJob, renderJobs, renderModels, renderStaleness, renderWorkers,
} from "./panels.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 8000;
// After this long without a response, the page no longer presents the last state as current.
const STALE_TIMEOUT_MS = 1500;

const digests = {};
const sections = { phases: [], active_jobs: [], finished_jobs: [], models: [] };
// The last results of reads that need a quorum. time is the coordinator's, in Unix seconds.
// pinnedId is the selection that job answers, or null if that has changed since.
let committed = { time: null, pinnedId: "", job: null, rounds: [], stalledJobIds: [], jobProgress: new Map() };
let leaderTime = null;
let isOutage = false;
// The coordinator's clock minus the browser's, which dates the page while no response arrives.
let clockOffset = 0;
let pendingRefresh = Promise.resolve();

function getPinnedJobId() {
  return new URLSearchParams(location.hash.slice(1)).get("job") ?? "";
}

function createUnansweredState(level, cause, errors = []) {
  const time = Date.now() / 1000 + clockOffset;
  return { time, has_leader: false, has_quorum: false, health: { level, causes: [cause], errors }, sections: {} };
}

/** Return the coordinator's state, or one that says why it did not answer. */
async function fetchState(pinnedId) {
  const query = new URLSearchParams({
    ...digests,
    job: pinnedId,
    known_job: committed.job?.id ?? "",
    // The last known round is fetched again, because the next commit adds its gap and commit time.
    after_round: (committed.rounds.at(-1)?.round ?? 1) - 1,
  });
  try {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    const response = await fetch(`dashboard/state?${query}`, { signal });
    if (!response.ok) {
      // A proxy's error page is no JSON.
      const { error } = await response.json().catch(() => ({}));
      throw new Error(error ?? `HTTP status ${response.status}`);
    }
    const body = await response.json();
    clockOffset = body.time - Date.now() / 1000;
    return body;
  } catch (error) {
    return createUnansweredState("outage", "This coordinator does not answer", [error.message]);
  }
}

function storeState({ time, job, health, ...state }, pinnedId) {
  for (const [name, { digest, content }] of Object.entries(state.sections)) {
    digests[name] = digest;
    sections[name] = content;
  }
  if (state.has_leader) leaderTime = time;
  if (!state.has_quorum) {
    if (pinnedId !== committed.pinnedId) committed = { ...committed, pinnedId: null, job: null, rounds: [] };
    return;
  }
  const newRounds = job?.round_history ?? [];
  const knownRounds = job?.id === committed.job?.id ? committed.rounds : [];
  const firstNewRound = newRounds[0]?.round ?? Infinity;
  const rounds = knownRounds.filter(({ round }) => round < firstNewRound).concat(newRounds);
  const jobProgress = new Map(Object.entries(state.job_progress));
  committed = { time, pinnedId, job, rounds, stalledJobIds: health.stalled_jobs, jobProgress };
}

function renderCharts() {
  renderGapChart(committed.rounds, committed.job?.options.gap, committed.job?.selected_version);
  renderPhaseChart(committed.rounds, sections.phases);
}

function renderAvailability(state) {
  renderHealth(state.health, state.time);
  renderStaleness("needs-leader", leaderTime, state.time, state.has_leader);
  renderStaleness("needs-quorum", committed.time, state.time, state.has_quorum);
}

async function refreshPage() {
  const pinnedId = getPinnedJobId();
  const staleTimer = setTimeout(() => {
    // During an outage, responses are slow, and its causes must stay visible.
    if (!isOutage) renderAvailability(createUnansweredState("unknown", "Waiting for this coordinator"));
  }, STALE_TIMEOUT_MS);
  const state = await fetchState(pinnedId);
  clearTimeout(staleTimer);
  isOutage = state.health.level === "outage";
  storeState(state, pinnedId);
  renderAvailability(state);
  if (state.sections.cluster) renderCluster(sections.cluster);
  if (state.sections.workers) renderWorkers(sections.workers);
  if (committed.time === null) return;
  renderJob(committed, pinnedId, sections.models);
  renderJobs([...sections.active_jobs, ...sections.finished_jobs], committed);
  renderModels(sections.models, state.time);
  renderCharts();
}

/** Refreshes run one at a time, so that no response replaces a newer one. */
function queueRefresh() {
  pendingRefresh = pendingRefresh.then(refreshPage).catch(reportError);
  return pendingRefresh;
}

async function pollCoordinator() {
  if (!document.hidden) await queueRefresh();
  setTimeout(pollCoordinator, POLL_INTERVAL_MS);
}

addEventListener("resize", () => committed.time && renderCharts());
addEventListener("hashchange", () => {
  scrollTo(0, 0);
  queueRefresh();
});
pollCoordinator();
