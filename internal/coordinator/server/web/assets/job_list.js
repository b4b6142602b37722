// The job list, with its search, filters and paging.
import { createCaption, createElement, setContent } from "./dom.js";
import { summarizeProgress } from "./figures.js";
import { escapeText, formatDuration, formatLocation, formatMoney } from "./format.js";
import { createProgressBar, createStateBadge, createTitleRow, describeSubmission } from "./widgets.js";

const PAGE_SIZE = 25;
const MAX_LISTED_DESTINATIONS = 4;
const DAY_MS = 86_400_000;

const getElement = (id) => document.getElementById(id);
// The token of each page up to the present one.
let pageTokens = [""];
let nextPageToken;

// Returns the ListJobsRequest that the controls describe.
export function buildJobFilter() {
  const [search, states, dayCount] = ["search", "state", "age"].map((id) => getElement(id).value.trim());
  return {
    search: search.toWellFormed(),
    states: states ? states.split(" ").map((state) => `JOB_STATE_${state}`) : [],
    since: dayCount ? new Date(Date.now() - dayCount * DAY_MS) : undefined,
    pageSize: PAGE_SIZE,
    pageToken: pageTokens.at(-1),
  };
}

export function isJobListFiltered() {
  const { search, states, since } = buildJobFilter();
  return Boolean(search || states.length || since);
}

// Calls onChange after each change of buildJobFilter's result.
export function watchJobFilter(onChange) {
  const setPageTokens = (tokens) => {
    pageTokens = tokens;
    getElement("newer").disabled = getElement("older").disabled = true;
    onChange();
  };
  getElement("job-filter").addEventListener("input", () => setPageTokens([""]));
  getElement("older").addEventListener("click", () => setPageTokens([...pageTokens, nextPageToken]));
  getElement("newer").addEventListener("click", () => setPageTokens(pageTokens.slice(0, -1)));
  getElement("show-jobs").addEventListener("click", () => getElement("job-list").scrollIntoView());
}

function createJobLink(job, selectedId) {
  const progress = summarizeProgress(job);
  const totals = [progress.volume, formatMoney(job.spentNanodollars), formatDuration(job.elapsedSeconds)];
  const { source, destinations = [] } = job.spec;
  const destinationTexts = destinations.length > MAX_LISTED_DESTINATIONS
    ? [`${destinations.length} destinations`]
    : destinations.map((location) => escapeText(location.partner) || formatLocation(location));
  return createElement("a", { href: `#${job.id}`, "aria-current": job.id === selectedId },
    createTitleRow(job.id, createStateBadge(job)),
    createCaption(describeSubmission(job)),
    createCaption(escapeText(source.url)),
    ...destinationTexts.map((text) => createCaption(`→\u00a0${text}`)),
    createProgressBar(job, progress),
    createCaption(totals.join(" · ")));
}

export function renderJobList(overview) {
  const links = (overview.jobs ?? []).toReversed().map((job) => createJobLink(job, overview.job?.id));
  setContent("jobs", ...(links.length === 0 && isJobListFiltered() ? [createCaption("No job matches.")] : links));
  nextPageToken = overview.nextPageToken;
  getElement("older").disabled = !nextPageToken;
  getElement("newer").disabled = pageTokens.length === 1;
  getElement("paging").hidden = !nextPageToken && pageTokens.length === 1;
  setContent("page-number", `Page ${pageTokens.length}`);
}
