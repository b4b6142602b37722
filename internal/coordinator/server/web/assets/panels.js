// Renders the selected job of an Overview message.
import { createBillTable } from "./bill.js";
import { drawSpendChart, drawThroughputChart } from "./chart.js";
import { createCaption, createElement, createTable, setContent } from "./dom.js";
import { computeProgress, describeDestination, describeLaggingDestination, describeOutcomes, listFigures, sumCounts } from "./figures.js";
import {
  escapeText, formatCount, formatDuration, formatKey, formatLocation, formatRate, formatState, formatTime, parseNumber,
} from "./format.js";
import { drawRouteGraph } from "./graph.js";
import { createBadge, createProgressBar, createStateBadge, createTitleRow, describeSubmission } from "./widgets.js";

const MAX_LISTED_DIRECTORIES = 10;

// Events of other kinds are warnings. Warnings and failures are marked on the charts.
const EVENT_TONES = {
  submitted: "planned", planned: "running", resumed: "running", continued: "running", done: "done",
  gateway_lost: "failed", link_unreachable: "failed", failed: "failed", refused: "failed",
};

function getEventTone(event) {
  return EVENT_TONES[event.kind] ?? "warning";
}

function describeWait({ reason, nextProbeTime, pauseTime }) {
  return [reason, nextProbeTime && `next probe at ${formatTime(nextProbeTime)}`, pauseTime && `pauses at ${formatTime(pauseTime)}`]
    .filter(Boolean).join(" · ");
}

function describeDirectories(directories = []) {
  const omittedCount = directories.length - MAX_LISTED_DIRECTORIES;
  return directories.slice(0, MAX_LISTED_DIRECTORIES).join(", ") + (omittedCount > 0 ? ` and ${formatCount(omittedCount)} more` : "");
}

function renderHeading({ job }) {
  setContent("heading", createElement("h1", {}, job.id), createStateBadge(job),
    createCaption(`${formatLocation(job.spec.source)} · submitted ${describeSubmission(job)}`));
  const setNotice = (id, label, text) => setContent(id, ...(text ? [createElement("strong", {}, label), escapeText(text)] : []));
  const { bottleneck = "", secondsSavedByHigherCap: savedSeconds } = job.diagnosis ?? {};
  const saving = savedSeconds >= 1 ? `; another $100 would save ${formatDuration(savedSeconds)}` : "";
  setNotice("waiting", "Waiting", job.wait && describeWait(job.wait));
  setNotice("directories", "Directories", describeDirectories(job.spec.selection?.directories));
  setNotice("behind", "Behind", describeLaggingDestination(job));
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
    createTitleRow(escapeText(progress.partner || progress.region), createCaption(formatLocation(job.spec.destinations[index]))),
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

function createOmissionCaption(job, omittedCount) {
  return createCaption(omittedCount > 0 ? `${formatCount(omittedCount)} more; 'hopcopy job report ${job.id}' lists all` : "");
}

function renderFailures({ job }) {
  const rows = (job.failures ?? []).map(({ key, cause }) => [createElement("code", {}, formatKey(key)), escapeText(cause)]);
  const omittedCount = parseNumber(job.objectsFailed) - rows.length;
  document.getElementById("failure-section").hidden = rows.length === 0;
  setContent("failures", createTable(["Key", "Cause"], rows), createOmissionCaption(job, omittedCount));
}

function renderKeptCopies({ job }) {
  const rows = (job.destinations ?? []).flatMap(({ partner, region, counts }) => (counts?.keptExcludedKeys ?? [])
    .map(({ key, cause }) => [escapeText(partner || region), createElement("code", {}, formatKey(key)), escapeText(cause)]));
  const keptCount = sumCounts(job, "keptExcluded");
  const omittedCount = keptCount - rows.length;
  document.getElementById("kept-section").hidden = keptCount === 0;
  setContent("kept", createTable(["Destination", "Key", "Cause"], rows), createOmissionCaption(job, omittedCount));
}

export function renderOverview(overview) {
  const { job, nodes } = overview;
  document.title = job ? `${formatState(job)} · ${job.id} · hopcopy` : "hopcopy";
  setContent("cluster", `leader: ${nodes.find((node) => node.leader).id}`);
  document.getElementById("job").hidden = !job;
  document.getElementById("placeholder").hidden = Boolean(job);
  if (!job) {
    setContent("placeholder", location.hash ? "The cluster has no job with this ID." : "No jobs yet. Start one with 'hopcopy cp'.");
    return;
  }
  setContent("graph", drawRouteGraph(overview));
  for (const render of [
    renderHeading, renderFigures, renderKeptCopies, renderCharts, renderDestinations, renderLinks, renderEvents, renderFailures,
  ]) {
    render(overview);
  }
}
