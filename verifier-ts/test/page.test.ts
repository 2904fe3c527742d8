import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { chromium } from "playwright-core";
import { resolveRepositoryPath, resolveVectorPath, VECTORS } from "./fixtures.js";

const PAGE_URL = pathToFileURL(resolveRepositoryPath("verifier-ts/page/")).href;

const executablePath =
  process.env.CHROMIUM ??
  process.env.PATH?.split(delimiter)
    .flatMap((directory) =>
      ["chromium", "chromium-browser", "google-chrome"].map((name) => join(directory, name)),
    )
    .find((file) => existsSync(file));

test("the page gives the verdict of every vector without an outside request", {
  skip: !executablePath && "Chromium is not in PATH or CHROMIUM",
}, async (context) => {
  const browser = await chromium.launch({ executablePath: executablePath as string });
  context.after(() => browser.close());
  const page = await browser.newPage();
  page.setDefaultTimeout(120_000);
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
