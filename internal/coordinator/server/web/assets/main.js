// Polls the coordinator for the job that the URL fragment names, and for the job list.
import { createElement, setContent } from "./dom.js";
import { formatTime } from "./format.js";
import { buildJobFilter, isJobListFiltered, renderJobList, watchJobFilter } from "./job_list.js";
import { renderOverview } from "./panels.js";

const POLL_INTERVAL_MS = 1000;
// A filter may read all finished jobs, so its result is refreshed less often.
const FILTERED_LIST_INTERVAL_MS = 10_000;
const TYPING_DELAY_MS = 200;
const STALENESS_TIMEOUT_MS = 1900;
const REQUEST_TIMEOUT_MS = 8000;
const NO_ANSWER = "No coordinator answers.";
const readToken = location.pathname.split("/").at(-2);

let pollTimer;
let stalenessTimer;
let lastUpdateTime;
let latestPollNumber = 0;
let listDueTime = 0;

// A ResponseError has a coordinator's explanation.
class ResponseError extends Error {}

async function fetchOverview(omitJobs) {
  const response = await fetch("/hopcopy.v1.MonitorService/GetOverview", {
    method: "POST",
    headers: { "Content-Type": "application/json", Authorization: `Bearer ${readToken}` },
    body: JSON.stringify({ jobId: location.hash.slice(1), jobFilter: buildJobFilter(), omitJobs }),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (response.status === 401) throw new ResponseError("This page's token is no longer valid. Run 'hopcopy cluster page'.");
  if (!response.ok) throw new ResponseError(`The coordinator cannot report: ${body.message}.`);
  return body;
}

function setConnectionStatus(tone, text) {
  document.getElementById("connection").className = `badge ${tone}`;
  document.body.classList.toggle("stale", tone !== "live");
  setContent("connection", text);
}

function markStale() {
  clearTimeout(stalenessTimer);
  setConnectionStatus("failed", `not updating${lastUpdateTime ? ` since ${formatTime(lastUpdateTime)}` : ""}`);
}

function showOutage(cause) {
  markStale();
  const age = lastUpdateTime ? `The figures below are from ${formatTime(lastUpdateTime)}. ` : "";
  setContent("outage", createElement("strong", {}, cause), `${age}The page keeps trying.`);
}

function markLive() {
  lastUpdateTime = new Date();
  clearTimeout(stalenessTimer);
  stalenessTimer = setTimeout(markStale, STALENESS_TIMEOUT_MS);
  setConnectionStatus("live", "live");
  setContent("outage");
}

// Polling stops while the tab is hidden.
async function pollOverview(pollNumber) {
  const omitJobs = Date.now() < listDueTime;
  const overview = await fetchOverview(omitJobs).catch((error) => error);
  if (pollNumber !== latestPollNumber) return;
  if (!document.hidden) schedulePoll(POLL_INTERVAL_MS);
  if (overview instanceof Error) {
    console.error(overview);
    showOutage(overview instanceof ResponseError ? overview.message : NO_ANSWER);
    return;
  }
  if (!location.hash && overview.job) history.replaceState(null, "", `#${overview.job.id}`);
  if (!omitJobs) {
    renderJobList(overview);
    listDueTime = isJobListFiltered() ? Date.now() + FILTERED_LIST_INTERVAL_MS : 0;
  }
  renderOverview(overview);
  markLive();
}

// A call supersedes any poll that is scheduled or in progress.
function schedulePoll(delayMs) {
  clearTimeout(pollTimer);
  pollTimer = setTimeout(pollOverview, delayMs, ++latestPollNumber);
}

function refreshPage(delayMs) {
  listDueTime = 0;
  schedulePoll(delayMs);
}

watchJobFilter(() => refreshPage(TYPING_DELAY_MS));
window.addEventListener("hashchange", () => {
  window.scrollTo(0, 0);
  refreshPage(0);
});
document.addEventListener("visibilitychange", () => refreshPage(0));
refreshPage(0);
