// The node's console against a mock of the operator API. IncidentTest opens it on a real cluster.

import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname, join } from "node:path";
import { type TestContext, test } from "node:test";
import { openPage, skip } from "./browser.js";
import { createResponses, LONG_NAME } from "./console-fixtures.js";
import { resolveRepositoryPath } from "./fixtures.js";

const RESOURCES = resolveRepositoryPath("node/src/main/resources");
const CONTENT_TYPES: Record<string, string> = {
  ".html": "text/html",
  ".css": "text/css",
  ".js": "text/javascript",
  ".svg": "image/svg+xml",
};

/** The test changes `api`, and the page shows that at its next poll. */
async function openConsole(context: TestContext, { width = 1280, isLoading = false } = {}) {
  const api = { responses: createResponses(), isLoading };
  const server = createServer(({ url = "/" }, response) => {
    const file = join(RESOURCES, url === "/" ? "console/page.html" : url);
    if (existsSync(file)) {
      response.setHeader("Content-Type", CONTENT_TYPES[extname(file)] ?? "text/plain");
      response.end(readFileSync(file));
    } else if (api.isLoading) {
      response.writeHead(503).end(JSON.stringify({ error: "the replica is loading" }));
    } else {
      response.end(JSON.stringify(api.responses[url as keyof typeof api.responses]));
    }
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const page = await openPage(context);
  await page.setViewportSize({ width, height: 900 });
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  return { page, api };
}

test("the console leads from the banner to a fork's changed payments after a readmission", {
  skip,
}, async (context) => {
  const { page } = await openConsole(context);

  const urgentRow = await page.locator("#payments tr.urgent").innerText();

  assert.match(urgentRow, /Now applied.*−15,000.00 EUR.*Rejected insufficient funds/s);
  assert.match(await page.innerText("#banner"), /Next action: Incident 0 was a fork/);
  assert.doesNotMatch(await page.innerText("#banner"), /None/);
  assert.match(await page.innerText("#payments"), /zinnia incident export 0/);
  assert.equal(
    await page.getByText("Download CSV").getAttribute("href"),
    "v1/incidents/0/reversals.csv",
  );
  assert.match(await page.innerText("#incident"), /Kept: the surviving branch has/);
  assert.match(await page.innerText("#facts"), /Votes required\s+3/);

  await page.getByRole("link", { name: "Incident 1: committee change" }).click();
  await page.locator("#payments").waitFor({ state: "hidden" });
});

test("the console shows the whole pause, and whether the replica missed its start", {
  skip,
}, async (context) => {
  const { page, api } = await openConsole(context);

  await page.getByText("Writes paused for 1 min 39 s").waitFor();
  assert.equal(await page.getByText("missed the start").count(), 1);

  api.responses["/v1/incidents/0"].write_pause_s = 2;
  await page.getByText("Writes paused for 2.0 s").waitFor();
  assert.equal(await page.getByText("missed the start").count(), 0);
});

test("the console shows loading, and warns while finality is delayed", {
  skip,
}, async (context) => {
  const { page, api } = await openConsole(context, { isLoading: true });
  await page.getByText("LOADING", { exact: true }).waitFor();

  api.isLoading = false;
  await page.locator("#banner.healthy").waitFor();
  api.responses["/v1/status"].finality = { height: 899, lag: 42, delayed: true };

  assert.match(await page.innerText("#banner.warning"), /FINALITY DELAYED\s+by 42 s/);
});

test("the console shows a command in the next action as code", { skip }, async (context) => {
  const { page, api } = await openConsole(context);

  api.responses["/v1/status"].next_action = "Run `zinnia trust export`, and restart.";

  assert.equal(await page.innerText("#banner code"), "zinnia trust export");
});

test("the console keeps the focus when it rebuilds the incident", { skip }, async (context) => {
  const { page, api } = await openConsole(context);
  await page.getByText("Download the evidence").focus();

  api.responses["/v1/incidents/0"].write_pause_s = 3;
  await page.getByText("Writes paused for 3.0 s").waitFor();

  const focusedText = await page.evaluate(() => document.activeElement?.textContent);
  assert.equal(focusedText, "Download the evidence");
});

test("the console fits a width of 390 px", { skip }, async (context) => {
  const { page } = await openConsole(context, { width: 390 });
  await page.locator("#payments tr.urgent").waitFor();

  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  const name = page.locator(".member-name", { hasText: LONG_NAME });
  assert.ok(await name.evaluate((element) => element.scrollWidth <= element.clientWidth));
  assert.ok(await page.locator("svg.branches").isHidden());
  for (const selector of [".branch-list .displaced", ".timeline td:last-child"]) {
    const box = await page.locator(selector).first().boundingBox();
    assert.ok(box !== null && box.width > 300, `${selector} is ${box?.width} px wide`);
  }
});

test("the console shows refused reads", { skip }, async (context) => {
  const { page, api } = await openConsole(context);

  Object.assign(api.responses["/v1/status"], { state: "NO_QUORUM", reads: "REFUSED" });

  await page.locator("#facts", { hasText: /Reads\s*Refused/ }).waitFor();
});

test("the console dates a conflict that began before a restart", { skip }, async (context) => {
  const { page, api } = await openConsole(context);

  api.responses["/v1/status"].state = "CONFLICT";
  api.responses["/v1/incidents/1"].state = "OPEN";

  await page.locator("#duration", { hasText: "writes stopped at 09:01:37" }).waitFor();
});

test("the console shows a payment's amount beside its net change", { skip }, async (context) => {
  const { page } = await openConsole(context);

  assert.match(await page.innerText("table.payments"), /9\.33 EUR/);
});

test("the console repeats a search that failed during a conflict", { skip }, async (context) => {
  const { page, api } = await openConsole(context);
  api.responses["/v1/status"].state = "CONFLICT";
  await page.locator("#banner.critical").waitFor();
  await page.fill("#search-query", "order");
  await page.click("#search button");
  await page.getByText("The search failed").waitFor();
  const [change] = api.responses["/v1/incidents/0/reversals"].payments;
  assert.ok(change);
  change.content.operation.reference = "00000000-0000-0000-0000-000000000000";

  Object.assign(api.responses, {
    "/v1/payments?query=order": {
      matches: [],
      changes: [{ ...change, incident: 0 }],
      incomplete_reason: "a block is missing",
      is_reference: false,
    },
  });
  api.responses["/v1/status"].state = "ACTIVE";

  await page.getByText("Changed by a fork").waitFor();
  const result = await page.innerText("#search-result");
  assert.match(result, /Now applied.*a block is missing/s);
  assert.doesNotMatch(result, /Nothing found|00000000|undefined/);
});

test("an excluded replica's console does not call other banks excluded", {
  skip,
}, async (context) => {
  const { page, api } = await openConsole(context);
  const [, member] = api.responses["/v1/members"].members;
  Object.assign(member ?? {}, { status: "PROVEN_FAULTY", replica: null });
  await page.getByText("Proven faulty, excluded").waitFor();

  api.responses["/v1/status"].state = "EXCLUDED";

  await page.getByText("Proven faulty, may have been readmitted").waitFor();
});

test("the console scrolls to a linked incident every time", { skip }, async (context) => {
  const { page } = await openConsole(context);
  const url = `${page.url()}#incident-0`;
  await page.goto("about:blank");
  await page.goto(url);
  await page.waitForFunction(() => scrollY > 0);
  await page.locator("table.payments").waitFor();
  await page.evaluate(() => scrollTo(0, 0));

  await page.click("#diagnosis a");

  await page.waitForFunction(() => scrollY > 0);
});
