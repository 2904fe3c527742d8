import type { Chain } from "./chain.js";
import { decodeToJson, defineEnumeration, parseObject } from "./codec.js";
import { appendEpochRecords } from "./epochs.js";
import { checkRule } from "./errors.js";
import { parseJson } from "./json.js";
import { listCulprits, type VerifiedProof, verifyProofs } from "./proofs.js";
import { type VerifiedReceipt, verifyReceipt } from "./receipts.js";
import { type VerifiedReversal, verifyReversal } from "./reversals.js";
import { type Culprit, DOCUMENTS, EPOCH_RECORD, RECEIPT } from "./structures.js";

export type VerifiedDocument =
  | ({ type: "receipt" } & VerifiedReceipt)
  | { type: "evidence"; culprits: Culprit[]; proofs: readonly VerifiedProof[] }
  | ({ type: "reversal"; culprits: Culprit[] } & VerifiedReversal);

const DOCUMENT_TYPE = defineEnumeration(["receipt", "evidence", "reversal"]);

function checkCulprits(
  chain: Chain,
  listed: Culprit[],
  proofs: readonly VerifiedProof[],
): Culprit[] {
  const expected = listCulprits(chain, proofs);
  checkRule(expected.length > 0, "no proven key belongs to a bank of this chain");
  checkRule(
    JSON.stringify(listed) === JSON.stringify(expected),
    `culprits does not list exactly the proven keys, which belong to banks ${expected.map(({ bank }) => bank).join(", ")}`,
  );
  return expected;
}

/** Converts the binary fields of a gateway API response to a document. Verifies nothing. */
export function formatReceiptDocument(
  chain: Chain,
  receipt: Uint8Array,
  epochRecords: readonly Uint8Array[],
): Uint8Array {
  const document = {
    type: "receipt",
    version: 1,
    chain_id: chain.id,
    receipt: decodeToJson(RECEIPT, receipt),
    epoch_records: epochRecords.map((record) => decodeToJson(EPOCH_RECORD, record)),
  };
  return new TextEncoder().encode(`${JSON.stringify(document, null, 2)}\n`);
}

/**
 * Verifies a receipt, evidence or reversal document against the result of `verifyGenesis`. Throws
 * `InvalidDocumentError` with the first violated rule.
 */
export async function verifyDocument(
  genesisChain: Chain,
  bytes: Uint8Array,
): Promise<VerifiedDocument> {
  const json = parseObject(parseJson(bytes), "$");
  const document = DOCUMENTS[DOCUMENT_TYPE.parse(json.type, "$.type")].parse(json, "$");
  checkRule(
    document.chain_id === genesisChain.id,
    `the document is for chain ${document.chain_id}, but the genesis is chain ${genesisChain.id}`,
  );
  const chain = await appendEpochRecords(genesisChain, document.epoch_records);
  switch (document.type) {
    case "receipt":
      return { type: "receipt", ...(await verifyReceipt(chain, document.receipt)) };
    case "evidence": {
      const proofs = await verifyProofs(chain, document.proofs);
      return {
        type: "evidence",
        proofs,
        culprits: checkCulprits(chain, document.culprits, proofs),
      };
    }
    case "reversal": {
      const reversal = await verifyReversal(chain, document.reversal);
      return {
        type: "reversal",
        ...reversal,
        culprits: checkCulprits(chain, document.culprits, reversal.proofs),
      };
    }
  }
}
