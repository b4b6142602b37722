// The headline figures of a job, and the progress of its destinations.
import { formatBytes, formatCount, formatDuration, formatMoney, formatRate, formatState, formatTime, parseNumber } from "./format.js";

// The statuses of 'job report' for the keys that the source has, and for those that it no longer has.
const LISTED_STATUSES = ["copied", "reused", "adopted", "unchanged", "pending", "failed", "deferred"];
const REMOVED_STATUSES = ["removedAtSource", "deleted"];

// Returns the sum of one field of ObjectCounts over the destinations.
export function sumCounts(job, field) {
  return (job.destinations ?? []).reduce((sum, { counts }) => sum + parseNumber(counts?.[field]), 0);
}

// A job of an older release has no counts by status.
function computeFailedShare(job, { counts }) {
  if (!counts) return parseNumber(job.objectsFailed) / Math.max(parseNumber(job.objectsTotal), 1);
  const listedCount = LISTED_STATUSES.reduce((sum, status) => sum + parseNumber(counts[status]), 0);
  return parseNumber(counts.failed) / Math.max(listedCount, 1);
}

// Splits what a destination holds into the bytes that the job copied and those that needed no copy.
// The percentage is that of the needed bytes, but at most that of the objects that have not failed.
export function computeProgress(job, progress) {
  const delivered = parseNumber(progress.bytesDelivered);
  const needed = parseNumber(progress.bytesNeeded);
  const unchanged = progress.counts
    ? parseNumber(progress.counts.bytesInPlace)
    : Math.max(parseNumber(progress.bytesVerified) - needed, 0);
  const copied = delivered - unchanged;
  const hasEnded = formatState(job) === "done" || (formatState(job) === "failed" && job.objectsFailed);
  // An object that turns out to be in place was needed, and is not copied.
  const byteShare = formatState(job) === "done" ? 1 : needed ? copied / needed : Number(Boolean(hasEnded));
  const share = Math.min(byteShare, 1 - computeFailedShare(job, progress));
  return { needed, copied, unchanged, percentage: Math.floor(Number((100 * share).toFixed(9))) };
}

// Returns the progress of each destination, from the slowest.
function rankDestinations(job) {
  // A destination that needs nothing has 0% until the job ends.
  const isWaiting = ({ needed, percentage }) => !needed && !percentage && !job.objectsFailed;
  return (job.destinations ?? [{}]).map((destination) => ({ ...computeProgress(job, destination), destination }))
    .sort((a, b) => isWaiting(a) - isWaiting(b) || a.percentage - b.percentage || b.needed - a.needed);
}

function computeCheckedProgress({ verification = {}, bytesTotal }) {
  const [checked, total] = [verification.bytesChecked, bytesTotal].map(parseNumber);
  return { checked, total, percentage: verification.hasFindings ? 100 : Math.floor((100 * checked) / Math.max(total, 1)) };
}

// Returns the job's percentage, its headline figure, and the byte count for the job list.
export function summarizeProgress(job) {
  if (job.spec.verification) {
    const { checked, total, percentage } = computeCheckedProgress(job);
    const figure = ["Checked", `${percentage}%`, `${formatBytes(checked)} of ${formatBytes(total)} checked`];
    return { percentage, figure, volume: `${formatBytes(checked)} checked` };
  }
  const ranking = rankDestinations(job);
  if (job.spec.dryRun) {
    const needed = formatBytes(Math.max(...ranking.map((progress) => progress.needed)));
    return { figure: ["To copy", needed, "to the destination that lacks most"], volume: `${needed} to copy` };
  }
  const { percentage, copied } = ranking[0];
  return { percentage, copied, figure: ["Delivered", `${percentage}%`, describeBytes(ranking[0])], volume: `${formatBytes(copied)} copied` };
}

// Describes the slowest destination, if another one is further along or does not wait for it.
export function describeLaggingDestination(job) {
  if (job.spec.dryRun) return "";
  const ranking = rankDestinations(job);
  const highest = Math.max(...ranking.map(({ percentage }) => percentage));
  const lagging = ranking.filter(({ destination, needed, percentage }) =>
    destination.separation || (percentage < highest && (needed || destination.counts?.failed)));
  if (lagging.length === 0) return "";
  const { destination, percentage } = lagging[0];
  return [
    `${destination.partner || destination.region} has ${percentage}%, the furthest destination ${highest}%`,
    destination.separation,
    destination.counts?.failed && `${formatCount(destination.counts.failed)} failed`,
    destination.remainingSeconds && `ETA ${formatDuration(destination.remainingSeconds)}`,
    lagging.length > 1 && `${lagging.length - 1} more behind`,
  ].filter(Boolean).join(" · ");
}

function describeBytes({ needed, copied, unchanged }) {
  return `${formatBytes(copied)}${copied < needed ? ` of ${formatBytes(needed)}` : ""} copied, ${formatBytes(unchanged)} unchanged`;
}

// Returns the counts of 'job report' that are not zero, and why --delete has kept copies.
export function describeOutcomes({ counts, omissions }) {
  counts ??= { deferred: omissions?.objectsDeferred, removedAtSource: omissions?.objectsRemovedAtSource };
  const describeStatus = (status) => status.replace(/[A-Z]/g, (letter) => ` ${letter.toLowerCase()}`);
  const undeletedCount = parseNumber(counts.excluded) - parseNumber(counts.keptExcluded);
  return [
    ...[...LISTED_STATUSES, ...REMOVED_STATUSES].filter((status) => counts[status])
      .map((status) => `${formatCount(counts[status])} ${describeStatus(status)}`),
    ...Object.keys(counts.kept ?? {}).sort().map((reason) => `${formatCount(counts.kept[reason])} kept: ${reason}`),
    undeletedCount && `${formatCount(undeletedCount)} excluded, to delete`,
    counts.keptExcluded && `${formatCount(counts.keptExcluded)} excluded but kept`,
  ].filter(Boolean).join(" · ");
}

export function describeDestination(job, progress) {
  if (job.spec.dryRun) {
    const { needed, unchanged } = computeProgress(job, progress);
    return `${formatBytes(needed)} to copy, ${formatBytes(unchanged)} unchanged`;
  }
  return [
    describeBytes(computeProgress(job, progress)),
    `${formatCount(progress.objectsVerified)} objects verified`,
    job.diagnosis && formatRate(progress.throughputGbps),
    progress.remainingSeconds && `ETA ${formatDuration(progress.remainingSeconds)}`,
    progress.separation,
  ].filter(Boolean).join(" · ");
}

// Returns the detail of the object count.
function describeExceptions(job) {
  if (job.spec.verification) {
    if (!job.verification?.hasFindings) return "no result yet";
    return formatState(job) === "done" ? "no problem found" : "not complete and intact";
  }
  const deferredCount = Math.max(0, ...(job.destinations ?? []).map(({ omissions }) => parseNumber(omissions?.objectsDeferred)));
  const [deletedCount, keptCount] = ["deleted", "keptExcluded"].map((field) => sumCounts(job, field));
  return [
    `${formatCount(job.objectsFailed)} ${job.spec.dryRun ? "would fail" : "failed"}`,
    deferredCount && `${formatCount(deferredCount)} deferred`,
    deletedCount && `${formatCount(deletedCount)} deleted`,
    keptCount && `${formatCount(keptCount)} kept`,
  ].filter(Boolean).join(", ");
}

// Returns the rate of a copy, or the quote of a dry run.
function buildRateFigure(job, copied) {
  const { diagnosis, plan, admittedPlan } = job;
  if (job.spec.verification) return undefined;
  if (job.spec.dryRun) {
    return admittedPlan && [
      "Quote",
      formatMoney(admittedPlan.costNanodollars),
      `${formatDuration(admittedPlan.durationSeconds)} at ${formatRate(admittedPlan.throughputGbps)}, plus another listing`,
    ];
  }
  return diagnosis
    ? ["Throughput", formatRate(diagnosis.throughputGbps), plan ? `planned ${formatRate(plan.throughputGbps)}` : "no plan"]
    : ["Average rate", copied ? formatRate((copied * 8e-9) / parseNumber(job.elapsedSeconds)) : "–", "from submit to stop"];
}

// Returns a [label, value, detail] for each figure.
export function listFigures({ job, nodes }) {
  const { diagnosis } = job;
  const { figure, copied } = summarizeProgress(job);
  const elapsedSeconds = parseNumber(job.elapsedSeconds);
  const formatEnd = (remainingSeconds) => formatTime(Date.parse(job.submitTime) + 1000 * (elapsedSeconds + remainingSeconds));
  const capText = job.maxCostNanodollars ? `of a ${formatMoney(job.maxCostNanodollars)} cap` : "";
  const gatewayCount = nodes.filter((node) => node.role === "gateway").length;
  return [
    figure,
    buildRateFigure(job, copied),
    ["Spent", formatMoney(job.spentNanodollars), capText],
    diagnosis?.expectedCostNanodollars && ["Expected cost", formatMoney(diagnosis.expectedCostNanodollars), capText],
    diagnosis?.remainingSeconds >= 0 &&
      ["Expected end", `in ${formatDuration(diagnosis.remainingSeconds)}`, formatEnd(diagnosis.remainingSeconds)],
    ["Elapsed", formatDuration(elapsedSeconds), diagnosis ? "" : `until ${formatEnd(0)}`],
    ["Objects", formatCount(job.objectsTotal), describeExceptions(job)],
    ["Gateways", formatCount(gatewayCount), `${formatBytes(job.bytesResent)} resent`],
  ].filter(Boolean);
}
