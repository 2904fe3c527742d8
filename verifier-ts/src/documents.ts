import { type Chain, getNewestEpoch, isConfirmedKey, truncateChain } from "./chain.js";
import { decodeToJson, defineEnumeration, parseObject } from "./codec.js";
import { mergeEpochRecords } from "./epochs.js";
import { checkRule, OtherChainError, UnsupportedDocumentError } from "./errors.js";
import { checkDocumentSize, parseJson } from "./json.js";
import { listCulprits, type VerifiedProof, verifyProofs } from "./proofs.js";
import { type VerifiedReceipt, verifyReceipt } from "./receipts.js";
import { type VerifiedReversal, verifyReversal } from "./reversals.js";
import { type Culprit, DOCUMENTS, EPOCH_RECORD, RECEIPT } from "./structures.js";
import { type VerifiedUnusedSequence, verifyUnusedSequence } from "./unused-sequences.js";

export interface Attribution {
  readonly culprits: readonly Culprit[];
  /** Proven keys that only the document's own epoch records tie to their bank. */
  readonly unconfirmedCulprits: readonly Culprit[];
}

export type VerifiedDocument = { readonly newestEpoch: number } & (
  | ({ type: "receipt" } & VerifiedReceipt)
  | ({ type: "evidence"; proofs: readonly VerifiedProof[] } & Attribution)
  | ({ type: "reversal" } & VerifiedReversal & Attribution)
  | ({ type: "unused_sequence" } & VerifiedUnusedSequence)
);

const DOCUMENT_TYPES = ["receipt", "evidence", "reversal", "unused_sequence"] as const;
const DOCUMENT_TYPE = defineEnumeration(DOCUMENT_TYPES);
const UNSUPPORTED_TYPES: unknown[] = ["genesis", "trust_anchor", "member", "seat", "proposal"];
const ZIP_HEADER = "PK\x03\x04";
const BUNDLE_HEADER = "zinnia-incident-bundle ";

function checkCulprits(chain: Chain, listed: Culprit[], proofs: readonly VerifiedProof[]): void {
  const expected = listCulprits(chain, proofs);
  checkRule(expected.length > 0, "no proven key belongs to a bank of this chain");
  checkRule(
    JSON.stringify(listed) === JSON.stringify(expected),
    `culprits does not list exactly the proven keys, which belong to banks ${expected.map(({ bank }) => bank).join(", ")}`,
  );
}

function attributeCulprits(chain: Chain, proven: readonly Culprit[]): Attribution {
  const culprits = proven.filter(({ bank, key }) => isConfirmedKey(chain, bank, key));
  return { culprits, unconfirmedCulprits: proven.filter((culprit) => !culprits.includes(culprit)) };
}

/** Throws `UnsupportedDocumentError` if `bytes` is the start of a bundle or a ZIP file. */
function rejectBundle(bytes: Uint8Array): void {
  if (new TextDecoder().decode(bytes.subarray(0, ZIP_HEADER.length)) === ZIP_HEADER) {
    throw new UnsupportedDocumentError("a ZIP file. Unpack it, and verify each proof");
  }
  if (new TextDecoder().decode(bytes.subarray(0, BUNDLE_HEADER.length)) === BUNDLE_HEADER) {
    throw new UnsupportedDocumentError("an incident bundle");
  }
}

/** Reads a file, unless its start or its size already decides the verdict. */
export async function readDocument(file: Blob): Promise<Uint8Array> {
  rejectBundle(new Uint8Array(await file.slice(0, BUNDLE_HEADER.length).arrayBuffer()));
  checkDocumentSize(file.size);
  return new Uint8Array(await file.arrayBuffer());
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
 * Verifies a document of a type in `DOCUMENTS` against the result of `verifyGenesis` or `mergeRecordsFile`. Throws
 * `InvalidDocumentError` with the first violated rule, or `MissingRecordsError`.
 */
export async function verifyDocument(
  genesisChain: Chain,
  bytes: Uint8Array,
): Promise<VerifiedDocument> {
  rejectBundle(bytes);
  const json = parseObject(parseJson(bytes), "$");
  if (UNSUPPORTED_TYPES.includes(json.type)) {
    throw new UnsupportedDocumentError(`a ${json.type} file`);
  }
  const document = DOCUMENTS[DOCUMENT_TYPE.parse(json.type, "$.type")].parse(json, "$");
  if (document.chain_id !== genesisChain.id) {
    throw new OtherChainError(
      `the document is for chain ${document.chain_id}, but the genesis is chain ${genesisChain.id}`,
    );
  }
  const start = document.type === "unused_sequence" ? undefined : document.epoch_start;
  const chain = await mergeEpochRecords(genesisChain, document.epoch_records, start);
  const lastEpoch = (start?.epoch ?? 0) + document.epoch_records.length;
  const newestEpoch = getNewestEpoch(chain);
  switch (document.type) {
    case "receipt":
      return { type: "receipt", newestEpoch, ...(await verifyReceipt(chain, document.receipt)) };
    case "unused_sequence":
      return { type: document.type, newestEpoch, ...(await verifyUnusedSequence(chain, document)) };
    case "evidence": {
      const proofs = await verifyProofs(chain, document.proofs);
      checkCulprits(truncateChain(chain, lastEpoch), document.culprits, proofs);
      return {
        type: "evidence",
        newestEpoch,
        proofs,
        ...attributeCulprits(chain, listCulprits(chain, proofs)),
      };
    }
    case "reversal": {
      const reversal = await verifyReversal(chain, document.reversal);
      checkCulprits(truncateChain(chain, lastEpoch), document.culprits, reversal.proofs);
      return {
        type: "reversal",
        newestEpoch,
        ...reversal,
        ...attributeCulprits(chain, reversal.seatedCulprits),
      };
    }
  }
}

/** Returns whether the file is one that `verifyDocument` reads, and so no file to trust. */
export function isCheckableDocument(bytes: Uint8Array): boolean {
  const { type } = parseObject(parseJson(bytes), "$");
  return DOCUMENT_TYPES.some((name) => name === type);
}
