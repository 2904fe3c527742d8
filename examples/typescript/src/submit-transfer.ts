// Pays 12.50 from account 2:0 to account 3:4 as gateway 2:1, and writes receipt.json. Run it in a
// test cluster's directory. The argument is the sequence number: repeating one never pays twice.

import assert from "node:assert/strict";
import { createPrivateKey } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import type { CallOptions, Metadata } from "@grpc/grpc-js";
import {
  ENTRY_CONTENT,
  EPOCH,
  formatReceiptDocument,
  GATEWAY,
  prependTag,
  Tag,
  verifyDocument,
  verifyGenesis,
} from "zinnia-verifier";
import type { GetTransferRequest } from "../generated/zinnia/v1/GetTransferRequest.js";
import type { GetTransferResponse__Output } from "../generated/zinnia/v1/GetTransferResponse.js";
import type { SubmitResponse__Output } from "../generated/zinnia/v1/SubmitResponse.js";
import { connectToReplica, createMetadata, signHex } from "./connection.js";

const sequence = process.argv[2] ?? "0";
const content = ENTRY_CONTENT.parse(
  {
    gateway_id: "2:1",
    sequence,
    operation: {
      kind: "transfer",
      debit_account: "2:0",
      credit_account: "3:4",
      amount: "1250",
      reference: `00000000-0000-4000-8000-${sequence.padStart(12, "0")}`,
    },
  },
  "entry",
);

const chain = await verifyGenesis(await readFile("genesis.json"));
const key = createPrivateKey(await readFile("keys/gateway-2-1.key"));
const replica = chain.committees.at(-1)?.seats.get(2) ?? assert.fail("bank 2 has no seat");
const client = await connectToReplica(chain, replica);
const metadata = createMetadata(chain, replica, content.gateway_id, key);
const options = { deadline: Date.now() + 120_000 };

/** Returns when the replica claims to have a receipt. After an error, the outcome is unknown. */
async function submitEntry(): Promise<void> {
  const stream = client.submitTransfers(metadata, options);
  const sendEntry = (epoch: number) => {
    const body = EPOCH.encode(epoch) + ENTRY_CONTENT.encode(content);
    const signature = signHex(prependTag(Tag.ENTRY, chain.id + body), key);
    stream.write({ entries: Buffer.from(body + signature, "hex") });
  };
  // The response to the first request tells the epoch for which to sign.
  stream.write({});
  let epoch: number | undefined;
  for await (const { view, blocks, refusals } of stream as AsyncIterable<SubmitResponse__Output>) {
    if (blocks.length > 0) {
      stream.end();
      return;
    }
    const [refusal] = refusals;
    assert(refusal?.retryable ?? true, `refused with ${refusal?.reason}; the outcome is unknown`);
    if (refusal || (view && view.epoch !== epoch)) {
      epoch = view?.epoch ?? epoch;
      await setTimeout(refusal?.retryAfterMillis ?? 0);
      sendEntry(epoch ?? 0);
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
const gatewayId = Number.parseInt(GATEWAY.encode(content.gateway_id), 16);
const response = await getTransfer({ gatewayId, sequence }, metadata, options);
client.close();
assert(response?.view, "GetTransfer returned no view");

// The replica may lie. Only a receipt that verifies, and is for this content, counts.
const document = formatReceiptDocument(chain, response.receipt, response.view.epochRecords);
const verified = await verifyDocument(chain, document);
assert(verified.type === "receipt");
assert.deepEqual(verified.receipt.content, content, "another entry has this sequence number");
await writeFile("receipt.json", document);
console.log(verified.receipt.outcome, verified.finality);
