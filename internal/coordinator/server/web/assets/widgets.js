// The elements that both the job list and the selected job show.
import { createElement } from "./dom.js";
import { escapeText, formatState, formatTime } from "./format.js";

export function createBadge(text, tone) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

export function createStateBadge(job) {
  return createBadge(formatState(job) + (job.spec.dryRun ? " (dry run)" : ""), formatState(job));
}

export function createTitleRow(title, detail) {
  return createElement("div", { class: "row" }, createElement("strong", {}, title), detail);
}

export function createProgressBar(job, { percentage }) {
  const fill = createElement("div", {});
  fill.style.width = `${percentage}%`;
  return createElement("div", { class: `bar ${formatState(job)}` }, fill);
}

export function describeSubmission(job) {
  const labels = Object.entries(job.spec.labels ?? {}).map((pair) => escapeText(pair.join("="))).sort();
  return [formatTime(job.submitTime), ...labels].join(" · ");
}
