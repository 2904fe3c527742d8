import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { openPage, skip } from "./browser.js";
import {
  COMPACT_VECTORS,
  readVector,
  resolveRepositoryPath,
  resolveVectorPath,
  VECTORS,
} from "./fixtures.js";

const PAGE_URL = pathToFileURL(resolveRepositoryPath("verifier-ts/page/")).href;

test("the page gives the verdict of every vector without an outside request", {
  skip,
}, async (context) => {
  const page = await openPage(context);
  const problems: string[] = [];
  page.on("console", (message) => problems.push(message.text()));
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "request",
    (request) => request.url().startsWith(PAGE_URL) || problems.push(request.url()),
  );
  await page.goto(`${PAGE_URL}index.html`);
  await page.setInputFiles("#genesis", resolveVectorPath("genesis.json"));
  const verifyFile = async (file: Parameters<typeof page.setInputFiles>[1]) => {
    await page.setInputFiles("#document", []);
    await page.getByText("Choose both files").waitFor();
    await page.setInputFiles("#document", file);
    return page.locator("#verdict:not(.waiting)").getAttribute("class");
  };

  for (const { file, verdict } of VECTORS) {
    assert.equal(await verifyFile(resolveVectorPath(file)), verdict, file);
  }
  const buffer = Buffer.from('{"<img src=x>\u202e":1,"<img src=x>\u202e":1}');
  assert.equal(
    await verifyFile({ name: "markup.json", mimeType: "application/json", buffer }),
    "invalid",
  );
  assert.match(await page.innerText("#verdict"), /"<img src=x>\\u\{202e\}" occurs twice/);
  assert.deepEqual(problems, []);
});

test("the page asks for a records file, and reads it", { skip }, async (context) => {
  const page = await openPage(context);
  await page.goto(`${PAGE_URL}index.html`);
  await page.setInputFiles("#genesis", resolveVectorPath("genesis.json"));
  await page.setInputFiles("#document", resolveVectorPath("compact/receipt.json"));
  assert.match(await page.innerText("#verdict.needs_records"), /zinnia trust records/);
  await page.setInputFiles("#records", resolveVectorPath("compact/epochs.records"));
  assert.match(await page.innerText("#verdict.valid"), /APPLIED, SAVED/);
});

test("the page uses a summary only with its fingerprint", { skip }, async (context) => {
  const genesis = "compact/anchor-3.json";
  const fingerprint = COMPACT_VECTORS.find((vector) => vector.genesis === genesis)?.fingerprint;
  const page = await openPage(context);
  await page.goto(`${PAGE_URL}index.html`);
  await page.setInputFiles("#genesis", resolveVectorPath(genesis));
  await page.setInputFiles("#document", resolveVectorPath("compact/receipt.json"));
  assert.match(await page.innerText("#verdict.needs_records"), /fingerprint/);
  await page.fill("#fingerprint", "0".repeat(64));
  assert.match(await page.innerText("#verdict.invalid"), /genesis file is unusable/);
  await page.fill("#fingerprint", ` ${fingerprint?.toUpperCase()} `);
  assert.match(await page.innerText("#verdict.valid"), /APPLIED, SAVED/);
});

test("the page judges a file that is chosen again as it is now", { skip }, async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "zinnia-page-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const page = await openPage(context);
  await page.goto(`${PAGE_URL}index.html`);
  await page.setInputFiles("#genesis", resolveVectorPath("genesis.json"));
  const file = join(directory, "document.json");
  const receipt = readVector("valid/receipt-final.json").toString();

  for (const [content, verdict] of [
    [receipt, "valid"],
    [receipt.replace('"amount": "1', '"amount": "2'), "invalid"],
    ["PK\x03\x04", "unsupported"],
    [receipt, "valid"],
    ["zinnia-incident-bundle 1\n", "unsupported"],
    [receipt, "valid"],
  ] as const) {
    writeFileSync(file, content);
    await page.setInputFiles("#document", file);
    await page.locator(`#verdict.${verdict}`).waitFor();
  }
  await page.setInputFiles("#genesis", resolveVectorPath("trust-anchor.json"));
  await page.locator("#verdict.valid[data-unconfirmed]").waitFor();
  assert.match(await page.innerText("#document-name"), /^document.json, as it was at /);
});
