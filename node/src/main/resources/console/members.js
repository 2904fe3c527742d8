// The member grid. Each status differs in symbol, border and text as well as in color.

import { createElement, renderContent } from "./dom.js";

const STATUSES = {
  REACHABLE: { symbol: "●", label: "Reachable", note: "reachable" },
  UNREACHABLE: { symbol: "○", label: "Unreachable", note: "unreachable (no accusation)" },
  PROVEN_FAULTY: { symbol: "✕", label: "Proven faulty", note: "proven faulty (signed proof)" },
  NO_SEAT: { symbol: "–", label: "No seat", note: "without a seat" },
  UNKNOWN: { symbol: "?", label: "Unknown", note: "unknown (this replica is excluded)" },
};

function createSymbol(status) {
  return createElement("span", { class: "symbol", "aria-hidden": true }, STATUSES[status].symbol);
}

function getClassName(status) {
  return status.toLowerCase().replace("_", "-");
}

function describeReleases({ running_release: running, staged_release: staged }) {
  return staged ? `${running.name}, ${staged.name} staged` : running.name;
}

function createMember(member, status) {
  const notes = [STATUSES[member.status].label];
  if (member.bank === status.bank) {
    notes[0] = member.status === "REACHABLE" ? "This replica" : notes[0];
  }
  if (member.status === "PROVEN_FAULTY" && member.replica === null) {
    // An excluded replica does not learn of a readmission.
    notes.push(status.state === "EXCLUDED" ? "may have been readmitted" : "excluded");
  } else if (status.recovery?.waiting_for.includes(member.bank)) {
    notes.push("awaited");
  } else if (member.bank === status.leader && member.status === "REACHABLE") {
    notes.push("leader");
  }
  const title = [member.name, member.bic, member.replica?.peer_address].filter(Boolean).join(" · ");
  return createElement(
    "li",
    { class: `member ${getClassName(member.status)}`, title },
    createElement("span", { class: "member-bank" }, member.bank),
    createElement("bdi", { class: "member-name" }, member.name),
    createSymbol(member.status),
    createElement("span", { class: "member-note" }, notes.join(", ")),
    member.running_release &&
      createElement("span", { class: "member-note" }, describeReleases(member)),
  );
}

export function renderMembers(members, status) {
  renderContent(
    "members",
    [members, status.state, status.bank, status.leader, status.recovery?.waiting_for],
    () => members.map((member) => createMember(member, status)),
  );
  const permanentNames =
    status.state === "EXCLUDED" ? [] : ["REACHABLE", "UNREACHABLE", "PROVEN_FAULTY"];
  renderContent("member-legend", [members, permanentNames], () =>
    Object.entries(STATUSES).map(([name, { note }]) => {
      const count = members.filter((member) => member.status === name).length;
      return (
        (count > 0 || permanentNames.includes(name)) &&
        createElement(
          "span",
          { class: getClassName(name) },
          createSymbol(name),
          ` ${count} ${note}`,
        )
      );
    }),
  );
}
