# A rotation was rejected because of another key's proof

**Found by** an independent review of the proof of possession, before any release had it, and then shown in a test.

**How it showed.** A rejected rotation leaves the parts of its proof in the state. A later valid rotation that executed before its own parts was rejected and used its number. Attackers could revert a saved rotation by copying it alone to a fork's winner.

**Cause.** The rotation was skipped only if a part was absent.

**Fix.** It is skipped whenever the stored parts do not prove it and one of the two preceding numbers is unused. That has no cost.

**Test.** `AdministrationTest.skipsARotationThatMeetsTheProofOfAnotherKeyBeforeItsOwn`.
