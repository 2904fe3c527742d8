import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { openPage, skip } from "./browser.js";
import { resolveRepositoryPath } from "./fixtures.js";

const NOW = "2027-01-15T08:10:00Z";
const STATUS = {
  state: "ACTIVE",
  since: "2027-01-15T08:09:30Z",
  reason: "Committing blocks.",
  next_action: "None.",
  writable: true,
  stale: false,
  reads: "CURRENT",
  signing: true,
  epoch: 1,
  view: 1,
  leader: 0,
  height: 9,
  finality: { height: 9, lag: 0, delayed: false },
  checkpoint: { height: 9 },
  committee: { size: 1, quorum: 1 },
  recovery: null,
  disk_free_bytes: 0,
  chain_id: "00",
  bank: 0,
  entry_count: 1,
};
const INCIDENT = {
  id: 0,
  state: "CLOSED",
  cause: "FORK",
  started: "2027-01-15T08:00:00Z",
  resumed: NOW,
  seats_before: 4,
  seats_after: 1,
  culprits: [],
  timeline: [],
  proofs: [],
  decision: null,
  write_pause_s: null,
  incomplete_reason: null,
  minor_digits: {},
  summary: { kept_count: "0", replayed_count: "0", reverted_count: "1", net_changes: [] },
};
const INTERNAL_PAYMENT = {
  kind: "NOW_APPLIED",
  previous_outcome: "CANCELLED",
  current_outcome: "APPLIED",
  net_change: "0",
  currency: "USD",
  minor_digits: 2,
  content: {
    gateway_id: "0:1",
    sequence: "0",
    operation: { kind: "transfer", debit_account: "0:0", credit_account: "0:1", amount: "933" },
  },
};

/** Answers every request of the console in this process. */
async function openConsole(context: TestContext, fragment = "", status = {}, incident = {}) {
  const responses: Record<string, object> = {
    "/v1/status": { ...STATUS, ...status },
    "/v1/members": { members: [{ bank: 0, name: "Bank", status: "REACHABLE", replica: {} }] },
    "/v1/series": { now_ms: Date.parse(NOW), interval_ms: 1000, samples: [] },
    "/v1/incidents": { incidents: [{ ...INCIDENT, ...incident }] },
    "/v1/incidents/0": { ...INCIDENT, ...incident },
    "/v1/incidents/0/reversals": {
      count: 1,
      counts: { NOW_APPLIED: 1 },
      payments: [INTERNAL_PAYMENT],
      incomplete_reason: null,
    },
  };
  const page = await openPage(context);
  await page.setViewportSize({ width: 1000, height: 300 });
  await page.route("**", (route) => {
    const { pathname } = new URL(route.request().url());
    const file = pathname === "/" ? "/console/page.html" : pathname;
    return route.fulfill(
      pathname in responses
        ? { json: responses[pathname] }
        : { path: resolveRepositoryPath(`node/src/main/resources${file}`) },
    );
  });
  await page.goto(`http://localhost/${fragment}`);
  await page.locator("table.payments").waitFor();
  return page;
}

test("the console shows refused reads", { skip }, async (context) => {
  const page = await openConsole(context, "", { state: "NO_QUORUM", reads: "REFUSED" });

  assert.match(await page.innerText("#facts"), /Reads\s+Refused/i);
});

test("the console dates a conflict that began before a restart", { skip }, async (context) => {
  const page = await openConsole(context, "", { state: "CONFLICT" }, { state: "OPEN" });

  assert.match(await page.innerText("#duration"), /writes stopped at 08:00:00/);
});

test("the console shows the amount of a payment within one bank", { skip }, async (context) => {
  const page = await openConsole(context);

  assert.match(await page.innerText("table.payments"), /9\.33 USD/);
});

test("the console scrolls to a linked incident every time", { skip }, async (context) => {
  const page = await openConsole(context, "#incident-0");
  await page.waitForFunction(() => scrollY > 300);
  await page.evaluate(() => scrollTo(0, 0));

  await page.click("#diagnosis a");

  await page.waitForFunction(() => scrollY > 300);
});
