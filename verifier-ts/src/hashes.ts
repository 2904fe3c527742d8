// The "Hashes and signatures" and "Merkle trees" sections of docs/formats.md.

import { computeDigest, type Hex } from "./bytes.js";
import { U8 } from "./codec.js";
import {
  BLOCK_HEADER,
  BLOCK_ID,
  type BlockHeader,
  type BlockId,
  type Statement,
} from "./structures.js";

const FORMAT_VERSION = 1;

export const Tag = {
  CHAIN_ID: 0,
  GENESIS_APPROVAL: 2,
  ENTRY: 3,
  BLOCK: 5,
  PAYLOAD: 6,
  STATEMENT: 7,
  COMMITTEE_CHANGE: 9,
  READINESS: 10,
  WAIVER: 11,
  TRANSPORT: 12,
  ADMIN_KEY_RESET: 16,
  GROUP: 20,
  EPOCH_RECORDS: 24,
  EPOCH_SUMMARY: 25,
} as const;

export function prependTag(tag: number, data: Hex): Hex {
  return U8.encode(FORMAT_VERSION) + U8.encode(tag) + data;
}

export async function computeBlockId(header: BlockHeader): Promise<BlockId> {
  const hash = await computeDigest(prependTag(Tag.BLOCK, BLOCK_HEADER.encode(header)));
  return { height: header.height, hash };
}

export async function isNamedBy(header: BlockHeader, statement: Statement): Promise<boolean> {
  const { height, hash } = await computeBlockId(header);
  return statement.rank.height === height && statement.block_hash === hash;
}

/** RFC 9162, section 2.1.3.2. */
export async function hasLeaf(
  tree: { root: Hex; size: bigint },
  leaf: { data: Hex; index: bigint },
  path: readonly Hex[],
): Promise<boolean> {
  if (leaf.index >= tree.size) {
    return false;
  }
  let index = leaf.index;
  let lastIndex = tree.size - 1n;
  let hash = await computeDigest(`00${leaf.data}`);
  for (const sibling of path) {
    if (lastIndex === 0n) {
      return false;
    }
    // The last node of a level has no sibling while it is a left child.
    while (index === lastIndex && index % 2n === 0n) {
      index /= 2n;
      lastIndex /= 2n;
    }
    hash = await computeDigest(index % 2n === 1n ? `01${sibling}${hash}` : `01${hash}${sibling}`);
    index /= 2n;
    lastIndex /= 2n;
  }
  return lastIndex === 0n && hash === tree.root;
}

export function hasAncestor(
  header: BlockHeader,
  ancestor: BlockId,
  path: readonly Hex[],
): Promise<boolean> {
  return hasLeaf(
    { root: header.history_root, size: header.height },
    { data: BLOCK_ID.encode(ancestor), index: ancestor.height },
    path,
  );
}
