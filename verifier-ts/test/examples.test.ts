// Runs every example against a cluster of four replica processes.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const CREATED_AT = "--created-at=2025-03-03T09:30Z";
const REPOSITORY = fileURLToPath(new URL("../../../", import.meta.url));
const ZINNIA = `${REPOSITORY}bin/zinnia`;
const OPENING_BALANCE = 1_000_000;
const directory = mkdtempSync(join(tmpdir(), "zinnia-examples-"));

function runProgram(program: string, ...programArguments: string[]): string {
  return execFileSync(program, programArguments, { cwd: directory, encoding: "utf8" }).trim();
}

function runCluster(verb: string, ...options: string[]): void {
  runProgram(`${REPOSITORY}bin/zinnia-testbed`, "cluster", verb, "--dir", directory, ...options);
}

function listCallerOptions(bank: number): string[] {
  return `--genesis genesis.json --gateway ${bank}:1 --key keys/gateway-${bank}-1.key --json`.split(
    " ",
  );
}

function runAsGateway(bank: number, ...commandArguments: string[]) {
  return JSON.parse(runProgram(ZINNIA, ...commandArguments, ...listCallerOptions(bank)));
}

function getDebitedAmount(bank: number, index: number): number {
  return OPENING_BALANCE - Number(runAsGateway(bank, "account", "get", `${bank}:${index}`).balance);
}

before(() => {
  runCluster(
    "init",
    "--accounts=100",
    `--opening-balance=${OPENING_BALANCE}`,
    "--node-option=checkpoint_interval_ms=1000",
  );
  runCluster("start");
});

after(() => {
  runCluster("stop");
  rmSync(directory, { recursive: true });
});

function runJavaExample(name: string): string {
  const script = 'source "$0/bin/launcher.sh" && exec_java "$0/examples/java/$1.java"';
  return runProgram("bash", "-c", script, REPOSITORY, name);
}

test("the Java examples pay once in two runs, and read that payment", () => {
  for (let run = 0; run < 2; run++) {
    assert.equal(runJavaExample("SubmitTransfer"), "APPLIED FINAL");
  }
  assert.equal(getDebitedAmount(1, 0), 1250);
  assert.match(runJavaExample("ReadAccount"), new RegExp(`^proven ${OPENING_BALANCE - 1250}`, "m"));
  assert.match(runJavaExample("ReadFeed"), /^1250 from 1:0 to 2:4, event /);
});

test("the curl command of the docs and the Python example each pay once in two runs", async (context) => {
  writeFileSync(join(directory, "token"), "secret");
  const options = ["--listen=127.0.0.1:0", "--token-file=token", ...listCallerOptions(0)];
  const gateway = spawn(ZINNIA, ["gateway", "serve", ...options], {
    cwd: directory,
    stdio: ["ignore", "pipe", "inherit"],
  });
  context.after(() => gateway.kill("SIGKILL"));
  let url: string | undefined;
  for await (const line of createInterface(gateway.stdout)) {
    url ??= /"url": "(.*)"/.exec(line)?.[1];
    if (line === "}") {
      break;
    }
  }
  const page = readFileSync(`${REPOSITORY}docs/http-gateway.md`, "utf8");
  const curl = /^curl [^`]*/m.exec(page)?.[0];
  assert(url && curl);
  const command = curl.replace("http://127.0.0.1:8080", url).replace("/tmp/cluster/", "");
  const script = `${REPOSITORY}examples/python/pay_and_book.py`;

  for (let run = 0; run < 2; run++) {
    assert.match(runProgram("bash", "-c", command), /"outcome":"(APPLIED|UNKNOWN)"/);
    const output = runProgram("env", `ZINNIA_URL=${url}`, "ZINNIA_TOKEN=secret", "python3", script);
    assert.match(output, /^APPLIED FINAL\n/);
    assert.equal(output.split("('0:1', '1:0', '125')").length, 2);
  }
  assert.equal(getDebitedAmount(0, 0), 1250);
  assert.equal(getDebitedAmount(0, 1), 125);
  gateway.kill("SIGTERM");
  assert.deepEqual(await once(gateway, "exit"), [143, null]);
});

test("the example payment files settle", () => {
  const earlierAmounts = [getDebitedAmount(0, 0), getDebitedAmount(0, 1)] as const;
  const files = `${REPOSITORY}examples/payment-files/`;
  const messageOptions = [
    `--settlement-accounts=${files}settlement-accounts.csv`,
    "--status-report=report.xml",
  ];
  const original = "--from=1:1 --to=0:2 --amount=8000 --reference=3f2b8c1e5d474a96b0c37e19d6a4f825";
  runAsGateway(1, "transfer", "submit", ...original.split(" "), "--idempotency-key=a", CREATED_AT);
  for (const file of ["payments.csv", "pacs.008.xml", "pacs.009.xml", "pacs.004.xml"]) {
    const options = file.endsWith(".xml") ? messageOptions : [CREATED_AT];
    runAsGateway(
      0,
      "transfer",
      "submit",
      files + file,
      "--results=results.csv",
      "--timeout=120",
      ...options,
    );
  }
  assert.equal(getDebitedAmount(0, 0) - earlierAmounts[0], 125050 + 7 + 125050 + 1999 + 7525);
  assert.equal(getDebitedAmount(0, 1) - earlierAmounts[1], 300000 + 50000);
});

test("a payment file pays once if its first submission is killed half way", async () => {
  const rowCount = 100_000;
  const rows = Array.from({ length: rowCount }, (_, index) => `p${index},9,TESTZZZ0000,9,0.01,USD`);
  const header = "id,debit_index,credit_bic,credit_index,amount,currency";
  writeFileSync(join(directory, "large.csv"), [header, ...rows].join("\n"));
  const command = ["transfer", "submit", "large.csv", CREATED_AT, "--timeout=120"];

  const first = spawn(ZINNIA, [...command, ...listCallerOptions(3)], {
    cwd: directory,
    stdio: "ignore",
  });
  const exit = once(first, "exit");
  while (first.exitCode === null && getDebitedAmount(3, 9) === 0) {
    await setImmediate();
  }
  first.kill("SIGKILL");
  assert.deepEqual(await exit, [null, "SIGKILL"]);

  const summary = runAsGateway(3, ...command);
  assert.ok(summary.repeated_count > 0);
  assert.equal(summary.final_count, rowCount);
  assert.equal(getDebitedAmount(3, 9), rowCount);
});
