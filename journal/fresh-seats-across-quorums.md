# Fresh seats beyond the limit, and a key that another bank installs first

**Found by** a review of governance, and an independent test of the known issues.

## Fresh seats

Each admin key signed at most 3 fresh seats of 7 in an epoch, but quorums differ. Four changes of one seat each got five signatures from honest keys.

Any two quorums share an honest key, so a rule on pairs of changes holds for all signed ones. A *large* set of fresh seats must now contain every other set that the key signs, or be within it. The largest then contains all.
If none is large, each seat needs `q - f` of the `q` honest keys. So a key's *small* sets together may have `t` seats, where `t q / (q - f)` rounds down to at most the limit: 7 of 31, 2 of 7 and 1 of 4.

Nesting alone would let one bank block all fresh seats of an epoch, by withholding its signature from a change of its own seat.

**Cost.** After a key has signed a large change, also one that got no quorum, a further change can only add seats or only drop some.

`SigningRecordTest.limitsFreshSeatsOverChangesThatDifferentQuorumsSign` shows it.

## Another bank's next admin key: not fixed

These options were only argued.

| Option | Why not |
|---|---|
| A signature of the new key in the rotation | An entry has a fixed length, which released gateways decode. |
| The key takes effect with its first entry | A released program's rotation would leave a stolen key valid. |
| Two banks may share a key until one has signed with it | A bank could then copy a key just after its rotation. Member files identify a bank by its key, so one would name the wrong bank. |

Today the rotation fails visibly and succeeds with another key, and the attacker loses its own admin key.
`AdministrationTest.rotatesToAKeyThatAnotherBankInstalledWithoutItsPrivateKey` is the expected failure.
