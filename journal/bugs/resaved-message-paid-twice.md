# A message that was saved again was paid twice

**Found by** an independent test of the payment commands.

**How it showed.** A pacs.008 in ISO-8859-1 had `Müller` in its `EndToEndId`. An editor saved it as UTF-8 and left the declaration, and the repeat paid again with exit code 0. A byte order mark, decomposed letters and an HTTP `charset` did the same.

**Cause.** The idempotency key is a hash of the decoded identifiers, and any character was accepted.

**Fix.** `IdentifierEncoding` refuses an identifier of the key that is misread UTF-8, is not in normalization form C, has U+FFFD, or reads differently in similar legacy encodings or the request's charset. No key changes. The check also applies with a UETR: the reference stops a second payment, but a cancel of the changed key would report a paid order as cancelled.

**Rejected.**
- Normalizing changes the keys that 0.4.0 has paid.
- Refusing everything but ASCII, as for CSV, leaves a correct UTF-8 message without a remedy that keeps its key.
- Refusing all text whose windows-1252 bytes are valid UTF-8 hits real words, such as the Czech `VÝŠKA`. The check is limited to the lead bytes of Latin, Greek and Cyrillic letters and of longer characters.

**Test.** `PaymentReadersTest.refusesAnIdentifierWhoseEncodingIsAmbiguous`, `derivesOneKeyFromEachUnambiguousEncoding`, and `HttpGatewayTest.answersAFileInItsOwnFormat`.

**Cost.** Some files that 0.4.0 accepted are refused. The error names the key that it gave them, so that nobody corrects a paid identifier unknowingly. A conversion that replaces a letter by `?` or by another ASCII letter cannot be detected.

**The first fix knew only windows-1252.** A second independent test decoded the message as windows-1250, windows-1251, code page 850 or Mac Roman, saved it as UTF-8, and each repeat paid again. The check now covers ten more code pages, with fewer byte sequences, because the first pattern refused the Czech `zvlášť` and many Cyrillic words. Of 67,552 non-ASCII words in the JDK's names of countries, languages and currencies, including their upper case, it refuses 4, and refused 3 before. An upper-case word such as the Slovak `PÄŤ` is refused too. The test is `refusesUtf8ThatWasDecodedInAnotherCodePageAndSavedAgain`.

**A third independent test** paid four more misread identifiers twice: Romanian letters, `№`, a single Cyrillic letter, and the code page Mac Central European. The check now knows them (`refusesAMisreadIdentifierWithOneSpecialCharacter`). That is the second time that its lists grew, so the mechanism is wrong: no list tells every misreading from real text. It stays a known issue. Refusing every identifier that is not ASCII, if there is no UETR, would end it, but would also refuse repeats of messages that 0.4.0 has paid unless their keys are looked up first.

## The second fix: no test of the text

`IdentifierEncoding` and its lists are gone. The reader marks an identifier that has a `?` or is not ASCII, and `PaymentRun.checkIdentifiers` refuses it after the lookup, unless the log has its key. No key changes.

| Case | Result |
|---|---|
| A repeat of a message that 0.4.0 has paid, even a misread one | Its receipt. The first fix refused the misread ones. |
| Any wrongly decoded copy of it | Refused: it is not ASCII either, or has a `?`. |
| A new payment with a UETR, or a return | Sent. A copy has the same reference, so it is a duplicate. |
| A cancel of an unused key of this kind | Refused, with a UETR too, because the copy's cancel would succeed although the original is paid. |

**Cost.** A new message without a UETR cannot have such identifiers, and ISO 20022 schemes do permit the `?`. A dry run that reaches no replica does not report them. A file that 0.4.0 sent in part needs a cancel of each remaining key of this kind.

**What no reader can detect.** A conversion that drops the letter, or writes `u` for `ü`, gives an ordinary identifier.

**Tests.** `PaymentFileTest.paysNoWronglyDecodedCopyOfAMessageAndReportsItsOriginal` and `paysAUetrOnceInAnyEncodingAndCancelsNoWronglyDecodedCopy`, and `PaymentReadersTest.marksAnIdentifierThatWasMisreadInAnyCodePage`. They replace the reader's tests above, which expected a refusal before the lookup.

**The second fix paid the copy of a cancelled message.** An independent test cancelled a message with a UETR and `Müller`, and its copy with `MÃ¼ller` was paid, because only an applied transfer uses its reference. The first fix had refused it. So its test of the text is back, for an unused key that has a reference (`paysNoWronglyDecodedCopyOfACancelledMessageWithAUetr`). Its comparison of legacy encodings is not. A copy with a `?` or from another code page still pays (`paysNoCopyOfACancelledMessageWithAUetrInAnyOtherCodePage`, an expected failure). Refusing every such identifier would end that, but also every payment and return that correctly has one.

## The third fix: one rule, with or without a UETR

A review found that this check also lacked the first fix's comparison of legacy encodings, so a euro sign of ISO-8859-15 that was read as ISO-8859-1 paid. It also found that one such identifier made a file's whole cancel invalid.

`IdentifierEncoding` is gone again. No unused key with such an identifier is paid. A cancel skips only that transfer, which stays `PDNG`. No key changes, and a used key still gets its receipt.

| Rejected | Why |
|---|---|
| One key for all spellings of a UETR's identifiers | The commands of 0.4.0 keep the old key, so they would pay the unchanged file after a cancel of the new key. |
| Keep the key, and first bind the UETR to one spelling with a further entry | It would pay correct messages. But a cancel by the commands of 0.4.0, which may run after the switch, or by `--idempotency-key`, has only a hash of the key and leaves no binding. Its copy would still pay. |
| Cancel the unused key anyway | The next run would find that cancel, and report a paid order as `DS02`. |

**Cost.** A new payment with a UETR cannot have such identifiers either, although 0.4.0 paid it. Its sender must replace those characters before the first submission. A return without `OrgnlUETR` can still repeat those of its original, because a misread one finds no original.

**On four real replicas,** the copy `M?ller` of a cancelled message paid before this fix, and was refused after it.

**Tests.** In `PaymentFileTest`: `paysNoWronglyDecodedCopyOfACancelledMessageWithAUetr`, which has the former expected failure's copy, and `cancelsTheOtherTransfersOfAFileWithAnIdentifierThatIsNotAscii`. `PaymentReadersTest` expects the refusal and its key again, not only a mark, and has the rows that the second fix had dropped.
