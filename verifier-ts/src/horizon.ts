// What a gateway must verify before it signs a group.

import { type Chain, getEpochState, getNewestEpoch } from "./chain.js";
import { type Codec, decodeToJson } from "./codec.js";
import { mergeEpochRecords } from "./epochs.js";
import { checkRule } from "./errors.js";
import { verifyCommittedBlock } from "./receipts.js";
import { BLOCK_PROOF, EPOCH_RECORD } from "./structures.js";

export interface VerifiedHorizon {
  readonly epoch: number;
  readonly height: bigint;
  /** A gateway must not send an order that was created until then. */
  readonly expiryMillis: bigint;
}

function decodeValue<T>(codec: Codec<T>, bytes: Uint8Array): T {
  return codec.parse(decodeToJson(codec, bytes), "$");
}

/**
 * Returns the horizon of a submit stream's `horizon_proof`, or of the newest epoch's start if that
 * is empty. `epochRecords` are those of the stream's views, from epoch 0 on.
 */
export async function verifyHorizon(
  trustedChain: Chain,
  epochRecords: readonly Uint8Array[],
  horizonProof: Uint8Array,
): Promise<VerifiedHorizon> {
  const records = epochRecords.map((record) => decodeValue(EPOCH_RECORD, record));
  const chain = await mergeEpochRecords(trustedChain, records);
  const epoch = getNewestEpoch(chain);
  let header = getEpochState(chain, epoch).decision?.winner;
  if (horizonProof.length > 0) {
    const proof = decodeValue(BLOCK_PROOF, horizonProof);
    const verified = await verifyCommittedBlock(chain, proof);
    checkRule(verified.epoch === epoch, `horizon_proof is not of the newest epoch ${epoch}`);
    header = proof.header;
  }
  return {
    epoch,
    height: header?.horizon?.height ?? 0n,
    expiryMillis: header?.horizon?.expiry_millis ?? 0n,
  };
}
