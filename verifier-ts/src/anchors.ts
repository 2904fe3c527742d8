import { computeDigest } from "./bytes.js";
import { type Chain, createChain, getCommittee, getNewestEpoch, restartChain } from "./chain.js";
import { parseObject } from "./codec.js";
import { mergeEpochRecords } from "./epochs.js";
import { checkRule } from "./errors.js";
import { prependTag, Tag } from "./hashes.js";
import { parseJson } from "./json.js";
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

/** Verifies a genesis document or a trust anchor. The caller decides whether to trust it. */
export async function verifyGenesis(bytes: Uint8Array): Promise<Chain> {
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
