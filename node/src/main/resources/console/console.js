// Polls this replica's operator API and renders the page. It sends only GET requests.

import { fetchJson } from "./api.js";
import {
  createElement,
  formatClockTime,
  formatConstant,
  formatCount,
  formatDuration,
  formatHash,
  formatInteger,
  renderContent,
  renderText,
} from "./dom.js";
import { renderIncident } from "./incident.js";
import { renderMembers } from "./members.js";
import { renderPayments } from "./payments.js";
import { renderPlots } from "./plots.js";
import { initializeSearch, refreshSearch } from "./search.js";

const POLL_INTERVAL_MILLIS = 1000;
/** The console stores nothing, so it cannot know when the runbook's steps are done. */
const FOLLOW_UP_MILLIS = 7 * 24 * 3600 * 1000;
const LOADING_ERROR = "the replica is loading";
const BANK_LIST_PATTERN = /(?<=\b(?:[Bb]anks|seats) )\[(\d+(?:, \d+)*)\]/;
const SEVERITY_BY_STATE = {
  SYNCING: "neutral",
  ACTIVE: "healthy",
  NO_QUORUM: "warning",
  CONFLICT: "critical",
  RECOVERING: "warning",
  RECONFIGURING: "neutral",
  EXCLUDED: "critical",
};

let memberNames = [];
let lastAnswerMillis = null;
let recentForkId = null;
/** The start of the open incident, which the node keeps across a restart, unlike `status.since`. */
let freezeTime = null;
let isScrollPending = location.hash.startsWith("#incident-");

/** The status lists banks by number, as in "banks [2, 5]". */
function formatBankNames(text) {
  return text.split(BANK_LIST_PATTERN).flatMap((part, index) =>
    index % 2 === 0
      ? part
      : part.split(", ").flatMap((bank, position) => {
          const name = memberNames[Number(bank)];
          const label = name === undefined ? [] : [" (", createElement("bdi", {}, name), ")"];
          return [position > 0 ? ", " : "", bank, ...label];
        }),
  );
}

/** The status puts commands between backticks. */
function formatStatusText(text) {
  return text
    .split("`")
    .flatMap((part, index) =>
      index % 2 ? createElement("code", {}, part) : formatBankNames(part),
    );
}

function renderBanner(severity, state, duration, reason, nextAction, forkId = null) {
  document.getElementById("banner").className = `banner ${severity}`;
  document.title = `${state} · Zinnia`;
  renderText("state", state);
  renderText("duration", duration);
  renderContent("diagnosis", [reason, nextAction, forkId, memberNames], () => [
    createElement("p", {}, formatStatusText(reason)),
    createElement(
      "p",
      {},
      createElement("strong", {}, "Next action: "),
      forkId !== null && [
        createElement("a", { href: `#incident-${forkId}` }, `Incident ${forkId} was a fork`),
        ": follow the runbook's steps after an incident. ",
      ],
      forkId !== null && nextAction === "None." ? null : formatStatusText(nextAction),
    ),
  ]);
}

function renderStatus(status, members, nowMillis) {
  memberNames = members.map(({ name }) => name);
  const hasSeat = status.bank !== null;
  const isImpaired = hasSeat && !(status.writable && status.signing);
  const isDegraded = status.state === "ACTIVE" && (isImpaired || status.finality.delayed);
  const isDelayed = status.state === "ACTIVE" && status.finality.delayed;
  const freeze = freezeTime ? `; writes stopped at ${formatClockTime(freezeTime)} UTC` : "";
  const duration = formatDuration(nowMillis - Date.parse(status.since));
  renderBanner(
    isDegraded ? "warning" : SEVERITY_BY_STATE[status.state],
    isDelayed ? "FINALITY DELAYED" : status.state.replace("_", " "),
    isDelayed
      ? `by ${formatDuration(status.finality.lag * 1000)}; the state is ACTIVE`
      : `for ${duration}, since ${formatClockTime(status.since)} UTC${freeze}`,
    status.reason,
    status.next_action,
    status.state === "ACTIVE" ? recentForkId : null,
  );
  const owner = hasSeat ? `${members[status.bank].name} (bank ${status.bank})` : "No seat";
  renderText("identity", `${owner} · chain ${formatHash(status.chain_id)}`);
  renderText("updated", `Updated ${formatClockTime(nowMillis)} UTC`);
  document.getElementById("search").hidden = !hasSeat;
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
  const reads = formatConstant(status.reads);
  const index = status.payment_index;
  return [
    ["Writes", status.writable ? "Accepted" : "Refused", !status.writable],
    ["Reads", reads, reads !== "Current"],
    ["Signing", status.signing ? "Yes" : "No", !status.signing],
    ["Epoch / view", `${status.epoch} / ${formatInteger(status.view)}`],
    ["Height", formatInteger(status.height)],
    ["Final height", formatInteger(status.finality.height), status.finality.delayed],
    ["Checkpoint", formatInteger(status.checkpoint.height)],
    ["Entries", formatInteger(status.entry_count)],
    [
      "Payment index",
      index.complete
        ? formatCount(index.key_count, "key")
        : `${formatCount(index.blocks_remaining, "block")} missing`,
      !index.complete,
    ],
    ["Seats", formatInteger(status.committee.size)],
    ["Votes required", formatInteger(status.committee.quorum)],
    ["Free disk", `${(status.disk_free_bytes / 2 ** 30).toFixed(1)} GiB`],
  ];
}

async function refreshStatus() {
  const [status, { members }, series] = await Promise.all(
    ["v1/status", "v1/members", "v1/series"].map((path) => fetchJson(path)),
  );
  renderStatus(status, members, series.now_ms);
  refreshSearch(status);
  renderPlots(series);
  renderMembers(members, status);
  return { status, members, nowMillis: series.now_ms };
}

/** Shows the incident that the URL fragment names, an open one, a recent fork, or the newest. */
async function refreshIncident({ status, members, nowMillis }) {
  const { incidents } = await fetchJson("v1/incidents");
  const recentFork = incidents.findLast(
    ({ cause, resumed }) => cause === "FORK" && nowMillis - Date.parse(resumed) < FOLLOW_UP_MILLIS,
  );
  recentForkId = recentFork?.id ?? null;
  freezeTime = incidents.findLast(({ state }) => state === "OPEN")?.started ?? null;
  renderStatus(status, members, nowMillis);
  const selected =
    incidents.find(({ id }) => location.hash === `#incident-${id}`) ??
    incidents.findLast(({ state }) => state !== "CLOSED") ??
    recentFork ??
    incidents.at(-1);
  const incident = selected ? await fetchJson(`v1/incidents/${selected.id}`) : null;
  renderIncident(incident, incidents, status, members);
  renderPayments(incident, status);
  if (isScrollPending) {
    isScrollPending = false;
    scrollToIncident();
  }
}

function scrollToIncident() {
  document.getElementById("incidents").scrollIntoView();
}

function renderOutage(error) {
  if (error.message === LOADING_ERROR) {
    renderBanner(
      "neutral",
      "LOADING",
      "",
      "The replica is reading its data directory. That can take minutes.",
      "Leave it running. This page updates by itself.",
    );
    return;
  }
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
    await refreshIncident(current).catch((error) =>
      renderText("incident", `The incidents are unavailable: ${error.message}.`),
    );
  }
  setTimeout(refreshPage, POLL_INTERVAL_MILLIS);
}

window.addEventListener("hashchange", scrollToIncident);
// A link to the current fragment causes no hashchange.
document.addEventListener("click", ({ target }) => {
  if (target instanceof HTMLAnchorElement && target.hash.startsWith("#incident-")) {
    scrollToIncident();
  }
});
initializeSearch();
void refreshPage();
