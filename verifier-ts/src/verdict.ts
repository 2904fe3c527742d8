// The verdict that the command and the page show.

import { type AnchorConfirmation, verifyGenesis } from "./anchors.js";
import type { Chain } from "./chain.js";
import { ACCOUNT } from "./codec.js";
import {
  type Attribution,
  isCheckableDocument,
  type VerifiedDocument,
  verifyDocument,
} from "./documents.js";
import {
  InvalidDocumentError,
  MissingRecordsError,
  OtherChainError,
  UnsupportedDocumentError,
  verifyInContext,
} from "./errors.js";
import type { Operation } from "./operation.js";
import type { VerifiedProof } from "./proofs.js";
import type { VerifiedBlock, VerifiedReceipt } from "./receipts.js";
import type { Certificate, Genesis, Receipt, Statement } from "./structures.js";
import type { VerifiedUnusedSequence } from "./unused-sequences.js";

export interface Verdict {
  readonly verdict: "valid" | "invalid" | "unsupported" | "needs_records";
  readonly headline: string;
  /** Set if the document is valid, but does not prove its receipt's outcome, or a non-payment. */
  readonly isUnconfirmed?: boolean;
  /** One paragraph each, without control characters. */
  readonly details: readonly string[];
  /** What a valid document proves, in the form of test-vectors/index.json. */
  readonly result?: object;
}

/** The verifier does not exchange them itself, because only the user knows which file is trusted. */
const SWAPPED_FILES: Verdict = {
  verdict: "unsupported",
  headline: "No verdict: the files seem to be swapped",
  details: [
    "The first file is a receipt or a proof. Give the genesis file or a trust anchor first, and the document to check second.",
  ],
};

const FINALITY_DESCRIPTIONS = {
  SAVED: "It is saved, not final: a recovery from a fork can displace it, or may have done so.",
  FINAL: "It is final: no recovery can change it.",
  CERTIFIED_IN_CLOSED_EPOCH:
    "That epoch is closed, and its keys can still sign anything. The file does not show that the block is in the history; 'zinnia receipt finalize' adds that proof if there is one.",
};
const DISPOSITION_DESCRIPTIONS = {
  KEPT: "KEPT: the surviving history has the same entry with the same outcome.",
  REPLAYED: "REPLAYED: the entry executed again after the recovery, with the same outcome.",
  REVERTED: "REVERTED: the displaced outcome no longer holds.",
};
const STATUS_DESCRIPTIONS = {
  UNUSABLE: "The gateway is revoked, so no transfer can ever be applied under that number.",
  STILL_USABLE:
    "The number can still be used, also by a transfer whose deadline has passed. This is no proof of non-payment.",
  UNCONFIRMED:
    "That epoch is closed, and its keys can confirm any state. This is no proof of non-payment.",
};
const UNPROVEN_START_DESCRIPTION =
  "The state is of version 0.2.0 or earlier, and the file does not show that it has the bank's whole registry. This is no proof of non-payment.";
const OFFENSE_DESCRIPTIONS = {
  EQUIVOCATION: "The two votes are for conflicting blocks in one view.",
  LOCK_VIOLATION: "The second statement ignores the block that the first one voted to commit.",
};

/** Text from a file must not add lines, move a terminal's cursor or reverse the text direction. */
function escapeControlCharacters(text: string): string {
  return text.replace(
    /[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu,
    (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`,
  );
}

function describeOperation(operation: Operation): string {
  if (operation.kind === "transfer" || operation.kind === "transfer_with_deadline") {
    const { amount, debit_account, credit_account, reference } = operation;
    const deadline =
      operation.kind === "transfer"
        ? ""
        : `, deadline ${new Date(Number(operation.not_after_millis)).toISOString()}`;
    return `a transfer of ${amount} minor units from account ${debit_account} to account ${credit_account}, reference ${reference}${deadline}`;
  }
  const { kind, ...fields } = operation;
  return [`the operation ${kind}`, ...describeFields(fields)].join(", ");
}

function describeFields(fields: object): string[] {
  return Object.entries(fields).flatMap(([name, value]) =>
    typeof value === "object" ? describeFields(value) : `${name} ${value}`,
  );
}

function describeTime(timestampMillis: bigint): string {
  const time = new Date(Number(timestampMillis));
  return Number.isNaN(time.getTime()) ? "" : `, dated ${time.toISOString()}`;
}

function describeCertificate(
  { signers }: Certificate,
  { epoch, seatCount, unconfirmedSigners }: VerifiedBlock,
): string {
  return (
    `The keys of ${signers.length} of the ${seatCount} seats of epoch ${epoch} certified it: banks ${signers.join(", ")}.` +
    (unconfirmedSigners.length > 0
      ? ` Unconfirmed: the trusted file does not tie the keys of banks ${unconfirmedSigners.join(", ")} to them.`
      : "")
  );
}

function describeReceipt(verified: VerifiedReceipt): string {
  const { content, outcome, block_proof } = verified.receipt;
  return (
    `${"id" in content ? `Entry ${content.id}` : `Sequence number ${content.sequence}`} of gateway ${content.gateway_id} is ${describeOperation(content.operation)}. ` +
    `Its outcome is ${outcome}, in block ${block_proof.header.height}${describeTime(block_proof.header.timestamp_millis)}. ` +
    describeCertificate(block_proof.certificate, verified)
  );
}

function describeCurrency(
  { content: { operation }, outcome }: Receipt,
  genesis: Genesis,
): string[] {
  if (operation.kind !== "transfer") {
    return [];
  }
  // An applied transfer is between accounts of one currency.
  const accounts = [operation.debit_account];
  if (outcome === "APPLIED") {
    accounts.push(operation.credit_account);
  }
  const toNumber = (account: string) => BigInt(`0x${ACCOUNT.encode(account)}`);
  const range = genesis.accounts.find(({ first_account_id, count }) =>
    accounts
      .map((account) => toNumber(account) - toNumber(first_account_id))
      .some((offset) => offset >= 0n && offset < count),
  );
  return [
    range
      ? `The amount is ${operation.amount} minor units of ${range.currency}.`
      : "The file does not show the currency, because the account was opened after the genesis or does not exist.",
  ];
}

function describeUnusedSequence(verified: VerifiedUnusedSequence): Omit<Verdict, "verdict"> {
  const { unused, status } = verified;
  const subject =
    status === "UNCONFIRMED" ? "Unconfirmed: the file states that sequence" : "Sequence";
  return {
    headline: `Valid proof of an unused sequence number: ${status}`,
    isUnconfirmed: status !== "UNUSABLE",
    details: [
      `${subject} number ${unused.sequence} of gateway ${unused.gateway_id} is unused in block ${unused.header.height}${describeTime(unused.header.timestamp_millis)}.`,
      describeCertificate(unused.checkpoint, verified),
      verified.isStartProven ? STATUS_DESCRIPTIONS[status] : UNPROVEN_START_DESCRIPTION,
    ],
    result: { status },
  };
}

function describeStatement({ kind, rank, block_hash, justify_rank }: Statement): string {
  const justification = `view ${justify_rank.view}, height ${justify_rank.height}`;
  return kind === "REPORT"
    ? `a report that its highest commit vote was at ${justification}`
    : `a ${kind} vote in view ${rank.view} for block ${block_hash.slice(0, 16)} at height ${rank.height} (justified by ${justification})`;
}

function describeProofs(
  proofs: readonly VerifiedProof[],
  { culprits, unconfirmedCulprits }: Attribution,
): string[] {
  const proofDescriptions = proofs.map(({ proof, offense }, index) => {
    const banks = culprits
      .filter((culprit) => proof.culprits.some(({ key }) => key === culprit.key))
      .map(({ bank }) => bank);
    const signers =
      banks.length > 0 ? `the keys of banks ${banks.join(", ")}` : "keys of no confirmed bank";
    return (
      `Proof ${index}: in epoch ${proof.first.epoch}, ${signers} signed both ${describeStatement(proof.first)} ` +
      `and ${describeStatement(proof.second)}. ${OFFENSE_DESCRIPTIONS[offense]}`
    );
  });
  return [
    ...culprits.map(
      ({ bank, name, key }) =>
        `The key of bank ${bank} (${name}) signed both statements of a proof: ${key}`,
    ),
    ...unconfirmedCulprits.map(
      ({ bank, key }) =>
        `Unconfirmed: key ${key} signed both statements of a proof. The file gives it to bank ${bank} under an admin key that the trusted file lacks; verify with a newer trust anchor.`,
    ),
    ...proofDescriptions,
    "A proof identifies a key. It does not show who controlled that key.",
  ];
}

function describeMissingDisposition(current: VerifiedReceipt | null): string {
  if (current === null) {
    return "";
  }
  return current.finality === "CERTIFIED_IN_CLOSED_EPOCH"
    ? `: its current receipt is only certified in epoch ${current.epoch}, which is closed`
    : ": its current receipt can be of another payment, because the id can be used again after the retention";
}

function describeDocument(document: VerifiedDocument, genesis: Genesis): Omit<Verdict, "verdict"> {
  switch (document.type) {
    case "receipt":
      return {
        headline:
          document.finality === "CERTIFIED_IN_CLOSED_EPOCH"
            ? `Valid receipt, only certified in epoch ${document.epoch}`
            : `Valid receipt: ${document.receipt.outcome}, ${document.finality}`,
        isUnconfirmed: document.finality === "CERTIFIED_IN_CLOSED_EPOCH",
        details: [
          describeReceipt(document),
          ...describeCurrency(document.receipt, genesis),
          FINALITY_DESCRIPTIONS[document.finality],
        ],
        result: { outcome: document.receipt.outcome, finality: document.finality },
      };
    case "unused_sequence":
      return describeUnusedSequence(document);
    case "evidence":
      return {
        headline: "Valid evidence of contradictory signatures",
        details: describeProofs(document.proofs, document),
        result: {
          offenses: document.proofs.map(({ offense }) => offense),
          culprits: document.culprits.map(({ bank }) => bank),
        },
      };
    case "reversal": {
      const { displaced, current, disposition } = document;
      const currentDetails =
        current && disposition
          ? [
              `Current receipt: ${describeReceipt(current)} ${FINALITY_DESCRIPTIONS[current.finality]}`,
              DISPOSITION_DESCRIPTIONS[disposition],
            ]
          : [
              `The document does not show what became of the entry${describeMissingDisposition(current)}.`,
            ];
      return {
        headline: `Valid reversal proof: ${disposition ?? "displaced"}`,
        details: [
          `A recovery from a fork displaced this receipt: ${describeReceipt(displaced)}`,
          ...currentDetails,
          ...describeProofs(document.causes, document),
        ],
        result: { disposition },
      };
    }
  }
}

function describeTrust({ anchorEpoch }: Chain, { newestEpoch }: VerifiedDocument): string {
  return (
    `This verdict takes epoch ${newestEpoch} as the newest; if it has closed, verify again with a newer trust anchor.` +
    (newestEpoch > anchorEpoch
      ? ` The trusted file ends at epoch ${anchorEpoch}, so the later epochs rest on the replica keys of every committee since.`
      : "")
  );
}

function describeChain({ genesis, id, approvalCount, fingerprint }: Chain): string {
  return (
    `The genesis "${genesis.name}" is approved by ${approvalCount} of its ${genesis.members.length} banks. ` +
    (fingerprint === undefined
      ? `Check that you trust its chain id: ${id}`
      : `Its chain id is ${id}. Check that you trust the anchor's fingerprint: ${fingerprint}`)
  );
}

/** Each file is its content, or the result of `readDocument`. */
export async function createVerdict(
  genesisFile: Uint8Array | Promise<Uint8Array>,
  documentFile: Uint8Array | Promise<Uint8Array>,
  confirmation: AnchorConfirmation = {},
): Promise<Verdict> {
  // A failure of `documentFile` is reported after the genesis file is verified.
  Promise.resolve(documentFile).catch(() => undefined);
  let chain: Chain;
  try {
    const genesisBytes = await genesisFile;
    if (await verifyInContext("the genesis file", async () => isCheckableDocument(genesisBytes))) {
      return SWAPPED_FILES;
    }
    chain = await verifyInContext("the genesis file", () =>
      verifyGenesis(genesisBytes, confirmation),
    );
  } catch (error) {
    return createAnchorVerdict(error);
  }
  try {
    const document = await verifyDocument(chain, await documentFile);
    const description = describeDocument(document, chain.genesis);
    const details = [
      ...description.details,
      describeTrust(chain, document),
      describeChain(chain),
    ].map(escapeControlCharacters);
    return { verdict: "valid", ...description, details };
  } catch (error) {
    return createInvalidVerdict(error);
  }
}

/** An error in the trusted file says nothing about the document. */
function createAnchorVerdict(error: unknown): Verdict {
  const verdict = createInvalidVerdict(error);
  return verdict.verdict === "needs_records"
    ? verdict
    : { ...verdict, headline: "The genesis file is unusable, so the document was not checked" };
}

/** Rethrows an error that the input did not cause, which must not be mistaken for a verdict. */
export function createInvalidVerdict(error: unknown): Verdict {
  if (error instanceof UnsupportedDocumentError) {
    return {
      verdict: "unsupported",
      headline: `No verdict: this is ${error.message}`,
      details: [
        "This verifier reads receipts, evidence, reversal proofs and proofs of an unused number. Check this file with 'zinnia verify'.",
      ],
    };
  }
  if (error instanceof MissingRecordsError) {
    return {
      verdict: "needs_records",
      headline: "No verdict without the matching records file",
      details: [
        `Reason: ${escapeControlCharacters(error.message.slice(0, 1000))}`,
        "Write it with 'zinnia trust records epochs.records --genesis genesis.json', and give it to this verifier as the records file (--records).",
      ],
    };
  }
  if (!(error instanceof InvalidDocumentError)) {
    throw error;
  }
  const reason = escapeControlCharacters(error.message.slice(0, 1000));
  return {
    verdict: "invalid",
    headline:
      error instanceof OtherChainError
        ? "The document and the genesis file are of different chains"
        : "Invalid: the document proves nothing",
    details: [`Reason: ${reason}`],
  };
}
