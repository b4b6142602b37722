// Renders an Overview message into the page.
import { createBillTable } from "./bill.js";
import { drawSpendChart, drawThroughputChart } from "./chart.js";
import { createCaption, createElement, createTable, setContent } from "./dom.js";
import { computeProgress, describeDestination, describeOutcomes, findSlowestProgress, listFigures } from "./figures.js";
import {
  escapeText, formatBytes, formatCount, formatDuration, formatKey, formatLocation, formatMoney, formatRate, formatState,
  formatTime, parseNumber,
} from "./format.js";
import { drawRouteGraph } from "./graph.js";

const MAX_LISTED_DESTINATIONS = 4;

// Events of other kinds are warnings. Warnings and failures are marked on the charts.
const EVENT_TONES = {
  submitted: "planned", planned: "running", resumed: "running", done: "done",
  gateway_lost: "failed", link_unreachable: "failed", failed: "failed", refused: "failed",
};

function getEventTone(event) {
  return EVENT_TONES[event.kind] ?? "warning";
}

function createBadge(text, tone) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

function createStateBadge(job) {
  return createBadge(formatState(job) + (job.spec.dryRun ? " (dry run)" : ""), formatState(job));
}

function createTitleRow(title, detail) {
  return createElement("div", { class: "row" }, createElement("strong", {}, title), detail);
}

function createProgressBar(job, { percentage }) {
  const fill = createElement("div", {});
  fill.style.width = `${percentage}%`;
  return createElement("div", { class: `bar ${formatState(job)}` }, fill);
}

function describeSubmission(job) {
  const labels = Object.entries(job.spec.labels ?? {}).map((pair) => escapeText(pair.join("="))).sort();
  return [formatTime(job.submitTime), ...labels].join(" · ");
}

function renderJobList(jobs, selectedId, omittedCount) {
  setContent("omitted-jobs", omittedCount ? `${formatCount(omittedCount)} older finished jobs are not shown; 'hopcopy job list' has all` : "");
  setContent("jobs", ...jobs.toReversed().map((job) => {
    const progress = findSlowestProgress(job);
    const totals = [`${formatBytes(progress.copied)} copied`, formatMoney(job.spentNanodollars), formatDuration(job.elapsedSeconds)];
    return createElement("a", { href: `#${job.id}`, "aria-current": job.id === selectedId },
      createTitleRow(job.id, createStateBadge(job)),
      createCaption(describeSubmission(job)),
      createCaption(escapeText(job.spec.source.url)),
      ...(job.spec.destinations.length > MAX_LISTED_DESTINATIONS
        ? [`${job.spec.destinations.length} destinations`] : job.spec.destinations.map(formatLocation))
        .map((text) => createCaption(`→\u00a0${text}`)),
      createProgressBar(job, progress),
      createCaption(totals.join(" · ")));
  }));
}

function renderHeading({ job }) {
  setContent("heading", createElement("h1", {}, job.id), createStateBadge(job),
    createCaption(`${formatLocation(job.spec.source)} · submitted ${describeSubmission(job)}`));
  const setNotice = (id, label, text) => setContent(id, ...(text ? [createElement("strong", {}, label), escapeText(text)] : []));
  const { bottleneck = "", secondsSavedByHigherCap: savedSeconds } = job.diagnosis ?? {};
  const saving = savedSeconds >= 1 ? `; another $100 would save ${formatDuration(savedSeconds)}` : "";
  setNotice("bottleneck", "Bottleneck", bottleneck + saving);
  setNotice("reason", "Reason", job.reason);
  setNotice("warnings", "Warning", job.warnings?.join(" · "));
  setNotice("next-step", "Next", job.nextStep);
  setNotice("archived", "Archived", job.isArchived && "Charts and events are kept for 30 days.");
}

function renderFigures(overview) {
  setContent("figures", ...listFigures(overview).map(([label, value, detail]) =>
    createElement("div", { class: "figure" }, createCaption(label), createElement("strong", {}, value), createCaption(detail))));
}

function renderCharts({ job, activity }) {
  const markers = (job.events ?? []).filter((event) => ["warning", "failed"].includes(getEventTone(event)))
    .map(({ time, message }) => ({ seconds: (new Date(time) - new Date(job.submitTime)) / 1000, message }));
  for (const [id, drawChart] of [["throughput", drawThroughputChart], ["spend", drawSpendChart]]) {
    setContent(id, drawChart(activity.history ?? [], markers, document.getElementById(id).clientWidth));
  }
}

function renderDestinations({ job }) {
  setContent("destinations", ...(job.destinations ?? []).map((progress, index) => createElement("div", {},
    createTitleRow(progress.region, createCaption(escapeText(job.spec.destinations[index].url))),
    createProgressBar(job, computeProgress(job, progress)),
    createCaption(describeDestination(job, progress)),
    createCaption(describeOutcomes(progress)))));
}

function renderLinks({ job, activity }) {
  const rows = (activity.links ?? []).map(({ link: { src, dst }, plannedGbps, actualGbps, slow, unreachable }) => [
    `${src} → ${dst}${unreachable ? " (unreachable)" : slow ? " (slow)" : ""}`,
    formatRate(plannedGbps),
    job.diagnosis ? formatRate(actualGbps) : "–",
  ]);
  setContent("links", createTable(["Link", "Planned", "Actual"], rows));
  setContent("bill", createBillTable(job));
}

function renderEvents({ job }) {
  const rows = (job.events ?? []).toReversed().map((event) => [
    createElement("time", { title: event.time }, formatTime(event.time)),
    createBadge(event.kind.replaceAll("_", " "), getEventTone(event)),
    escapeText(event.message),
  ]);
  setContent("events", createTable(["Time", "Event", "Detail"], rows));
}

function renderFailures({ job }) {
  const rows = (job.failures ?? []).map(({ key, cause }) => [createElement("code", {}, formatKey(key)), escapeText(cause)]);
  const omittedCount = parseNumber(job.objectsFailed) - rows.length;
  document.getElementById("failure-section").hidden = rows.length === 0;
  setContent("failures", createTable(["Key", "Cause"], rows),
    createCaption(omittedCount > 0 ? `${formatCount(omittedCount)} more; 'hopcopy job report ${job.id}' lists all` : ""));
}

export function renderOverview(overview) {
  const { job, jobs = [], nodes } = overview;
  document.title = job ? `${formatState(job)} · ${job.id} · hopcopy` : "hopcopy";
  setContent("cluster", `leader: ${nodes.find((node) => node.leader).id}`);
  renderJobList(jobs, job?.id, overview.omittedJobCount);
  document.getElementById("job").hidden = !job;
  document.getElementById("placeholder").hidden = Boolean(job);
  if (!job) {
    setContent("placeholder", jobs.length > 0 ? "The cluster has no job with this ID." : "No jobs yet. Start one with 'hopcopy cp'.");
    return;
  }
  setContent("graph", drawRouteGraph(overview));
  for (const render of [renderHeading, renderFigures, renderCharts, renderDestinations, renderLinks, renderEvents, renderFailures]) {
    render(overview);
  }
}
