import type { Hex } from "./bytes.js";
import { type Chain, findFirstSeat, getCommittee, isSignedBy } from "./chain.js";
import { checkDistinct, checkRule, verifyInContext } from "./errors.js";
import { hasAncestor, isNamedBy, Tag } from "./hashes.js";
import { type Culprit, type Proof, type Rank, STATEMENT, type Statement } from "./structures.js";

export interface VerifiedProof {
  readonly proof: Proof;
  readonly offense: "EQUIVOCATION" | "LOCK_VIOLATION";
}

function isBlockVote({ kind }: Statement): boolean {
  return kind === "PREPARE" || kind === "COMMIT";
}

function isBelow(left: Rank, right: Rank): boolean {
  return left.view === right.view ? left.height < right.height : left.view < right.view;
}

async function verifyOffense({
  first,
  second,
  divergence,
}: Proof): Promise<VerifiedProof["offense"]> {
  checkRule(
    first.epoch === second.epoch && first.instance === second.instance,
    "the statements differ in epoch or instance",
  );
  const areVotesOfOneView =
    isBlockVote(first) && isBlockVote(second) && first.rank.view === second.rank.view;
  if (divergence !== null) {
    const { higher_header, ancestor_hash, history_path } = divergence;
    checkRule(areVotesOfOneView, "a divergence needs two block votes of one view");
    checkRule(await isNamedBy(higher_header, second), "second does not name higher_header");
    checkRule(
      await hasAncestor(
        higher_header,
        { height: first.rank.height, hash: ancestor_hash },
        history_path,
      ),
      "history_path does not show that ancestor_hash is an ancestor of higher_header",
    );
    checkRule(ancestor_hash !== first.block_hash, "both votes are for blocks of one branch");
    return "EQUIVOCATION";
  }
  if (
    areVotesOfOneView &&
    first.rank.height === second.rank.height &&
    first.block_hash !== second.block_hash
  ) {
    return "EQUIVOCATION";
  }
  const isSecondLater =
    second.kind === "REPORT" || (isBlockVote(second) && second.rank.view > first.rank.view);
  checkRule(
    first.kind === "COMMIT" && isSecondLater && isBelow(second.justify_rank, first.rank),
    "the statements do not contradict each other",
  );
  return "LOCK_VIOLATION";
}

async function verifyProof(chain: Chain, proof: Proof): Promise<VerifiedProof> {
  const offense = await verifyOffense(proof);
  checkRule(proof.culprits.length > 0, "culprits is empty");
  checkDistinct(
    proof.culprits.map(({ key }) => key),
    "culprits lists a key twice",
  );
  for (const name of ["first", "second"] as const) {
    const statement = STATEMENT.encode(proof[name]);
    for (const culprit of proof.culprits) {
      checkRule(
        await isSignedBy(
          chain,
          culprit.key,
          Tag.STATEMENT,
          statement,
          culprit[`${name}_signature`],
        ),
        `key ${culprit.key} has no valid signature over the ${name} statement`,
      );
    }
  }
  return { proof, offense };
}

export async function verifyProofs(
  chain: Chain,
  proofs: readonly Proof[],
): Promise<VerifiedProof[]> {
  const verifiedProofs = [];
  for (const [index, proof] of proofs.entries()) {
    verifiedProofs.push(await verifyInContext(`proof ${index}`, () => verifyProof(chain, proof)));
  }
  return verifiedProofs;
}

export function collectProvenKeys(proofs: readonly VerifiedProof[]): Set<Hex> {
  return new Set(proofs.flatMap(({ proof }) => proof.culprits.map(({ key }) => key)));
}

/** Lists the proven keys that belong to a bank, ordered by bank and then by key. */
export function listCulprits(chain: Chain, proofs: readonly VerifiedProof[]): Culprit[] {
  const keys = [...collectProvenKeys(proofs)].sort();
  const owners = keys.map((key) => findFirstSeat(chain, key)?.bank);
  return getCommittee(chain).members.flatMap(({ name }, bank) =>
    keys.filter((_, index) => owners[index] === bank).map((key) => ({ bank, name, key })),
  );
}
