// Polls this replica's operator API and renders the page. It sends only GET requests.

import {
  createElement,
  formatClockTime,
  formatDuration,
  formatHash,
  formatInteger,
  renderContent,
  renderText,
} from "./dom.js";
import { renderIncident } from "./incident.js";
import { renderMembers } from "./members.js";
import { renderPlots } from "./plots.js";

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 10000;
const SEVERITY_BY_STATE = {
  SYNCING: "neutral",
  ACTIVE: "healthy",
  NO_QUORUM: "warning",
  CONFLICT: "critical",
  RECOVERING: "warning",
  RECONFIGURING: "neutral",
  EXCLUDED: "critical",
};

let lastAnswerMillis = null;

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  if (!response.ok) {
    throw new Error(`${path} answered with status ${response.status}`);
  }
  return response.json();
}

function renderBanner(severity, state, duration, reason, nextAction) {
  document.getElementById("banner").className = `banner ${severity}`;
  document.title = `${state} · Zinnia`;
  renderText("state", state);
  renderText("duration", duration);
  renderContent("diagnosis", [reason, nextAction], () => [
    createElement("p", {}, reason),
    createElement("p", {}, createElement("strong", {}, "Next action: "), nextAction),
  ]);
}

function renderStatus(status, members, nowMillis) {
  const hasSeat = status.bank !== null;
  const isImpaired = hasSeat && !(status.writable && status.signing);
  const isDegraded = status.state === "ACTIVE" && (isImpaired || status.finality.delayed);
  const duration = formatDuration(nowMillis - Date.parse(status.since));
  renderBanner(
    isDegraded ? "warning" : SEVERITY_BY_STATE[status.state],
    status.state.replace("_", " "),
    `for ${duration}, since ${formatClockTime(status.since)} UTC`,
    status.reason,
    status.next_action,
  );
  const owner = hasSeat ? `${members[status.bank].name} (bank ${status.bank})` : "No seat";
  renderText("identity", `${owner} · chain ${formatHash(status.chain_id)}`);
  renderText("updated", `Updated ${formatClockTime(nowMillis)} UTC`);
  const facts = listFacts(status);
  renderContent("facts", facts, () =>
    facts.map(([name, value, isAbnormal]) =>
      createElement(
        "div",
        {},
        createElement("dt", {}, name),
        createElement("dd", isAbnormal ? { class: "abnormal" } : {}, value),
      ),
    ),
  );
}

function listFacts(status) {
  const reads = status.state === "SYNCING" ? "Refused" : status.stale ? "Stale" : "Current";
  return [
    ["Writes", status.writable ? "Accepted" : "Refused", !status.writable],
    ["Reads", reads, reads !== "Current"],
    ["Signing", status.signing ? "Yes" : "No", !status.signing],
    ["Epoch / view", `${status.epoch} / ${formatInteger(status.view)}`],
    ["Height", formatInteger(status.height)],
    ["Final height", formatInteger(status.finality.height), status.finality.delayed],
    ["Checkpoint", formatInteger(status.checkpoint.height)],
    ["Entries", formatInteger(status.entry_count)],
    ["Quorum", `${status.committee.quorum} of ${status.committee.size} seats`],
    ["Free disk", `${(status.disk_free_bytes / 2 ** 30).toFixed(1)} GiB`],
  ];
}

async function refreshStatus() {
  const [status, { members }, series] = await Promise.all(
    ["v1/status", "v1/members", "v1/series"].map(fetchJson),
  );
  renderStatus(status, members, series.now_ms);
  renderPlots(series);
  renderMembers(members, status);
  return { status, members };
}

/** Shows the incident that the URL fragment names, or else the newest. */
async function refreshIncident(status, members) {
  const { incidents } = await fetchJson("v1/incidents");
  const selected =
    incidents.find((incident) => location.hash === `#incident-${incident.id}`) ?? incidents.at(-1);
  const incident = selected ? await fetchJson(`v1/incidents/${selected.id}`) : null;
  renderIncident(incident, incidents.length, status, members);
}

function renderOutage(error) {
  renderBanner(
    "critical",
    "NO ANSWER",
    lastAnswerMillis === null ? "" : `for ${formatDuration(Date.now() - lastAnswerMillis)}`,
    `This page cannot reach its replica (${error.message}). Everything below is out of date.`,
    "Check the node's process and log. The other replicas may still be working.",
  );
}

async function refreshPage() {
  let current;
  try {
    current = await refreshStatus();
    lastAnswerMillis = Date.now();
  } catch (error) {
    renderOutage(error);
  }
  document.body.classList.toggle("outdated", !current);
  if (current) {
    // The status stays readable after a storage failure, and the incidents do not.
    await refreshIncident(current.status, current.members).catch((error) =>
      renderText("incident", `The incidents are unavailable: ${error.message}.`),
    );
  }
  setTimeout(refreshPage, POLL_INTERVAL_MILLIS);
}

refreshPage();
