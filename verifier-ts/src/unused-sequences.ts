// The "Unused sequence number" section of docs/formats.md.

import { ByteReader, computeDigest, parseHex } from "./bytes.js";
import { type Chain, getCommittee, getNewestEpoch } from "./chain.js";
import {
  BOOL,
  COUNTER,
  decodeToJson,
  defineArray,
  defineFixedBytes,
  defineInteger,
  defineStructure,
  GATEWAY,
  I32,
  I64,
  KEY,
  U8,
} from "./codec.js";
import { checkRule } from "./errors.js";
import { hasLeaf } from "./hashes.js";
import { GATEWAY_LIMITS } from "./operation.js";
import { type VerifiedBlock, verifyCommittedBlock } from "./receipts.js";
import { FRAGMENT_LENGTH, REGISTRY_FRAGMENT, type UnusedSequence } from "./structures.js";

export interface VerifiedUnusedSequence extends VerifiedBlock {
  readonly unused: UnusedSequence;
  readonly status: "UNUSABLE" | "STILL_USABLE" | "UNCONFIRMED";
  readonly isStartProven: boolean;
}

/** The version and the type of a state chunk that is a part of a registry. */
const FRAGMENT_PREFIX = "0102";
const START_MARKER_PREFIX = "0103";

const REPLAY_FLAG = 2;
const RULES_V3_FLAG = 16;

/** The registry omits claims, so each of their numbers counts as used. An admin has none. */
const FIRST_CLAIM_SEQUENCE = 2n ** 62n;

/** The start of a bank's registry. */
const REGISTRY = defineStructure({
  admin_keys: defineArray(defineStructure({ height: COUNTER, key: KEY })),
  approvals: defineArray(defineFixedBytes(20)),
  gateways: defineArray(
    defineStructure({
      gateway_id: GATEWAY,
      key: KEY,
      is_revoked: BOOL,
      height: COUNTER,
      used: defineArray(defineStructure({ start: I64, end: I64 })),
    }),
  ),
});

/** The rest of a registry, which is absent instead of empty. */
const CONTROLS = defineStructure({
  gateways: defineArray(
    defineStructure({
      gateway_id: GATEWAY,
      limits: GATEWAY_LIMITS,
      height: COUNTER,
      period_start_millis: I64,
      period_amount: I64,
    }),
  ),
  suspensions: defineArray(
    defineStructure({ height: COUNTER, version_millis: I64, is_suspended: BOOL }),
  ),
  credit_versions: defineArray(defineFixedBytes(16)),
  approvals: defineArray(defineFixedBytes(41)),
  reset_count: defineInteger(4, 0, 2 ** 31 - 1),
});

/** Returns whether no fragment of the bank precedes those that `verifyRegistry` has accepted. */
async function hasProvenStart({ gateway_id, registry }: UnusedSequence): Promise<boolean> {
  const bank = Number.parseInt(gateway_id, 10);
  const { first_chunk_index: index, chunk_count, paths } = registry;
  if (index === bank + 1) {
    const leftSubtreeSize = 2 ** (31 - Math.clz32(chunk_count - 1));
    return index < leftSubtreeSize;
  }
  const marker = START_MARKER_PREFIX + U8.encode(bank) + I32.encode(index - 1);
  return index % 2 === 1 && paths[0]?.[0] === (await computeDigest(`00${marker}`));
}

async function verifyRegistry(chain: Chain, { gateway_id, checkpoint, registry }: UnusedSequence) {
  const bank = Number.parseInt(gateway_id, 10);
  const { first_chunk_index, chunk_count, fragments, paths } = registry;
  checkRule(paths.length === fragments.length, "each fragment must have one path");
  for (const [index, fragment] of fragments.entries()) {
    const isInState = await hasLeaf(
      { root: checkpoint.statement.data_digest, size: BigInt(chunk_count) },
      {
        data: FRAGMENT_PREFIX + REGISTRY_FRAGMENT.encode(fragment),
        index: BigInt(first_chunk_index + index),
      },
      paths[index] ?? [],
    );
    const isShort = fragment.bytes.length < 2 * FRAGMENT_LENGTH;
    checkRule(
      isInState && fragment.bank === bank && isShort === (index === fragments.length - 1),
      `fragment ${index} is not that part of the registry of bank ${bank} under the state root`,
    );
  }
  const reader = new ByteReader(parseHex(fragments.map(({ bytes }) => bytes).join("")));
  const { admin_keys, gateways } = REGISTRY.parse(REGISTRY.read(reader), "the registry");
  const firstKey = getCommittee(chain).members[bank]?.admin_key;
  checkRule(
    firstKey !== undefined && admin_keys[0]?.key === firstKey && admin_keys[0].height === 0n,
    "the registry does not start with the bank's first admin key",
  );
  const controls = reader.readHex(reader.remainingCount);
  if (controls !== "") {
    checkRule(/[^0]/.test(controls), "the registry has trailing zero bytes");
    decodeToJson(CONTROLS, parseHex(controls));
  }
  return gateways;
}

export async function verifyUnusedSequence(
  chain: Chain,
  unused: UnusedSequence,
): Promise<VerifiedUnusedSequence> {
  const { gateway_id, sequence, header, checkpoint } = unused;
  checkRule(sequence >= 0n, `sequence number ${sequence} is negative`);
  checkRule(checkpoint.statement.kind === "CONFIRM", "the certificate is not a CONFIRM");
  const block = await verifyCommittedBlock(chain, {
    header,
    descendant: null,
    certificate: checkpoint,
  });
  const gateways = await verifyRegistry(chain, unused);
  const isStartProven = await hasProvenStart(unused);
  checkRule(
    isStartProven || (header.flags & (RULES_V3_FLAG | REPLAY_FLAG)) !== RULES_V3_FLAG,
    "the first fragment is not proven to be the first of its registry",
  );
  const gateway = gateways.find((candidate) => candidate.gateway_id === gateway_id);
  checkRule(gateway !== undefined, `gateway ${gateway_id} is not registered`);
  const isClaim = sequence >= FIRST_CLAIM_SEQUENCE && !gateway_id.endsWith(":0");
  checkRule(
    !isClaim && !gateway.used.some(({ start, end }) => start <= sequence && sequence < end),
    `sequence number ${sequence} is used`,
  );
  const provenStatus = gateway.is_revoked ? "UNUSABLE" : "STILL_USABLE";
  const status =
    block.epoch < getNewestEpoch(chain) || !isStartProven ? "UNCONFIRMED" : provenStatus;
  return { ...block, unused, status, isStartProven };
}
