# A forged proof of an unused number

**Found by** an independent test of the auditor's tools. A bank paid 500,000, and both verifiers then accepted its proof that the number was `UNUSABLE`. Every replica was honest.

**Cause.** A registry fragment does not state its position. Only its first 44 bytes marked it as the first, and a bank can choose enough bytes of its gateway limits to imitate those in a later fragment.
The TypeScript verifier also ignored everything after the gateways, so it accepted files that the Java one refused.

| Option | Why not |
|---|---|
| Parse more strictly | No argument bounds what a bank can imitate. |
| Add the preceding chunk to the proof | It shows another bank's gateways, limits and used numbers. |
| A position in each fragment, or a new field in the proof | Released clients and verifiers cannot decode it. |
| Compare the chunk index with the bank's id | Our first idea. One large registry moves all later ones, and the last of 2^k + 1 leaves has the same path as the second of two. |
| **A marker chunk as the left sibling of each first fragment** | Chosen. The path already carries its hash, so the proof keeps its format. |

**Fix.** The markers change the state root, so they start with rule version 3. Both verifiers and the client library require the marker, and both verifiers parse the whole registry.
A proof of 0.2.0 stays confirmed where its index is the bank's id plus 1 and lies in the root's left subtree. That holds unless an earlier bank's registry reaches 64 KiB or there are fewer account pages than banks.
Any other old proof is valid but `UNCONFIRMED`, because nothing tells it from a forgery.

**Cost.** One or two chunks of 7 bytes for each bank.

**Tests.** The vectors `unused-imitated-registry*`, `unused-unconfirmed-start*`, `unused-trailing-bytes`, `unused-empty-controls` and `unused-unknown-role`, in both verifiers. Version 0.2.0 calls the first five `UNUSABLE`.
`SnapshotTest.provesTheStartOfEveryRegistryFromTheFirstBlockOfTheCurrentRules`.
