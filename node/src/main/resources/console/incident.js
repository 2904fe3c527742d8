// One epoch change: branches, progress, timeline, proofs and net changes.

import { createBranchDiagram } from "./branches.js";
import {
  createElement,
  createNote,
  createPanel,
  createRow,
  createScrollable,
  formatAmount,
  formatClockTime,
  formatConstant,
  formatCount,
  formatDuration,
  formatHash,
  formatInteger,
  renderContent,
} from "./dom.js";

const PHASES = ["REPORTING", "DECIDING", "RECONCILING", "REPLAYING"];
const MISSED_START_MILLIS = 5000;
const CAUSES = {
  FORK: "fork",
  MISBEHAVIOR: "contradictory signatures",
  COMMITTEE_CHANGE: "committee change",
};
const OFFENSES = {
  EQUIVOCATION: "two votes in one view for blocks that are not on one chain",
  LOCK_VIOLATION: "a commit vote, and a later statement that ignores it",
};

function createBankList(banks, members, className) {
  return createElement(
    "ul",
    { class: `banks ${className}` },
    banks.map((bank) =>
      createElement(
        "li",
        {},
        createElement("b", {}, bank),
        createElement("bdi", {}, members[bank].name),
      ),
    ),
  );
}

/** A replica that was down or cut off saw only the end of the pause. */
function describePause({ started, resumed, write_pause_s: pauseSeconds }) {
  if (pauseSeconds === null) {
    return [];
  }
  const pauseMillis = pauseSeconds * 1000;
  const observedMillis = started && resumed ? Date.parse(resumed) - Date.parse(started) : 0;
  return [
    `Writes paused for ${formatDuration(pauseMillis)}, by block time`,
    observedMillis < pauseMillis - MISSED_START_MILLIS &&
      "This replica missed the start of the pause",
  ];
}

function createIncidentLinks(incidents, selectedId) {
  return createElement(
    "nav",
    { class: "incident-links", "aria-label": "Incidents" },
    incidents.map(({ id, cause, started }) =>
      createElement(
        "a",
        { href: `#incident-${id}`, "aria-current": id === selectedId },
        `Incident ${id}: ${CAUSES[cause]}${started ? `, ${started.slice(0, 10)}` : ""}`,
      ),
    ),
  );
}

function createHeading(incident) {
  const { started, seats_before: seatsBefore, seats_after: seatsAfter } = incident;
  const facts = [
    started && `Seen here at ${started.slice(0, 10)} ${formatClockTime(started)} UTC`,
    ...describePause(incident),
    seatsAfter !== null && `${seatsBefore} → ${seatsAfter} seats`,
  ];
  return createElement(
    "div",
    { class: "card-heading" },
    createElement(
      "h2",
      {},
      `Incident ${incident.id}: ${CAUSES[incident.cause]}`,
      createElement(
        "span",
        { class: `tag ${incident.state.toLowerCase()}` },
        formatConstant(incident.state),
      ),
    ),
    createElement(
      "div",
      { class: "legend" },
      facts.filter(Boolean).map((fact) => createElement("span", {}, fact)),
    ),
  );
}

function createProgress(incident, status, members) {
  const { recovery } = status;
  const phaseIndex = PHASES.indexOf(recovery.phase);
  const steps = PHASES.map((phase, index) => {
    const className = index < phaseIndex ? "finished" : index === phaseIndex ? "current" : "";
    return createElement("li", { class: className }, formatConstant(phase));
  });
  const provenSeats = status.committee.proven_faulty.filter((bank) => members[bank].replica);
  const seatCount = new Set([...recovery.signers, ...provenSeats]).size;
  return createPanel(
    "Progress",
    createElement("ol", { class: "steps" }, steps),
    !incident.decision &&
      createElement(
        "p",
        {},
        createElement("strong", {}, `${seatCount} seats`),
        ` have reported or are proven faulty; ${recovery.required} are required.`,
      ),
    recovery.blocks_remaining > 0 &&
      createElement("p", {}, `Blocks remaining: ${formatInteger(recovery.blocks_remaining)}.`),
    recovery.waiting_for.length > 0 && [
      createNote("Still awaited:"),
      createBankList(recovery.waiting_for, members, "awaited"),
    ],
  );
}

function createTimeline({ timeline }) {
  const rows = timeline.map(({ time, kind, detail }) =>
    createRow("td", [new Date(time).toISOString().slice(11, 23), formatConstant(kind), detail]),
  );
  return createPanel(
    "Timeline (UTC, this replica's clock)",
    rows.length > 0
      ? createElement("table", { class: "timeline" }, createElement("tbody", {}, rows))
      : createNote("This replica did not observe the epoch change."),
  );
}

function createStatementRow({ kind, rank, block_hash: hash, justify_rank: justify }) {
  const isReport = kind === "REPORT";
  return createRow("td", [
    kind,
    isReport ? "–" : formatInteger(rank.view),
    isReport ? "–" : formatInteger(rank.height),
    isReport ? "–" : createElement("code", { title: hash }, formatHash(hash)),
    `view ${formatInteger(justify.view)}, height ${formatInteger(justify.height)}`,
  ]);
}

function createProof({ offense, first, second, banks }, index, members) {
  return createElement(
    "article",
    { class: "proof" },
    createElement(
      "p",
      {},
      createElement("strong", {}, formatConstant(offense)),
      `: ${OFFENSES[offense]}.`,
    ),
    createScrollable(
      `Statements of proof ${index + 1}`,
      createElement(
        "table",
        {},
        createElement(
          "thead",
          {},
          createRow("th", ["Statement", "View", "Height", "Block", "Justify rank"]),
        ),
        createElement("tbody", {}, [first, second].map(createStatementRow)),
      ),
    ),
    createNote(
      banks.length === 1
        ? "The key of this bank signed both:"
        : `The key of each of these ${banks.length} banks signed both:`,
    ),
    createBankList(banks, members, "proven"),
  );
}

function createProofs(incident, members) {
  return (
    incident.proofs.length > 0 &&
    createPanel(
      `Proofs against ${formatCount(incident.culprits.length, "key")}`,
      incident.proofs.map((proof, index) => createProof(proof, index, members)),
      createNote(
        createElement(
          "a",
          { href: "v1/evidence", download: "evidence.json" },
          "Download the evidence",
        ),
        " and ",
        createElement("a", { href: "verifier/" }, "check it with the independent verifier"),
        ". A proof shows which key signed, not who used it.",
      ),
    )
  );
}

function createFigures(figures) {
  return createElement(
    "dl",
    { class: "figures" },
    figures.map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
}

function createNetChanges({ summary, minor_digits: minorDigits }, ownBank, members) {
  const rows = summary.net_changes.map((change) =>
    createRow(
      "td",
      [
        createElement("bdi", {}, members[change.bank].name),
        formatInteger(change.transfer_count),
        formatAmount(change.amount, change.currency, minorDigits[change.currency]),
      ],
      change.bank === ownBank ? { class: "own" } : {},
    ),
  );
  return createScrollable(
    "Net changes",
    createElement(
      "table",
      { class: "amounts" },
      createElement("thead", {}, createRow("th", ["Bank", "Transfers", "Net change"])),
      createElement("tbody", {}, rows),
    ),
  );
}

function createEffect(incident, ownBank, members) {
  const { id, summary } = incident;
  if (!summary) {
    return createPanel(
      "Displaced entries",
      createNote(`Not available: ${incident.summary_status}.`),
    );
  }
  const ownAmounts = summary.net_changes
    .filter(({ bank }) => bank === ownBank)
    .map(({ amount, currency }) => formatAmount(amount, currency, incident.minor_digits[currency]));
  return createPanel(
    "Displaced entries",
    incident.incomplete_reason !== null &&
      createElement(
        "p",
        { class: "abnormal" },
        `The figures are incomplete: ${incident.incomplete_reason}.`,
      ),
    createFigures([
      ["Kept", formatInteger(summary.kept_count)],
      ["Replayed", formatInteger(summary.replayed_count)],
      ["Reverted", formatInteger(summary.reverted_count)],
    ]),
    createNote(
      "Kept: the surviving branch has the entry with the same outcome. Replayed: the new epoch executed it with the same outcome. ",
      "Reverted: its outcome changed, or it has not executed. These count every bank's entries in committed blocks, as of the end of the replay. ",
      "The diagram also counts blocks without a commit certificate.",
    ),
    ownBank !== null &&
      createFigures([["This bank's net change", ownAmounts.join(", ") || "None"]]),
    summary.net_changes.length > 0 && createNetChanges(incident, ownBank, members),
    createNote(
      "A net change is the difference from what the displaced receipts stated. A transfer between two banks counts for both. For the auditor: ",
      createElement(
        "code",
        {},
        `zinnia incident export ${id} incident-${id}.bundle --config node.toml`,
      ),
    ),
  );
}

export function renderIncident(incident, incidents, status, members) {
  if (!incident) {
    renderContent("incident", null, () => [
      createElement("h2", {}, "Incidents"),
      createNote("No epoch change has happened."),
    ]);
    return;
  }
  const isRecovering = incident.state === "OPEN" && status.recovery !== null;
  const progressInputs = isRecovering && [
    status.recovery,
    status.committee,
    status.finality.height,
  ];
  renderContent("incident", [incident, incidents, status.bank, progressInputs], () => [
    incidents.length > 1 && createIncidentLinks(incidents, incident.id),
    createHeading(incident),
    createElement(
      "div",
      { class: "columns" },
      createElement(
        "div",
        {},
        createBranchDiagram(incident, status),
        createTimeline(incident),
        createProofs(incident, members),
      ),
      createElement(
        "div",
        {},
        isRecovering && createProgress(incident, status, members),
        createEffect(incident, status.bank, members),
      ),
    ),
  ]);
}
