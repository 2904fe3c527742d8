# Fresh seats beyond the limit, and a key that another bank installs first

**Found by** a review of governance, and an independent test of the known issues.

## Fresh seats

Each admin key signed at most 3 fresh seats of 7 in an epoch, but quorums differ. Four changes of one seat each got five signatures from honest keys.

Any two quorums share an honest key, so a rule on pairs of changes holds for all signed ones. A *large* set of fresh seats must now contain every other set that the key signs, or be within it. The largest then contains all.
If none is large, each seat needs `q - f` of the `q` honest keys. So a key's *small* sets together may have `t` seats, where `t q / (q - f)` rounds down to at most the limit: 7 of 31, 2 of 7 and 1 of 4.

Nesting alone would let one bank block all fresh seats of an epoch, by withholding its signature from a change of its own seat.

**Cost.** After a key has signed a large change, also one that got no quorum, a further change can only add seats or only drop some.

`SigningRecordTest.limitsFreshSeatsOverChangesThatDifferentQuorumsSign` shows it.

## Another bank's next admin key

No two banks may have one admin key, and a rotation proved no possession. So a bank that saw another's rotation in a batch could install that key first, and the owner's rotation was rejected.

Now the new key signs the chain id and its bank. An entry has a fixed length, so two entries carry that signature before the rotation, and the bank's registry holds it meanwhile.
A rotation whose preceding numbers are unused is skipped and not rejected, or a copy without its proof would revert it in a fork.

| Other option | Why not |
|---|---|
| A longer entry | Every batch and receipt would change. |
| The key takes effect with its first entry | A released program's rotation would report success and leave a stolen key valid. |
| Two banks may share a key until one has signed with it | A bank could then copy a key just after its rotation. Member files identify a bank by its key, so one would name the wrong bank. |

**Cost.** A rotation takes three entries. That of a released program is rejected, or gets no receipt if its number follows a gap. It never takes effect.

**Other keys.** A gateway key need not be unique, and each signature covers its gateway id. A replica key signs its readiness, and a new bank's admin key its member file.
A transport key and the key of a reset prove no possession, but only an admin quorum installs them, and a duplicate in a genesis is refused before the chain starts.

`AdministrationTest.rotatesToAKeyThatAnotherBankInstalledWithoutItsPrivateKey` shows it.
