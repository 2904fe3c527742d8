# Showing that the signer's and the verifiers' checks are tested

## Problem

A missing check in the proof verifier accuses an honest bank, and a missing signing rule makes an
honest replica sign evidence against itself. Ordinary runs exercise neither. A test that only expects
"rejected" is also weak: another check often rejects its input first, so it still passes without the
check that it was written for.

## Decision

- A rejection test of a verifier also requires a part of the error message, and forged inputs are
  correctly signed wherever the signature is not the subject.
- `scripts/check-mutants` runs PIT 1.30.2, which works on JDK 25 with JUnit 6. It forces each condition
  to true and to false, moves each comparison boundary, and removes each void call (so each `require`).
  The fallback, a list of text substitutions, was not built: it covers only the checks that were
  thought of.
- Survivors must equal `scripts/equivalent-mutants.txt` exactly. A percentage threshold would let a
  real survivor replace an equivalent one. The list matches by file, method and mutator, not by line.

## Mutation results

450 mutants in the signer, the proof verifier, Merkle paths, certificates, receipts, reversal proofs
and epoch records. A run took 1 min 59 s with 7 test JVMs.

| Run | Killed | Not killed |
|---|---|---|
| First tests | 428 | 22 |
| With tests for the survivors | 438 | 12, all equivalent |

The survivor that mattered was the epoch comparison in `Offense.find`. The tests had pairs of votes from
two epochs, but none whose ranks would have made a lock violation within one epoch. Without the
comparison, a commit vote and an honest report of the next epoch could have been a lock
violation. The others: a retiring seat that signs the epoch change, an unchanged signer state that is
not written again, and three accessors without a test.

## Fuzzing

Jazzer, 41 s for each target, from valid seeds. The verifiers ran with a signature check that accepts
everything, so that mutated input reaches the later checks. Hash comparisons still stop most of it.

| Target | Inputs | Failures |
|---|---|---|
| Binary decoders and verifiers | 4,413,926 | 0 |
| JSON documents | 70,998 | 0 |
| Peer messages | 4,440,293 | 0 |
| Signer state | 4,574,226 | 0 |

JSON was 60 times slower, so `DocumentMutationTest` also replaces whole values. To fuzz one target:

```sh
JAZZER_FUZZ=1 scripts/test -pl protocol '-Dtest=DecoderFuzzTest#parsesAndVerifiesJsonDocuments'
```

`@FuzzTest` must be the last annotation. Regression mode accepts any order, so the mistake appeared only
in the first real fuzzing run.

## What only reading found

Mutation testing cannot find a check that was never written. Reviewing the verifiers for `docs/formats.md` found four:

- A proof could name a small-order or non-canonical key. The sender chooses the keys, and Ed25519
  libraries disagree on these, so two verifiers could have disagreed on a proof.
- An epoch record's own committee change was verified only if the certificate also counted it.
- A decision could have more admin keys than the genesis has banks, which let a later change seat a
  bank without a name.
- A decision could leave no seat. The quorum of an empty committee is 0, so anyone could then have made
  a valid receipt without a signature.

The last three need a certified decision that no honest replica signed.
