# A second verifier

## Problem

After a fork, the vendor is a suspect too. If one program produces and checks the evidence, a defect
or a back door in it can convict an honest bank, and nobody knows whether `docs/formats.md` is complete.

## Method

The TypeScript verifier was written and committed without a look at any Java file. It gave the
expected result for all 72 documents and 24 encodings of the test vectors on its first run. The binary
decoder, which only the gRPC example needs, came later, also from the format document.

The agreement test then changes each field of each valid vector, and of four files from a fork of a
four-replica cluster, in several ways, and gives every copy to both verifiers. The first run had
14,157 copies. The verifiers differed on 42, all for one reason: Jackson detects UTF-16, so Java
accepted documents that the format forbids. Java now refuses them. The format document did not say
whether a byte order mark, an escaped key or `-0` is allowed, nor how to treat a signature under an
invalid key; it now does.

Tampering cannot produce a correctly signed document that breaks a rule, so only the invalid vectors
compare those rules.

## Signatures

| Option | Result |
|---|---|
| WebCrypto Ed25519 | Cannot check the order of a key. Node 20 accepted an all-zero `S` under the identity key. Point arithmetic is needed anyway. |
| `@noble/curves` | Its `verify` is cofactored: it accepted `R` plus each of the 7 nonzero torsion points, which the format rejects. The committed page would also contain third-party code. |
| BigInt arithmetic, WebCrypto for SHA-2 (chosen) | About 120 lines, 2.2 ms of CPU for a signature, one rule in every browser. Only public data passes through it. The tests build the edge cases with `@noble/curves`. |

The cost is a secure context: the page cannot verify over plain HTTP from another host, and says so.

## JSON

`JSON.parse` keeps the last of two equal keys and reads `1.0` as `1`. `lossless-json` was the first
choice, but its source accepts a duplicate key whose values are equal. One regular expression over
text that `JSON.parse` has accepted does both checks.

## Serving the page

Running npm from Maven would make every Java build depend on Node.js. The 26 kB bundle is committed
instead, and a test rebuilds and compares it.
