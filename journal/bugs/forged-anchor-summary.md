# A forged summary kept the real chain id

**Found by** an independent test of the audits. The project's own records had half of it, with a printed fingerprint as the only answer.

**Symptom.** Someone without any key added a summary of an invented epoch to the genesis file. `genesis verify` exited with 0 and the real chain id. Both verifiers then accepted an invented final payment, and evidence against an honest bank. With exchanged seat keys in a real anchor, real evidence named the wrong banks, although the records file beside it refuted that.

**Cause.** Nobody signs a summary, and every reader trusted it. The records were loaded only when a rule needed an earlier epoch.

**Fix.** A summary counts only with records that give it, or with a fingerprint that the user states.

- In Java the guard is in `EpochHistory`, not in its callers: each method that would use an unconfirmed summary loads the records first. Only the comparison with records reads it before.
- A client runtime confirms it in its constructor, from local records or by a download. The summary only says where to ask.
- A node already completed its anchor from its signer directory or the records file, so its start and a staged upgrade are unchanged.
- The TypeScript verifier never returns an unconfirmed chain.

| Other option | Why not |
|---|---|
| Refuse in `readAnchor` | It cannot download, so every gateway with only an anchor would have stopped working. |
| Refuse summaries of epoch 8 or lower | The forger writes 9. |
| A fingerprint file beside the anchor | The supplier of the anchor supplies that too. |

**Tests.** `CompactAnchorTest`, `AnchorFileRuntimeTest`, `CompactAnchorCommandsTest`, the compact vectors, and `anchors.test.ts`. That one alters each field of a compact anchor and of documents, and compares `zinnia verify` with the second verifier.

**Cost.** Without a fingerprint, each process with a compact anchor verifies all records at its start, which took about 6 ms each in [an earlier measurement](../omitted-epoch-records.md). A gateway without local records needs one reachable replica to start. An offline audit with the anchor alone now needs `--fingerprint`.

**Related.** The verifiers disagreed about the default records file: Java cut it at the document's epoch, and TypeScript used all of it if a rule needed any. "If a rule needs it" depends on the order of the checks, so both now read the whole file whenever it exists. With a compact anchor alone, a case and the `evidence` commands exited with 3. The page said that a real proof "proves nothing" if the genesis file was the wrong one. `proposal sign` accepted a retention that was edited to 1 ms; it and `genesis sign` now refuse less than five minutes (`EditedRetentionTest`).
