import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { copyFileSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { resolveRepositoryPath, resolveVectorPath } from "./fixtures.js";

const CASES: [string, number, RegExp][] = [
  [
    "valid/receipt-final.json --genesis genesis.json",
    0,
    /^Valid receipt: APPLIED, FINAL\n.*102 minor units from account 0:1 to account 1:2/,
  ],
  ["valid/reversal-reverted.json --genesis genesis.json --json", 0, /"disposition":"REVERTED"/],
  ["invalid/receipt-below-quorum.json --genesis genesis.json", 1, /4 signers; a COMMIT needs 5/],
  [
    "valid/receipt-final.json --genesis README.md",
    1,
    /^The genesis file is unusable.*the file is not JSON/s,
  ],
  [
    "valid/receipt-final.json --genesis ../verifier-ts/test/fork/genesis.json",
    1,
    /^The document and the genesis file are of different chains/,
  ],
  ["compact/receipt.json --genesis compact/anchor-3.json", 3, /No verdict.*--fingerprint/s],
  ["compact/receipt.json --genesis compact/anchor-3.json --fingerprint feb1", 2, /64 hexadecimal/],
  [
    "compact/receipt.json --genesis compact/anchor-3.json --records compact/epochs.records",
    0,
    /anchor's fingerprint: feb1d67df47806e6/,
  ],
  ["compact/receipt.json --genesis genesis.json", 3, /No verdict.*'zinnia trust records/s],
  [
    "compact/receipt.json --genesis genesis.json --records compact/epochs.records",
    0,
    /APPLIED, SAVED/,
  ],
  ["compact/receipt.json --genesis genesis.json --records absent.records", 2, /no such file/],
  ["absent.json --genesis genesis.json", 2, /no such file.*absent.json/],
  ["valid/receipt-final.json", 2, /Usage:/],
];

function runCommand(commandArguments: string[]) {
  return spawnSync(
    process.execPath,
    [resolveRepositoryPath("verifier-ts/build/src/command.js"), ...commandArguments],
    { cwd: resolveVectorPath(""), encoding: "utf8" },
  );
}

test("zinnia-verify reads the records file beside the anchor", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "zinnia-verify-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const anchor = join(directory, "anchor.json");
  const commandArguments = ["compact/receipt-of-closed-epoch.json", "--genesis", anchor];
  copyFileSync(resolveVectorPath("compact/anchor-3.json"), anchor);
  assert.equal(runCommand(commandArguments).status, 3);

  copyFileSync(resolveVectorPath("compact/epochs.records"), `${anchor}.records`);

  assert.equal(runCommand(commandArguments).status, 0);
});

for (const [commandArguments, expectedExitCode, expectedOutput] of CASES) {
  test(`zinnia-verify ${commandArguments}`, () => {
    const { status, stdout, stderr } = runCommand(commandArguments.split(" "));
    assert.match(stdout + stderr, expectedOutput);
    assert.equal(status, expectedExitCode);
  });
}
