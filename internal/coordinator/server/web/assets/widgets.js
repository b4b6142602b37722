// The elements that both the job list and the selected job show.
import { createElement } from "./dom.js";
import { sumCounts } from "./figures.js";
import { escapeText, formatCount, formatState, formatTime } from "./format.js";

export function createBadge(text, tone) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

// A done job whose --delete-excluded has kept copies is not a success: its command exits with 1.
function getJobTone(job) {
  return formatState(job) === "done" && sumCounts(job, "keptExcluded") ? "warning" : formatState(job);
}

export function createStateBadge(job) {
  const keptCount = sumCounts(job, "keptExcluded");
  const notes = [job.spec.dryRun && "dry run", job.spec.verification && "verification", keptCount && `${formatCount(keptCount)} kept`]
    .filter(Boolean).join(", ");
  return createBadge(formatState(job) + (notes && ` (${notes})`), getJobTone(job));
}

export function createTitleRow(title, detail) {
  return createElement("div", { class: "row" }, createElement("strong", {}, title), detail);
}

export function createProgressBar(job, { percentage }) {
  if (job.spec.dryRun) return createElement("div", {});
  const fill = createElement("div", {});
  fill.style.width = `${percentage}%`;
  return createElement("div", { class: `bar ${getJobTone(job)}` }, fill);
}

export function describeSubmission(job) {
  const labels = Object.entries(job.spec.labels ?? {}).map((pair) => escapeText(pair.join("="))).sort();
  return [formatTime(job.submitTime), ...labels].join(" · ");
}
