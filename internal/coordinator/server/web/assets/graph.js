// The route graph: regions, and each link's actual rate drawn over its planned rate.
import { createCaption, createShape } from "./dom.js";
import { formatRate, parseNumber } from "./format.js";
import { computeLayout } from "./layout.js";

const ROW_GAP = 14, NODE_HEIGHT = 54, CHARACTER_WIDTH = 7.6, MIN_NODE_WIDTH = 120;
const LABEL_WIDTH = 88, LABEL_HEIGHT = 34, MIN_COLUMN_GAP = 36, PREFERRED_WIDTH = 1080;
const MAX_STROKE_WIDTH = 8, ARROW_LENGTH = 9, MIN_SCALE = 0.92, MAX_LINK_COUNT = 40;

// Sets x, y and width on each vertex, and returns the size of the drawing.
function assignCoordinates(columns) {
  const height = Math.max(...columns.map((column, index) => column.length * (ROW_GAP + (index % 2 === 0 ? NODE_HEIGHT : LABEL_HEIGHT))));
  const computeWidth = ({ region }) => (region ? Math.max(MIN_NODE_WIDTH, splitRegion(region).name.length * CHARACTER_WIDTH + 14) : LABEL_WIDTH);
  const widths = columns.map((column) => Math.max(...column.map(computeWidth)));
  const gap = Math.max(MIN_COLUMN_GAP, (PREFERRED_WIDTH - widths.reduce((sum, width) => sum + width)) / (columns.length - 1));
  let left = 1;
  for (const [index, column] of columns.entries()) {
    const width = widths[index];
    for (const vertex of column) Object.assign(vertex, { x: left + width / 2, y: vertex.position * height, width });
    left += width + gap;
  }
  return { width: left - gap + 1, height };
}

function splitRegion(region) {
  const index = region.indexOf(":");
  return { provider: region.slice(0, Math.max(index, 0)), name: region.slice(index + 1) };
}

// Returns the y coordinate at which the link to neighbor meets vertex. Links are spread along a region's side.
function computePortY(vertex, neighbor) {
  const neighbors = (neighbor.x < vertex.x ? vertex.left : vertex.right).toSorted((a, b) => a.y - b.y);
  return vertex.y + (NODE_HEIGHT - 6) * ((neighbors.indexOf(neighbor) + 0.5) / neighbors.length - 0.5);
}

function getLinkTone(link) {
  return link.slow || link.unreachable ? "degraded" : link.actualGbps ? "actual" : "planned";
}

function drawEdge(link, path, maxGbps) {
  const direction = Math.sign(path[1].x - path[0].x);
  const curves = path.slice(1).map((to, index) => {
    const from = path[index];
    const startX = from.x + (direction * from.width) / 2, startY = computePortY(from, to);
    const endX = to.x - direction * (to.width / 2 + (to.region ? ARROW_LENGTH : 0)), endY = computePortY(to, from);
    const middleX = (startX + endX) / 2;
    return { text: `${startX},${startY}C${middleX},${startY} ${middleX},${endY} ${endX},${endY}`, endX, endY };
  });
  const d = "M" + curves.map((curve) => curve.text).join("L");
  const computeStrokeWidth = (gbps) => (gbps ? Math.max(1, (MAX_STROKE_WIDTH * gbps) / maxGbps) : 0);
  const { endX, endY } = curves.at(-1);
  return createShape("g", { class: `edge ${getLinkTone(link)}` },
    createShape("path", { class: "planned", d, "stroke-width": computeStrokeWidth(link.plannedGbps) + 3 }),
    createShape("path", { d, "stroke-width": computeStrokeWidth(link.actualGbps) }),
    createShape("path", { class: "arrow", d: `M${endX},${endY - 7}v14l${direction * ARROW_LENGTH},-7Z` }));
}

function drawBox(className, { x, y, width }, height, title, ...children) {
  return createShape("g", { class: className, transform: `translate(${x} ${y})` },
    createShape("title", {}, title),
    createShape("rect", { x: -width / 2, y: -height / 2, width, height, rx: 8 }),
    ...children);
}

function drawEdgeLabel(link, path) {
  return drawBox(`edge-label ${getLinkTone(link)}`, path[1], LABEL_HEIGHT, `${link.link.src} → ${link.link.dst}`,
    createShape("text", { class: "rate", y: -7 },
      link.unreachable ? "unreachable" : link.actualGbps ? formatRate(link.actualGbps) : "idle"),
    createShape("text", { y: 7 }, link.plannedGbps ? `of ${formatRate(link.plannedGbps)}` : "not in plan"));
}

function drawRegion(vertex, spec, nodes) {
  const { region } = vertex, { provider, name } = splitRegion(region);
  const isDestination = spec.destinations.some((destination) => destination.region === region);
  const role = region === spec.source.region ? "source" : isDestination ? "destination" : "relay";
  const vmCount = nodes.filter((node) => node.region === region).length;
  return drawBox(`node ${role}`, vertex, NODE_HEIGHT, region,
    createShape("text", { y: -15 }, `${provider} ${role}`),
    createShape("text", { class: "name" }, name),
    createShape("text", { y: 15 }, vmCount === 1 ? "1 VM" : `${vmCount} VMs`));
}

// Of more than MAX_LINK_COUNT links, keeps the degraded ones and the first into each region. The table lists all.
function selectLinks(links) {
  if (links.length <= MAX_LINK_COUNT) return links;
  return links.filter((link) => getLinkTone(link) === "degraded" || link === links.find((other) => other.link.dst === link.link.dst));
}

export function drawRouteGraph({ job, activity, nodes }) {
  const links = selectLinks((activity.links ?? []).filter(({ link }) => link.src !== link.dst)
    .sort((a, b) => parseNumber(b.plannedGbps) - parseNumber(a.plannedGbps)));
  if (links.length === 0) return createCaption("No route between regions is in use.");
  const regions = [...new Set(links.flatMap(({ link }) => [link.src, link.dst]))].sort();
  const { columns, vertices, paths } = computeLayout(regions, links.map(({ link }) => link));
  const { width, height } = assignCoordinates(columns);
  const maxGbps = Math.max(...links.flatMap((link) => [link.plannedGbps, link.actualGbps]).map(parseNumber));
  const graph = createShape("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Route graph" },
    ...links.map((link, index) => drawEdge(link, paths[index], maxGbps)),
    ...links.map((link, index) => drawEdgeLabel(link, paths[index])),
    ...regions.map((region) => drawRegion(vertices.get(region), job.spec, nodes)));
  Object.assign(graph.style, { minWidth: `${MIN_SCALE * width}px`, maxWidth: `${width}px` });
  return graph;
}
