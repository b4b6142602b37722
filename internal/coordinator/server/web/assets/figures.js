// The headline figures of a job, and the progress of its destinations.
import { formatBytes, formatCount, formatDuration, formatMoney, formatRate, formatState, formatTime, parseNumber } from "./format.js";

// Splits what a destination holds into the bytes that the job copied and those that needed no copy.
export function computeProgress(job, progress) {
  const total = parseNumber(job.bytesTotal) - parseNumber(progress.omissions?.bytesOmitted) -
    parseNumber(progress.omissions?.bytesFailed);
  const delivered = parseNumber(progress.bytesDelivered);
  const needed = parseNumber(progress.bytesNeeded);
  const unchanged = Math.min(delivered, Math.max(total - needed, 0));
  const copied = delivered - unchanged;
  const percentage = needed ? Math.min(Math.floor((100 * copied) / needed), 100) : formatState(job) === "done" ? 100 : 0;
  return { needed, copied, unchanged, percentage };
}

export function findSlowestProgress(job) {
  return (job.destinations ?? [{}]).map((progress) => computeProgress(job, progress))
    .sort((a, b) => !a.needed - !b.needed || a.percentage - b.percentage || b.needed - a.needed)[0];
}

function describeBytes({ needed, copied, unchanged }) {
  return `${formatBytes(copied)}${copied < needed ? ` of ${formatBytes(needed)}` : ""} copied, ${formatBytes(unchanged)} unchanged`;
}

export function describeDestination(job, progress) {
  return [
    describeBytes(computeProgress(job, progress)),
    `${formatCount(progress.objectsVerified)} objects verified`,
    progress.omissions?.objectsDeferred && `${formatCount(progress.omissions.objectsDeferred)} deferred`,
    job.diagnosis && formatRate(progress.throughputGbps),
    progress.remainingSeconds && `ETA ${formatDuration(progress.remainingSeconds)}`,
    progress.separation,
  ].filter(Boolean).join(" · ");
}

// Returns a [label, value, detail] for each figure.
export function listFigures({ job, nodes }) {
  const { diagnosis } = job;
  const progress = findSlowestProgress(job);
  const elapsedSeconds = parseNumber(job.elapsedSeconds);
  const formatEnd = (remainingSeconds) => formatTime(Date.parse(job.submitTime) + 1000 * (elapsedSeconds + remainingSeconds));
  const capText = job.maxCostNanodollars ? `of a ${formatMoney(job.maxCostNanodollars)} cap` : "";
  const gatewayCount = nodes.filter((node) => node.role === "gateway").length;
  const deferredCount = Math.max(0, ...(job.destinations ?? []).map(({ omissions }) => parseNumber(omissions?.objectsDeferred)));
  return [
    ["Delivered", `${progress.percentage}%`, describeBytes(progress)],
    diagnosis
      ? ["Throughput", formatRate(diagnosis.throughputGbps), job.plan ? `planned ${formatRate(job.plan.throughputGbps)}` : "no plan"]
      : ["Average rate", progress.copied ? formatRate((progress.copied * 8e-9) / elapsedSeconds) : "–", "from submit to stop"],
    ["Spent", formatMoney(job.spentNanodollars), capText],
    diagnosis?.expectedCostNanodollars && ["Expected cost", formatMoney(diagnosis.expectedCostNanodollars), capText],
    diagnosis?.remainingSeconds >= 0 &&
      ["Expected end", `in ${formatDuration(diagnosis.remainingSeconds)}`, formatEnd(diagnosis.remainingSeconds)],
    ["Elapsed", formatDuration(elapsedSeconds), diagnosis ? "" : `until ${formatEnd(0)}`],
    ["Objects", formatCount(job.objectsTotal), `${formatCount(job.objectsFailed)} failed${deferredCount ? `, ${formatCount(deferredCount)} deferred` : ""}`],
    ["Gateways", formatCount(gatewayCount), `${formatBytes(job.bytesResent)} resent`],
  ].filter(Boolean);
}
