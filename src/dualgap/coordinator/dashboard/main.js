// Polls the coordinator for what has changed, and renders it.

import { renderGapChart, renderPhaseChart } from "./charts.js";
import {
  renderCluster, renderHealth, renderJob, renderJobs, renderModels, renderStaleness, renderWorkers,
} from "./panels.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 8000;

const digests = {};
const sections = { phases: [], active_jobs: [], finished_jobs: [], models: [] };
// The last results of reads that need a quorum. time is the coordinator's, in Unix seconds.
let committed = { time: null, job: null, rounds: [], stalledJobId: null };
let leaderTime = null;
// The coordinator's clock minus the browser's, which dates the page while no response arrives.
let clockOffset = 0;
let pendingRefresh = Promise.resolve();

function getPinnedJobId() {
  return new URLSearchParams(location.hash.slice(1)).get("job") ?? "";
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
    const body = await response.json();
    if (!response.ok) throw new Error(body.error);
    clockOffset = body.time - Date.now() / 1000;
    return body;
  } catch (error) {
    const causes = [`This coordinator does not answer: ${error.message}`];
    const time = Date.now() / 1000 + clockOffset;
    return { time, has_leader: false, has_quorum: false, health: { level: "outage", causes }, sections: {} };
  }
}

function storeState({ time, job, health, ...state }) {
  for (const [name, { digest, content }] of Object.entries(state.sections)) {
    digests[name] = digest;
    sections[name] = content;
  }
  if (state.has_leader) leaderTime = time;
  if (!state.has_quorum) return;
  const newRounds = job?.round_history ?? [];
  const knownRounds = job?.id === committed.job?.id ? committed.rounds : [];
  const firstNewRound = newRounds[0]?.round ?? Infinity;
  const rounds = knownRounds.filter(({ round }) => round < firstNewRound).concat(newRounds);
  committed = { time, job, rounds, stalledJobId: health.stalled_job };
}

function renderCharts() {
  renderGapChart(committed.rounds, committed.job?.options.gap);
  renderPhaseChart(committed.rounds, sections.phases);
}

async function refreshPage() {
  const pinnedId = getPinnedJobId();
  const state = await fetchState(pinnedId);
  storeState(state);
  renderHealth(state.health, state.time);
  renderStaleness("needs-leader", leaderTime, state.time, state.has_leader);
  renderStaleness("needs-quorum", committed.time, state.time, state.has_quorum);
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
