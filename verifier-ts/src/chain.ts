import { computeDigest, type Hex } from "./bytes.js";
import type { Value } from "./codec.js";
import { SignatureVerifier } from "./ed25519.js";
import { checkDistinct, checkRule } from "./errors.js";
import { prependTag, Tag } from "./hashes.js";
import {
  type AdminSignature,
  type BlockHeader,
  GENESIS,
  type GENESIS_DOCUMENT,
  type Genesis,
  type Member,
  type ReplicaIdentity,
} from "./structures.js";

export interface Committee {
  readonly epoch: number;
  readonly seats: ReadonlyMap<number, ReplicaIdentity>;
  readonly adminKeys: readonly Hex[];
  /** The banks by id, each as it joined. */
  readonly members: readonly Member[];
}

/** A verified genesis, and what the epoch records verified so far add to it. */
export interface Chain {
  readonly id: Hex;
  readonly genesis: Genesis;
  readonly approvalCount: number;
  /** The known committees, indexed by epoch. */
  readonly committees: readonly Committee[];
  /** The winner of each closed epoch, indexed by epoch. */
  readonly winners: readonly BlockHeader[];
  /** The encoded proofs in the decision of each closed epoch, indexed by epoch. */
  readonly decidedProofs: readonly (readonly Hex[])[];
  /** The hash of the decision block of each closed epoch, indexed by epoch. */
  readonly decisionHashes: readonly Hex[];
  /** The newest epoch of the trusted file. */
  readonly anchorEpoch: number;
  readonly signatureVerifier: SignatureVerifier;
}

export function computeFaultBound(seatCount: number): number {
  return Math.trunc((seatCount - 1) / 3);
}

export function computeQuorum(seatCount: number): number {
  return seatCount - computeFaultBound(seatCount);
}

export function computeSupermajority(seatCount: number): number {
  const culpritCount = computeFaultBound(seatCount) + 1;
  return culpritCount + computeQuorum(seatCount - culpritCount);
}

export function getCommittee(chain: Chain, epoch: number): Committee {
  const committee = chain.committees[epoch];
  checkRule(committee !== undefined, `no epoch record gives the committee of epoch ${epoch}`);
  return committee;
}

/** Returns the bank that has `replicaKey` in the earliest known committee that contains it. */
export function findKeyOwner(chain: Chain, replicaKey: Hex): number | undefined {
  return chain.committees
    .flatMap((committee) => [...committee.seats])
    .find(([, identity]) => identity.replica_key === replicaKey)?.[0];
}

/**
 * Returns whether the trusted file ties `replicaKey` to `bank`: the key has a seat there, or got it
 * by a committee change that the bank signed with the admin key that it has there.
 */
export function isConfirmedKey(chain: Chain, bank: number, replicaKey: Hex): boolean {
  const firstEpoch = chain.committees.findIndex(
    ({ seats }) => seats.get(bank)?.replica_key === replicaKey,
  );
  const getAdminKey = (epoch: number) => getCommittee(chain, epoch).adminKeys[bank];
  return (
    firstEpoch <= chain.anchorEpoch ||
    getAdminKey(firstEpoch - 1) === getAdminKey(chain.anchorEpoch)
  );
}

/** Returns `chain` as it was while `epoch` was the newest. */
export function truncateChain(chain: Chain, epoch: number): Chain {
  return {
    ...chain,
    committees: chain.committees.slice(0, epoch + 1),
    winners: chain.winners.slice(0, epoch),
    decidedProofs: chain.decidedProofs.slice(0, epoch),
    decisionHashes: chain.decisionHashes.slice(0, epoch),
  };
}

/** Checks a signature over `tag`, the chain id and `data`. */
export function isSignedBy(
  chain: Chain,
  key: Hex,
  tag: number,
  data: Hex,
  signature: Hex,
): Promise<boolean> {
  return chain.signatureVerifier.isValidSignature(key, prependTag(tag, chain.id + data), signature);
}

export async function verifyAdminSignatures(
  chain: Chain,
  committee: Committee,
  tag: number,
  data: Hex,
  signatures: readonly AdminSignature[],
): Promise<void> {
  checkDistinct(
    signatures.map(({ bank }) => bank),
    "a bank has two admin signatures",
  );
  for (const { bank, signature } of signatures) {
    const key = committee.adminKeys[bank];
    checkRule(
      key !== undefined && (await isSignedBy(chain, key, tag, data, signature)),
      `the admin signature of bank ${bank} is invalid`,
    );
  }
}

/** Verifies the fields that a genesis document and a trust anchor share. */
export async function createChain({
  chain_id,
  genesis,
  approvals,
}: Omit<Value<typeof GENESIS_DOCUMENT>, "type">): Promise<Chain> {
  const id = await computeDigest(prependTag(Tag.CHAIN_ID, GENESIS.encode(genesis)));
  checkRule(id === chain_id, `chain_id is ${chain_id}, but the hash of the genesis is ${id}`);
  checkRule(genesis.members.length > 0, "the genesis has no members");
  const committee: Committee = {
    epoch: 0,
    seats: new Map(genesis.members.map((member, bank) => [bank, member.replica])),
    adminKeys: genesis.members.map((member) => member.admin_key),
    members: genesis.members,
  };
  const chain: Chain = {
    id,
    genesis,
    approvalCount: approvals.length,
    committees: [committee],
    winners: [],
    decidedProofs: [],
    decisionHashes: [],
    anchorEpoch: 0,
    signatureVerifier: new SignatureVerifier(),
  };
  await verifyAdminSignatures(chain, committee, Tag.GENESIS_APPROVAL, "", approvals);
  return chain;
}
