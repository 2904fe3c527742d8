import { computeDigest, type Hex } from "./bytes.js";
import type { Value } from "./codec.js";
import { SignatureVerifier } from "./ed25519.js";
import { checkDistinct, checkRule, MissingRecordsError } from "./errors.js";
import { prependTag, Tag } from "./hashes.js";
import {
  type AdminSignature,
  type BlockHeader,
  EPOCH_SUMMARY,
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

/** What the epoch records determine about one epoch. */
export interface EpochState {
  readonly committee: Committee;
  /** The hash chain over the decision blocks before the epoch. */
  readonly recordsHash: Hex;
  /** The decision that began the epoch. Absent in epoch 0; a summary has only the first two fields. */
  readonly decision?: {
    readonly hash: Hex;
    readonly winner: BlockHeader;
    readonly proofs?: readonly Hex[];
    readonly forkHeights?: readonly bigint[];
  };
}

/** A verified genesis, and what the epoch records verified so far add to it. */
export interface Chain {
  readonly id: Hex;
  readonly genesis: Genesis;
  readonly approvalCount: number;
  /** The epoch of a compact anchor's summary while the earlier records are unknown; otherwise 0. */
  readonly firstEpoch: number;
  /** The known epochs from `firstEpoch` on. Only `addEpoch` changes them and the key indexes. */
  readonly epochs: EpochState[];
  /** The first seat of each replica key in `epochs`. */
  readonly firstSeats: Map<Hex, { bank: number; epoch: number }>;
  readonly usedAdminKeys: Set<Hex>;
  /** Set if the trusted file is a compact anchor, which its chain id does not authenticate. */
  readonly fingerprint?: Hex;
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

export function getNewestEpoch(chain: Chain): number {
  return chain.firstEpoch + chain.epochs.length - 1;
}

export function createMissingRecordsError(epoch: number): MissingRecordsError {
  return new MissingRecordsError(`the epoch records before epoch ${epoch} are required`);
}

function createGenesisState(id: Hex, { members }: Genesis): EpochState {
  const seats = new Map(members.map((member, bank) => [bank, member.replica]));
  const adminKeys = members.map((member) => member.admin_key);
  return { committee: { epoch: 0, seats, adminKeys, members }, recordsHash: id };
}

export function getEpochState(chain: Chain, epoch: number): EpochState {
  if (epoch < chain.firstEpoch) {
    if (epoch > 0) {
      throw createMissingRecordsError(chain.firstEpoch);
    }
    return createGenesisState(chain.id, chain.genesis);
  }
  const state = chain.epochs[epoch - chain.firstEpoch];
  checkRule(state !== undefined, `no epoch record gives the committee of epoch ${epoch}`);
  return state;
}

export function getCommittee(chain: Chain, epoch = getNewestEpoch(chain)): Committee {
  return getEpochState(chain, epoch).committee;
}

/** Returns the winner of `epoch`, unless it is the newest. */
export function findWinner(chain: Chain, epoch: number): BlockHeader | undefined {
  return epoch < getNewestEpoch(chain)
    ? getEpochState(chain, epoch + 1).decision?.winner
    : undefined;
}

/** Returns the encoded proofs and the segments' fork heights in the decision that closed `epoch`. */
export function getDecision(
  chain: Chain,
  epoch: number,
): { proofs: readonly Hex[]; forkHeights: readonly bigint[] } {
  const { proofs, forkHeights } = getEpochState(chain, epoch + 1).decision ?? {};
  if (proofs === undefined || forkHeights === undefined) {
    throw createMissingRecordsError(chain.firstEpoch);
  }
  return { proofs, forkHeights };
}

/** Returns where `replicaKey` first has a seat, or its seat in a compact anchor's summary. */
export function findFirstSeat(
  chain: Chain,
  replicaKey: Hex,
): { bank: number; epoch: number } | undefined {
  const seat = chain.firstSeats.get(replicaKey);
  if (chain.firstEpoch > 0) {
    const bank = chain.genesis.members.findIndex(
      ({ replica }) => replica.replica_key === replicaKey,
    );
    if (bank >= 0) {
      return { bank, epoch: 0 };
    }
    if (seat === undefined) {
      throw createMissingRecordsError(chain.firstEpoch);
    }
  }
  return seat;
}

export function wasAdminKeyUsed(chain: Chain, key: Hex): boolean {
  const isKnown = chain.usedAdminKeys.has(key);
  if (!isKnown && chain.firstEpoch > 0) {
    throw createMissingRecordsError(chain.firstEpoch);
  }
  return isKnown;
}

/**
 * Returns whether the trusted file ties `replicaKey` to `bank`: the key has a seat there, or got it
 * by a committee change that the bank signed with the admin key that it has there.
 */
export function isConfirmedKey(chain: Chain, bank: number, replicaKey: Hex): boolean {
  const firstEpoch = findFirstSeat(chain, replicaKey)?.epoch;
  checkRule(firstEpoch !== undefined, `replica key ${replicaKey} never had a seat`);
  const getAdminKey = (epoch: number) => getCommittee(chain, epoch).adminKeys[bank];
  return (
    firstEpoch <= chain.anchorEpoch ||
    getAdminKey(firstEpoch - 1) === getAdminKey(chain.anchorEpoch)
  );
}

/** Changes `chain`, which must be the caller's own copy, so that an epoch takes constant time. */
export function addEpoch(chain: Chain, state: EpochState): void {
  const { epoch, seats, adminKeys } = state.committee;
  chain.epochs.push(state);
  for (const [bank, { replica_key }] of seats) {
    if (!chain.firstSeats.has(replica_key)) {
      chain.firstSeats.set(replica_key, { bank, epoch });
    }
  }
  for (const key of adminKeys) {
    chain.usedAdminKeys.add(key);
  }
}

/** Returns a copy of `chain` that has only `state`. */
export function restartChain(
  chain: Omit<Chain, "firstEpoch" | "epochs" | "firstSeats" | "usedAdminKeys">,
  state: EpochState,
): Chain {
  const copy: Chain = {
    ...chain,
    firstEpoch: state.committee.epoch,
    epochs: [],
    firstSeats: new Map(),
    usedAdminKeys: new Set(),
  };
  addEpoch(copy, state);
  return copy;
}

function copyEpochs(target: Chain, source: Chain, lastEpoch: number): Chain {
  while (getNewestEpoch(target) < lastEpoch) {
    addEpoch(target, getEpochState(source, getNewestEpoch(target) + 1));
  }
  return target;
}

/** Returns a copy of `chain` as it was while `epoch` was the newest. */
export function truncateChain(chain: Chain, epoch: number): Chain {
  const first = getEpochState(chain, Math.min(epoch, chain.firstEpoch));
  return copyEpochs(restartChain(chain, first), chain, epoch);
}

/** Returns the encoded `EpochSummary` of `epoch`, which is positive. */
export function encodeSummary(chain: Chain, epoch: number): Hex {
  const { committee, recordsHash, decision } = getEpochState(chain, epoch);
  checkRule(decision !== undefined, "epoch 0 has no summary");
  return EPOCH_SUMMARY.encode({
    start: { epoch, records_hash: recordsHash },
    decision_hash: decision.hash,
    start_header: decision.winner,
    seats: [...committee.seats]
      .sort(([left], [right]) => left - right)
      .map(([bank, identity]) => ({ bank, identity })),
    admin_keys: [...committee.adminKeys],
    added_members: committee.members.slice(chain.genesis.members.length),
  });
}

export function checkSameEpoch(known: Chain, other: Chain, epoch: number): void {
  const [knownState, otherState] = [getEpochState(known, epoch), getEpochState(other, epoch)];
  checkRule(
    knownState.decision?.hash === otherState.decision?.hash,
    `epoch ${epoch - 1} has two successors: the epoch record contradicts the trusted one`,
  );
  checkRule(
    knownState.recordsHash === otherState.recordsHash,
    `an epoch before ${epoch} has two successors: the epoch records contradict the trusted ones`,
  );
  checkRule(
    epoch === 0 ||
      epoch !== known.firstEpoch ||
      encodeSummary(known, epoch) === encodeSummary(other, epoch),
    `the trust anchor's summary of epoch ${epoch} differs from the epoch records`,
  );
}

/** Adds the later epochs of `known` to `other`, the caller's own copy. They must agree. */
export function mergeChains(known: Chain, other: Chain): Chain {
  if (getNewestEpoch(other) >= known.firstEpoch) {
    checkSameEpoch(known, other, known.firstEpoch);
  }
  checkSameEpoch(known, other, Math.min(getNewestEpoch(known), getNewestEpoch(other)));
  return copyEpochs(other, known, getNewestEpoch(known));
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
  const chain = restartChain(
    {
      id,
      genesis,
      approvalCount: approvals.length,
      anchorEpoch: 0,
      signatureVerifier: new SignatureVerifier(),
    },
    createGenesisState(id, genesis),
  );
  await verifyAdminSignatures(chain, getCommittee(chain), Tag.GENESIS_APPROVAL, "", approvals);
  return chain;
}
