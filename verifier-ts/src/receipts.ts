import type { Hex } from "./bytes.js";
import {
  type Chain,
  type Committee,
  computeQuorum,
  computeSupermajority,
  findWinner,
  getCommittee,
  isConfirmedKey,
  isSignedBy,
} from "./chain.js";
import { ENTRY_CONTENT } from "./content.js";
import { checkRule } from "./errors.js";
import { computeBlockId, hasAncestor, hasLeaf, isNamedBy, Tag } from "./hashes.js";
import {
  type BlockProof,
  type Certificate,
  OUTCOME,
  type Receipt,
  STATEMENT,
} from "./structures.js";

export interface VerifiedBlock {
  readonly epoch: number;
  readonly seatCount: number;
  readonly finality: "SAVED" | "FINAL" | "CERTIFIED_IN_CLOSED_EPOCH";
  /** The signers whose keys the trusted file does not tie to them. */
  readonly unconfirmedSigners: readonly number[];
}

export interface VerifiedReceipt extends VerifiedBlock {
  readonly receipt: Receipt;
}

/** Checks the hashes only. The caller checks the certificate's signatures. */
export async function verifyBlockProof({
  header,
  descendant,
  certificate,
}: BlockProof): Promise<void> {
  const { statement } = certificate;
  const certifiedHeader = descendant?.header ?? header;
  checkRule(
    await isNamedBy(certifiedHeader, statement),
    "the certificate names another block than the certified header",
  );
  checkRule(
    certifiedHeader.epoch === statement.epoch && header.epoch <= statement.epoch,
    `a certificate of epoch ${statement.epoch} cannot commit a block of another epoch`,
  );
  checkRule(
    certifiedHeader.instance === statement.instance && header.instance === statement.instance,
    `the certified block is not of instance ${statement.instance}`,
  );
  checkRule(
    descendant === null ||
      (await hasAncestor(descendant.header, await computeBlockId(header), descendant.history_path)),
    "history_path does not show that the block is an ancestor of the certified header",
  );
}

/** `listExtraKeys` gives the keys with which a seat may sign besides its key in `committee`. */
export async function verifyCertificateSignatures(
  chain: Chain,
  committee: Committee,
  certificate: Certificate,
  listExtraKeys: (bank: number) => Hex[] = () => [],
): Promise<void> {
  const statement = STATEMENT.encode(certificate.statement);
  for (const [index, signature] of certificate.signatures.entries()) {
    const bank = certificate.signers[index] as number;
    const seat = committee.seats.get(bank);
    checkRule(seat !== undefined, `signer ${bank} has no seat in epoch ${committee.epoch}`);
    let isValid = false;
    for (const key of [seat.replica_key, ...listExtraKeys(bank)]) {
      isValid ||= await isSignedBy(chain, key, Tag.STATEMENT, statement, signature);
    }
    checkRule(isValid, `the certificate's signature of bank ${bank} is invalid`);
  }
}

async function determineFinality(
  chain: Chain,
  { header, certificate: { statement }, winner_path }: BlockProof,
): Promise<VerifiedBlock["finality"]> {
  const winner = findWinner(chain, statement.epoch);
  if (winner === undefined) {
    checkRule(
      winner_path === undefined,
      `there is a winner_path, but no epoch record closes epoch ${statement.epoch}`,
    );
    return statement.kind === "COMMIT" ? "SAVED" : "FINAL";
  }
  const id = await computeBlockId(header);
  if (winner_path !== undefined) {
    checkRule(
      await hasAncestor(winner, id, winner_path),
      "winner_path does not show that the block is an ancestor of the winner",
    );
    return "FINAL";
  }
  const { hash } = await computeBlockId(winner);
  return hash === id.hash || hash === statement.block_hash ? "FINAL" : "CERTIFIED_IN_CLOSED_EPOCH";
}

function encodeResult(receipt: Receipt): Hex {
  return ENTRY_CONTENT.encode(receipt.content) + OUTCOME.encode(receipt.outcome);
}

export async function verifyReceipt(chain: Chain, receipt: Receipt): Promise<VerifiedReceipt> {
  const { header } = receipt.block_proof;
  checkRule(
    await hasLeaf(
      { root: header.results_root, size: BigInt(header.result_count) },
      { data: encodeResult(receipt), index: BigInt(receipt.leaf_index) },
      receipt.results_path,
    ),
    "the entry and its outcome are not among the results of the block",
  );
  return { receipt, ...(await verifyCommittedBlock(chain, receipt.block_proof)) };
}

export async function verifyCommittedBlock(
  chain: Chain,
  proof: BlockProof,
): Promise<VerifiedBlock> {
  const { certificate } = proof;
  const { kind, instance, epoch } = certificate.statement;
  const committee = getCommittee(chain, epoch);
  await verifyBlockProof(proof);
  checkRule(
    instance === "MAIN" && (kind === "COMMIT" || kind === "CONFIRM"),
    `the certificate is a ${kind} of ${instance}; expected a COMMIT or CONFIRM of MAIN`,
  );
  const seatCount = committee.seats.size;
  const requiredCount =
    kind === "COMMIT" ? computeQuorum(seatCount) : computeSupermajority(seatCount);
  checkRule(
    certificate.signers.length >= requiredCount,
    `the certificate has ${certificate.signers.length} signers; a ${kind} needs ${requiredCount}`,
  );
  await verifyCertificateSignatures(chain, committee, certificate);
  const unconfirmedSigners = [...committee.seats]
    .filter(
      ([bank, seat]) =>
        certificate.signers.includes(bank) && !isConfirmedKey(chain, bank, seat.replica_key),
    )
    .map(([bank]) => bank);
  return {
    epoch,
    seatCount,
    finality: await determineFinality(chain, proof),
    unconfirmedSigners,
  };
}
