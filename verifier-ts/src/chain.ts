import { computeDigest, type Hex } from "./bytes.js";
import { SignatureVerifier } from "./ed25519.js";
import { checkDistinct, checkRule } from "./errors.js";
import { prependTag, Tag } from "./hashes.js";
import { parseJson } from "./json.js";
import {
  type AdminSignature,
  type BlockHeader,
  GENESIS,
  GENESIS_DOCUMENT,
  type Genesis,
  type ReplicaIdentity,
} from "./structures.js";

export interface Committee {
  readonly epoch: number;
  readonly seats: ReadonlyMap<number, ReplicaIdentity>;
  readonly adminKeys: readonly Hex[];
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

/** Verifies a genesis document. The caller decides whether to trust its chain id. */
export async function verifyGenesis(bytes: Uint8Array): Promise<Chain> {
  const { chain_id, genesis, approvals } = GENESIS_DOCUMENT.parse(parseJson(bytes), "$");
  const id = await computeDigest(prependTag(Tag.CHAIN_ID, GENESIS.encode(genesis)));
  checkRule(id === chain_id, `chain_id is ${chain_id}, but the hash of the genesis is ${id}`);
  checkRule(genesis.members.length > 0, "the genesis has no members");
  const committee: Committee = {
    epoch: 0,
    seats: new Map(genesis.members.map((member, bank) => [bank, member.replica])),
    adminKeys: genesis.members.map((member) => member.admin_key),
  };
  const chain: Chain = {
    id,
    genesis,
    approvalCount: approvals.length,
    committees: [committee],
    winners: [],
    signatureVerifier: new SignatureVerifier(),
  };
  await verifyAdminSignatures(chain, committee, Tag.GENESIS_APPROVAL, "", approvals);
  return chain;
}
