import { type Chain, computeFaultBound, findWinner, getCommittee, getDecision } from "./chain.js";
import { getEntryKey } from "./content.js";
import { checkRule, verifyInContext } from "./errors.js";
import { computeBlockId, hasAncestor } from "./hashes.js";
import { OPERATION } from "./operation.js";
import { listCulprits, type VerifiedProof, verifyProofs } from "./proofs.js";
import { type VerifiedReceipt, verifyReceipt } from "./receipts.js";
import { type BlockHeader, type Culprit, PROOF, type ReversalProof } from "./structures.js";

export interface VerifiedReversal {
  readonly displaced: VerifiedReceipt;
  readonly proofs: readonly VerifiedProof[];
  /** The proofs that can explain the fork of the displaced receipt's epoch, and their seats. */
  readonly causes: readonly VerifiedProof[];
  readonly seatedCulprits: readonly Culprit[];
  readonly current: VerifiedReceipt | null;
  /** Null unless `current` is saved or final, and is of the same use of the id. */
  readonly disposition: "KEPT" | "REPLAYED" | "REVERTED" | null;
}

async function verifyDisplacement(
  { displaced_receipt, displacement }: ReversalProof,
  winner: BlockHeader,
): Promise<void> {
  const { height, hash } = await computeBlockId(displaced_receipt.block_proof.header);
  if (displacement === null) {
    checkRule(height >= winner.height, "a block below the winner needs a displacement");
  } else {
    checkRule(
      await hasAncestor(
        winner,
        { height, hash: displacement.surviving_hash },
        displacement.history_path,
      ),
      "history_path does not show that surviving_hash is an ancestor of the winner",
    );
  }
  const survivingHash = displacement?.surviving_hash ?? (await computeBlockId(winner)).hash;
  checkRule(hash !== survivingHash, "the block of displaced_receipt is in the surviving history");
}

/** A payment id is unique only within the retention. */
function isSameUse(
  displaced: VerifiedReceipt,
  current: VerifiedReceipt,
  forkHeights: readonly bigint[],
): boolean {
  const displacedHeader = displaced.receipt.block_proof.header;
  const { epoch, height, horizon } = current.receipt.block_proof.header;
  const canBeEarlier =
    epoch <= displaced.epoch && height <= (displacedHeader.horizon?.height ?? 0n);
  const canBeLater = [displacedHeader.height - 1n, ...forkHeights].some(
    (forkHeight) => (horizon?.height ?? 0n) > forkHeight,
  );
  return !("id" in displaced.receipt.content) || !(canBeEarlier || canBeLater);
}

function determineDisposition(
  displaced: VerifiedReceipt,
  current: VerifiedReceipt,
  forkHeights: readonly bigint[],
): VerifiedReversal["disposition"] {
  const [previousContent, currentContent] = [displaced.receipt.content, current.receipt.content];
  checkRule(
    getEntryKey(previousContent) === getEntryKey(currentContent),
    "current has another sender, id or sequence than displaced_receipt",
  );
  checkRule(
    current.finality === "FINAL" ||
      current.receipt.block_proof.certificate.statement.kind === "CONFIRM" ||
      current.epoch > displaced.epoch,
    `current is neither final nor certified after epoch ${displaced.epoch}`,
  );
  if (
    current.finality === "CERTIFIED_IN_CLOSED_EPOCH" ||
    !isSameUse(displaced, current, forkHeights)
  ) {
    return null;
  }
  if (
    OPERATION.encode(currentContent.operation) !== OPERATION.encode(previousContent.operation) ||
    current.receipt.outcome !== displaced.receipt.outcome
  ) {
    return "REVERTED";
  }
  return current.receipt.block_proof.header.epoch > displaced.epoch ? "REPLAYED" : "KEPT";
}

export async function verifyReversal(
  chain: Chain,
  reversal: ReversalProof,
): Promise<VerifiedReversal> {
  const displaced = await verifyInContext("displaced_receipt", () =>
    verifyReceipt(chain, reversal.displaced_receipt),
  );
  const winner = findWinner(chain, displaced.epoch);
  checkRule(winner !== undefined, `no epoch record closes epoch ${displaced.epoch}`);
  await verifyDisplacement(reversal, winner);
  const proofs = await verifyProofs(chain, reversal.proofs);
  const { seats } = getCommittee(chain, displaced.epoch);
  const seatedKeys = new Set([...seats.values()].map((seat) => seat.replica_key));
  const { proofs: decidedProofs, forkHeights } = getDecision(chain, displaced.epoch);
  const causes = proofs.filter(
    ({ proof }) =>
      (proof.first.epoch <= displaced.epoch || decidedProofs.includes(PROOF.encode(proof))) &&
      proof.culprits.some(({ key }) => seatedKeys.has(key)),
  );
  const seatedCulprits = listCulprits(chain, causes).filter(({ key }) => seatedKeys.has(key));
  const bankCount = seatedCulprits.length;
  const requiredCount = computeFaultBound(displaced.seatCount) + 1;
  checkRule(
    bankCount >= requiredCount,
    `the proofs up to epoch ${displaced.epoch} name ${bankCount} of its seats; a reversal needs ${requiredCount}`,
  );
  const currentReceipt = reversal.current;
  const current =
    currentReceipt &&
    (await verifyInContext("current", () => verifyReceipt(chain, currentReceipt)));
  return {
    displaced,
    proofs,
    causes,
    seatedCulprits,
    current,
    disposition:
      current && determineDisposition(displaced, current, [winner.height, ...forkHeights]),
  };
}
