// The rules of docs/formats.md for a committee change that adds banks or resets admin keys.

import type { Hex } from "./bytes.js";
import { type Chain, type Committee, isSignedBy, wasAdminKeyUsed } from "./chain.js";
import { BANK, EPOCH } from "./codec.js";
import { checkDistinct, checkRule } from "./errors.js";
import { Tag } from "./hashes.js";
import type { BankChanges } from "./structures.js";

const MAX_BANK_COUNT = 128;

export function applyBankChanges(adminKeys: readonly Hex[], banks: BankChanges): Hex[] {
  return [
    ...adminKeys.map(
      (key, bank) => banks.key_resets.find((reset) => reset.bank === bank)?.key ?? key,
    ),
    ...banks.new_members.map((member) => member.admin_key),
  ];
}

function normalizeBic(bic: string): string {
  return (bic.length === 8 ? `${bic}XXX` : bic).toUpperCase();
}

/** `committee` is the newest committee of `chain`. */
export async function verifyBankChanges(
  chain: Chain,
  committee: Committee,
  { new_members, key_resets }: BankChanges,
): Promise<void> {
  checkDistinct(
    key_resets.map(({ bank }) => bank),
    "a bank's admin key is reset twice",
  );
  for (const { bank, key, consent } of key_resets) {
    checkRule(bank < committee.members.length, `there is no bank ${bank}`);
    const seat = committee.seats.get(bank);
    const data = EPOCH.encode(committee.epoch) + BANK.encode(bank) + key;
    checkRule(
      seat === undefined
        ? consent === null
        : consent !== null &&
            (await isSignedBy(chain, seat.replica_key, Tag.ADMIN_KEY_RESET, data, consent)),
      `the consent to the reset of bank ${bank} is not that of its seat`,
    );
  }
  const newKeys = new Set<Hex>();
  for (const key of [
    ...key_resets.map(({ key }) => key),
    ...new_members.map(({ admin_key }) => admin_key),
  ]) {
    checkRule(
      chain.signatureVerifier.isValidKey(key) && !newKeys.has(key) && !wasAdminKeyUsed(chain, key),
      `the new admin key ${key} is invalid or was used before`,
    );
    newKeys.add(key);
  }
  const members = [...committee.members];
  for (const member of new_members) {
    const bic = normalizeBic(member.bic);
    checkRule(
      members.every(
        (other) => other.name !== member.name && (bic === "" || normalizeBic(other.bic) !== bic),
      ),
      `a bank already has the name or the BIC of "${member.name}"`,
    );
    members.push(member);
  }
  checkRule(members.length <= MAX_BANK_COUNT, `${members.length} banks exceed ${MAX_BANK_COUNT}`);
}
