// Polls the coordinator for what has changed, and renders it.

import { renderGapChart, renderPhaseChart } from "./charts.js";
import { updateChildren } from "./elements.js";
import { renderCluster, renderJob, renderJobs, renderModels, renderWorkers } from "./panels.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
const SECTION_RENDERERS = { cluster: renderCluster, workers: renderWorkers, jobs: renderJobs };

const digests = {};
const sections = { phases: [], jobs: [], models: [] };
let selection = createSelection(null);

function createSelection(jobId) {
  return { jobId, job: null, rounds: [], message: jobId ? "Loading" : "No job to show" };
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

function renderAvailability(hasLeader, hasQuorum, warning) {
  document.body.classList.toggle("no-leader", !hasLeader);
  document.body.classList.toggle("no-quorum", !hasQuorum);
  document.getElementById("warning").hidden = hasLeader && hasQuorum;
  updateChildren("warning", [`${warning} The page shows the last known state.`]);
}

function renderSelection() {
  renderJob(selection.job, selection.message);
  renderGapChart(selection.rounds, selection.job?.options.gap);
  renderPhaseChart(selection.rounds, sections.phases);
}

async function refreshSections() {
  let state;
  try {
    state = await fetchJson(`dashboard/state?${new URLSearchParams(digests)}`);
  } catch (error) {
    renderAvailability(false, false, `This coordinator is unavailable (${error.message}).`);
    return;
  }
  for (const [name, { digest, content }] of Object.entries(state.sections)) {
    digests[name] = digest;
    sections[name] = content;
    SECTION_RENDERERS[name]?.(content);
  }
  renderModels(sections.models, state.time); // Ages change although the section does not.
  const warning = state.has_quorum ? "The cluster has no leader." : "The cluster has no quorum.";
  renderAvailability(state.has_leader, state.has_quorum, warning);
}

async function fetchNewRounds(target) {
  // The last known round is fetched again, because the next commit adds its gap and commit time.
  const afterRound = (target.rounds.at(-1)?.round ?? 1) - 1;
  const finalRounds = target.rounds.slice(0, -1);
  try {
    const path = `v1/jobs/${encodeURIComponent(target.jobId)}?after_round=${afterRound}`;
    target.job = await fetchJson(path);
    target.rounds = finalRounds.concat(target.job.round_history);
  } catch (error) {
    target.message = error.message;
  }
}

async function refreshSelection() {
  const pinnedId = new URLSearchParams(location.hash.slice(1)).get("job");
  document.getElementById("follow-link").hidden = !pinnedId;
  const jobId = pinnedId || (sections.jobs[0]?.id ?? null);
  if (jobId !== selection.jobId) selection = createSelection(jobId);
  const hasEnded = selection.job && !["queued", "running"].includes(selection.job.state);
  if (jobId && !hasEnded) await fetchNewRounds(selection);
  renderSelection();
}

async function pollCoordinator() {
  try {
    if (document.hidden) return;
    await refreshSections();
    await refreshSelection();
  } finally {
    setTimeout(pollCoordinator, POLL_INTERVAL_MS);
  }
}

addEventListener("resize", renderSelection);
addEventListener("hashchange", () => {
  scrollTo(0, 0);
  refreshSelection();
});
pollCoordinator();
