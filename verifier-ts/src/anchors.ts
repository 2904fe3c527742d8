import { type Chain, createChain, getCommittee } from "./chain.js";
import { parseObject } from "./codec.js";
import { mergeEpochRecords } from "./epochs.js";
import { checkRule } from "./errors.js";
import { parseJson } from "./json.js";
import { GENESIS_DOCUMENT, TRUST_ANCHOR_DOCUMENT } from "./structures.js";

/** Verifies a genesis document or a trust anchor. The caller decides whether to trust it. */
export async function verifyGenesis(bytes: Uint8Array): Promise<Chain> {
  const json = parseObject(parseJson(bytes), "$");
  if (json.type !== "trust_anchor") {
    return createChain(GENESIS_DOCUMENT.parse(json, "$"));
  }
  const anchor = TRUST_ANCHOR_DOCUMENT.parse(json, "$");
  const chain = await mergeEpochRecords(await createChain(anchor), anchor.epoch_records);
  const anchorEpoch = anchor.epoch_records.length;
  const addresses = [...getCommittee(chain, anchorEpoch).seats]
    .sort(([left], [right]) => left - right)
    .map(([bank, { peer_address, gateway_address }]) => ({ bank, peer_address, gateway_address }));
  checkRule(
    JSON.stringify(anchor.addresses) === JSON.stringify(addresses),
    `addresses differs from the seats of epoch ${anchorEpoch}`,
  );
  return { ...chain, anchorEpoch };
}
