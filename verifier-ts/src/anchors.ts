import { computeDigest, type Hex } from "./bytes.js";
import { type Chain, createChain, getCommittee, getNewestEpoch, restartChain } from "./chain.js";
import { DIGEST, defineArray, parseObject } from "./codec.js";
import { mergeEpochRecords } from "./epochs.js";
import { checkRule, MissingRecordsError } from "./errors.js";
import { prependTag, Tag } from "./hashes.js";
import { parseJson } from "./json.js";
import { mergeRecordsFile } from "./records.js";
import {
  EPOCH_SUMMARY,
  type EpochSummary,
  GENESIS_DOCUMENT,
  TRUST_ANCHOR_DOCUMENT,
} from "./structures.js";

async function startFromSummary(genesisChain: Chain, summary: EpochSummary): Promise<Chain> {
  const { start, seats, admin_keys } = summary;
  const members = [...genesisChain.genesis.members, ...summary.added_members];
  checkRule(admin_keys.length === members.length, "admin_keys does not have one key for each bank");
  checkRule(seats.length > 0, "the summary has no seat");
  checkRule(
    seats.every(
      ({ bank }, index) => bank > (seats[index - 1]?.bank ?? -1) && bank < members.length,
    ),
    `the seats of the summary must have ascending bank ids below ${members.length}`,
  );
  const fingerprint = await computeDigest(
    prependTag(Tag.EPOCH_SUMMARY, genesisChain.id + EPOCH_SUMMARY.encode(summary)),
  );
  return restartChain(
    { ...genesisChain, fingerprint },
    {
      committee: {
        epoch: start.epoch,
        seats: new Map(seats.map(({ bank, identity }) => [bank, identity])),
        adminKeys: admin_keys,
        members,
      },
      recordsHash: start.records_hash,
      decision: { hash: summary.decision_hash, winner: summary.start_header },
    },
  );
}

/** Does not confirm a summary. */
async function readAnchor(bytes: Uint8Array): Promise<Chain> {
  const json = parseObject(parseJson(bytes), "$");
  if (json.type !== "trust_anchor") {
    return createChain(GENESIS_DOCUMENT.parse(json, "$"));
  }
  const anchor = TRUST_ANCHOR_DOCUMENT.parse(json, "$");
  const { summary, epoch_records } = anchor;
  checkRule(
    summary === undefined || epoch_records.length === 0,
    "the anchor has a summary and epoch records",
  );
  const genesisChain = await createChain(anchor);
  const chain = await (summary === undefined
    ? mergeEpochRecords(genesisChain, epoch_records)
    : startFromSummary(genesisChain, summary));
  const anchorEpoch = getNewestEpoch(chain);
  const addresses = [...getCommittee(chain, anchorEpoch).seats]
    .sort(([left], [right]) => left - right)
    .map(([bank, { peer_address, gateway_address }]) => ({ bank, peer_address, gateway_address }));
  checkRule(
    JSON.stringify(anchor.addresses) === JSON.stringify(addresses),
    `addresses differs from the seats of epoch ${anchorEpoch}`,
  );
  return { ...chain, anchorEpoch };
}

async function computeFingerprint({ id, epochs, fingerprint }: Chain): Promise<Hex> {
  const hashes = epochs.flatMap(({ decision }) => decision?.hash ?? []);
  return fingerprint ?? computeDigest(id + defineArray(DIGEST, hashes.length).encode(hashes));
}

/** What confirms the summary of a compact anchor, which nobody signs. */
export interface AnchorConfirmation {
  /** An untrusted records file. Its later epochs count too. */
  readonly records?: ReadableStream<Uint8Array> | undefined;
  /** The fingerprint that the user expects. */
  readonly fingerprint?: string | undefined;
}

/**
 * Verifies a genesis document or a trust anchor. The caller decides whether to trust its chain id.
 * Throws `MissingRecordsError` for a summary that nothing confirms.
 */
export async function verifyGenesis(
  bytes: Uint8Array,
  { records, fingerprint }: AnchorConfirmation = {},
): Promise<Chain> {
  const chain = await readAnchor(bytes);
  checkRule(
    fingerprint === undefined || fingerprint.toLowerCase() === (await computeFingerprint(chain)),
    `its fingerprint is not the expected ${fingerprint}. It is of epoch ${chain.anchorEpoch}; if that is the expected epoch, the file is altered`,
  );
  if (records !== undefined) {
    return mergeRecordsFile(chain, records);
  }
  if (chain.firstEpoch > 0 && fingerprint === undefined) {
    throw new MissingRecordsError(
      `the trust anchor has a summary of epoch ${chain.firstEpoch}, which counts only with its epoch records, or with a fingerprint that other banks have confirmed (--fingerprint)`,
    );
  }
  return chain;
}
