# Two valid messages were refused

**Found by** an independent test of the payment commands.

**How it showed, and the causes.** The return of a pacs.009 named its banks in `OrgnlTxRef/Dbtr/Agt` and `Cdtr/Agt`, which the mapping did not read. And `CpyDplct` made a message a copy even inside `Rltd`, the header of another message.

**Fix.** Both paths come last in their lists, so no accepted message changes. The reader skips `Rltd`.

**Test.** `PaymentReadersTest.takesTheBanksOfAReturnFromTheInstitutionsOfItsOriginal` and `ignoresTheCopyMarkOfARelatedHeader`. **Cost.** None.
