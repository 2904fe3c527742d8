// The picture of a fork. It is a diagram: distances are not to scale.

import { createElement, createSvg, formatCount, formatHash, formatInteger } from "./dom.js";

const WIDTH = 860;
const TOP_Y = 50;
const ROW_HEIGHT = 88;
const FORK_X = 150;
const BRANCH_X = 230;
const TIP_X = 560;
const NEXT_X = 850;
const MAXIMUM_DISPLACED_COUNT = 3;

function createLabel(x, y, anchor, heading, detail, className = "") {
  return createSvg(
    "g",
    { class: className, "text-anchor": anchor },
    createSvg("text", { class: "heading", x, y }, heading),
    createSvg("text", { x, y: y + 16 }, detail),
  );
}

function createBlock(x, y) {
  return createSvg("rect", { class: "block", x: x - 7, y: y - 7, width: 14, height: 14, rx: 2 });
}

function createBranch({ className, heading, detail, tip }, index, forkY) {
  const y = TOP_Y + index * ROW_HEIGHT;
  const curve = `M${FORK_X} ${forkY}C${FORK_X + 40} ${forkY} ${FORK_X + 20} ${y} ${FORK_X + 60} ${y}`;
  return createSvg(
    "g",
    { class: className },
    createSvg("path", { class: "link", d: `${curve}H${TIP_X}` }),
    [0, 1, 2, 3, 4, 5].map((step) => createBlock(BRANCH_X + (step * (TIP_X - BRANCH_X)) / 5, y)),
    createLabel(BRANCH_X - 7, y - 33, "start", heading, detail),
    createSvg("text", { x: TIP_X + 7, y: y + 23, "text-anchor": "end" }, tip),
  );
}

/** The same facts for a narrow screen and for a screen reader. */
function createBranchList(trunkDetail, branches) {
  const trunk = { className: "trunk", heading: "Common history", detail: trunkDetail, tip: null };
  return createElement(
    "ul",
    { class: "branch-list" },
    [trunk, ...branches].map(({ className, heading, detail, tip }) =>
      createElement(
        "li",
        { class: className },
        createElement("strong", {}, heading),
        createElement("div", {}, detail),
        tip && createElement("div", {}, tip),
      ),
    ),
  );
}

function createDiagram(trunkDetail, branches, continuation) {
  const forkY = TOP_Y + ((branches.length - 1) * ROW_HEIGHT) / 2;
  const height = TOP_Y + (branches.length - 1) * ROW_HEIGHT + 32;
  const diagram = createSvg(
    "svg",
    {
      class: "branches",
      viewBox: `0 0 ${WIDTH} ${height}`,
      "aria-hidden": true,
    },
    continuation,
    branches.map((branch, index) => createBranch(branch, index, forkY)),
    createSvg(
      "g",
      { class: "trunk" },
      createSvg("path", { class: "link", d: `M0 ${forkY}H${FORK_X}` }),
      [30, 90, FORK_X].map((x) => createBlock(x, forkY)),
      createLabel(0, forkY - 33, "start", "Common history", trunkDetail),
    ),
  );
  return [diagram, createBranchList(trunkDetail, branches)];
}

function describeLength(blockCount, entryCount) {
  const entries = entryCount === null ? "" : `, ${formatCount(entryCount, "entry", "entries")}`;
  return formatCount(blockCount, "block") + entries;
}

function describeTip(height, hash) {
  return `height ${formatInteger(height)} · ${formatHash(hash)}`;
}

function createContinuation(incident) {
  const { summary } = incident;
  const replayX = TIP_X + 90;
  const displacedY = TOP_Y + ROW_HEIGHT;
  const arrow = `M${TIP_X + 12} ${displacedY}H${replayX - 30}q30 0 30 -30V${TOP_Y + 14}m-5 7l5 -7l5 7`;
  return [
    createSvg(
      "g",
      { class: "surviving" },
      createSvg("path", { class: "link", d: `M${TIP_X} ${TOP_Y}H${NEXT_X}m-8 -6l8 6l-8 6` }),
      [0, 66, 132].map((offset) => createBlock(replayX + offset, TOP_Y)),
      createLabel(
        replayX - 7,
        TOP_Y - 33,
        "start",
        `Epoch ${incident.id + 1}`,
        formatCount(incident.seats_after, "seat"),
      ),
    ),
    createSvg("path", { class: "replay", d: arrow }),
    createLabel(
      replayX + 12,
      displacedY - 32,
      "start",
      "Replay",
      summary
        ? `${formatInteger(summary.replayed_count)} replayed, ${formatInteger(summary.reverted_count)} reverted`
        : "before any new entry",
    ),
  ];
}

function createDecidedDiagram(incident) {
  const { decision } = incident;
  const segments = decision.displaced.slice(0, MAXIMUM_DISPLACED_COUNT);
  const [first] = segments;
  // A segment that only extends another one is not a branch of its own.
  const displaced = segments
    .filter(
      (segment) =>
        segment === first || (segment.committed && segment.parent_height === segment.fork_height),
    )
    .map((segment) => ({
      className: "displaced",
      heading: segment.committed ? "Displaced branch" : "Displaced branch, no commit reported",
      detail:
        describeLength(segment.tip_height - segment.fork_height, segment.entry_count) +
        (segment.fork_height === first.fork_height
          ? ""
          : `, above height ${formatInteger(segment.fork_height)}`),
      tip: describeTip(segment.tip_height, segment.tip_hash),
    }));
  const surviving = {
    className: "surviving",
    heading: "Surviving branch",
    detail: describeLength(decision.winner_height - first.fork_height, first.winner_entry_count),
    tip: describeTip(decision.winner_height, decision.winner_hash),
  };
  return createDiagram(
    `up to height ${formatInteger(first.fork_height)}`,
    [surviving, ...displaced],
    createContinuation(incident),
  );
}

function createUndecidedDiagram(proof, status, isOpen) {
  const branches = [proof.first, proof.second].map((statement, index) => ({
    className: "undecided",
    heading: index === 0 ? "One signed branch" : "The other signed branch",
    detail: `${statement.kind} votes in view ${formatInteger(statement.rank.view)}`,
    tip: describeTip(statement.rank.height, statement.block_hash),
  }));
  return createDiagram(
    `final up to height ${formatInteger(status.finality.height)}`,
    branches,
    createLabel(
      TIP_X + 60,
      TOP_Y + ROW_HEIGHT / 2 - 4,
      "start",
      isOpen ? "Not decided yet" : "Not known to this replica",
      "The reports determine the choice.",
    ),
  );
}

/** Returns null if no two branches are known. */
export function createBranchDiagram(incident, status) {
  if (incident.decision) {
    return incident.decision.displaced.length > 0 ? createDecidedDiagram(incident) : null;
  }
  const proof = incident.proofs.find(({ second }) => second.kind !== "REPORT");
  return proof ? createUndecidedDiagram(proof, status, incident.state === "OPEN") : null;
}
