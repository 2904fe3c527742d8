// Pays 12.50 from account 2:0 to account 3:4 as gateway 2:1, and writes receipt.json. Run it in a
// test cluster's directory. The arguments are the idempotency key, which the ledger pays once, and
// the order's creation time, which keeps a repeat safe after the ledger has forgotten that key.

import assert from "node:assert/strict";
import { createHash, createPrivateKey } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import type { CallOptions, Metadata } from "@grpc/grpc-js";
import {
  ENTRY_CONTENT,
  EPOCH,
  formatReceiptDocument,
  GATEWAY,
  getCommittee,
  I64,
  OPERATION,
  prependTag,
  Tag,
  type VerifiedHorizon,
  verifyDocument,
  verifyGenesis,
  verifyHorizon,
} from "zinnia-verifier";
import type { GetTransferRequest } from "../generated/zinnia/v1/GetTransferRequest.js";
import type { GetTransferResponse__Output } from "../generated/zinnia/v1/GetTransferResponse.js";
import type { SubmitResponse__Output } from "../generated/zinnia/v1/SubmitResponse.js";
import { connectToReplica, createMetadata, signHex } from "./connection.js";

function computePaymentId(idempotencyKey: string): string {
  const bytes = Buffer.from(idempotencyKey, "utf8");
  const prefix = Buffer.alloc(5);
  prefix.writeUInt32BE(bytes.length, 1);
  return createHash("sha256").update(prefix).update(bytes).digest("hex").slice(0, 32);
}

const id = computePaymentId(process.argv[2] ?? "invoice-17");
const createdAtMillis = BigInt(process.argv[3] ? Date.parse(process.argv[3]) : Date.now());
const content = ENTRY_CONTENT.parse(
  {
    gateway_id: "2:1",
    id,
    operation: {
      kind: "transfer",
      debit_account: "2:0",
      credit_account: "3:4",
      amount: "1250",
      reference: "00000000-0000-0000-0000-000000000000",
    },
  },
  "entry",
);

const chain = await verifyGenesis(await readFile("genesis.json"));
const key = createPrivateKey(await readFile("keys/gateway-2-1.key"));
const replica = getCommittee(chain).seats.get(2) ?? assert.fail("bank 2 has no seat");
const client = await connectToReplica(chain, replica);
const metadata = createMetadata(chain, replica, content.gateway_id, key);
const options = { deadline: Date.now() + 120_000 };

/** Returns a signed group of the one entry. Its count is stored as 0. */
function signGroup({ epoch, height, expiryMillis }: VerifiedHorizon): Buffer {
  assert(createdAtMillis > expiryMillis, "the order is too old to decide");
  const horizon = I64.encode(height) + I64.encode(expiryMillis);
  const header = `${EPOCH.encode(epoch)}${GATEWAY.encode(content.gateway_id)}${horizon}00`;
  const body = header + id + OPERATION.encode(content.operation);
  return Buffer.from(body + signHex(prependTag(Tag.GROUP, chain.id + body), key), "hex");
}

/** Returns when the replica claims to have a receipt. After an error, the outcome is unknown. */
async function submitEntry(): Promise<void> {
  const stream = client.submitTransfers(metadata, options);
  const epochRecords: Buffer[] = [];
  let horizon: VerifiedHorizon | undefined;
  // The response to the first request has the epoch and the horizon for which to sign.
  stream.write({ formatVersion: 4 });
  for await (const response of stream as AsyncIterable<SubmitResponse__Output>) {
    if (response.blocks.length > 0) {
      stream.end();
      return;
    }
    const [refusal] = response.refusals;
    assert(refusal?.retryable ?? true, `refused with ${refusal?.reason}; the outcome is unknown`);
    const newRecords = response.view?.epochRecords ?? [];
    const isNewEpoch = horizon === undefined || newRecords.length > 0;
    epochRecords.push(...newRecords);
    if (horizon === undefined || isNewEpoch || response.horizonProof.length > 0) {
      horizon = await verifyHorizon(chain, epochRecords, response.horizonProof);
    }
    if (refusal || isNewEpoch) {
      await setTimeout(refusal?.retryAfterMillis ?? 0);
      stream.write({ groups: signGroup(horizon) });
    }
  }
  assert.fail("the stream ended; the outcome is unknown");
}

await submitEntry();
const getTransfer = promisify<
  GetTransferRequest,
  Metadata,
  CallOptions,
  GetTransferResponse__Output | undefined
>(client.getTransfer.bind(client));
const response = await getTransfer({ id: Buffer.from(id, "hex") }, metadata, options);
client.close();
assert(response?.view, "GetTransfer returned no view");

// The replica may lie. Only a receipt that verifies, and is for this payment, counts. Any gateway
// of the bank can have sent it.
const document = formatReceiptDocument(chain, response.receipt, response.view.epochRecords);
const verified = await verifyDocument(chain, document);
assert(verified.type === "receipt");
const { gateway_id: sender } = verified.receipt.content;
assert(sender.startsWith("2:"), "the receipt is of another bank");
assert.deepEqual(
  verified.receipt.content,
  { ...content, gateway_id: sender },
  "another operation has used this key",
);
await writeFile("receipt.json", document);
console.log(verified.receipt.outcome, verified.finality);
