<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08">
  <FICdtTrf>
    <GrpHdr>
      <MsgId>TREASURY-0001</MsgId>
      <CreDtTm>2025-03-03T09:30:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <InstrId>INSTRUCTION-1</InstrId>
        <EndToEndId>NOTPROVIDED</EndToEndId>
      </PmtId>
      <IntrBkSttlmAmt Ccy="USD">500</IntrBkSttlmAmt>
      <Dbtr><FinInstnId><BICFI>TESTZZZ0000</BICFI></FinInstnId></Dbtr>
      <DbtrAcct><Id><Othr><Id>0:1</Id></Othr></Id></DbtrAcct>
      <Cdtr><FinInstnId><BICFI>TESTZZZ0003</BICFI></FinInstnId></Cdtr>
      <CdtrAcct><Id><Othr><Id>3:2</Id></Othr></Id></CdtrAcct>
    </CdtTrfTxInf>
  </FICdtTrf>
</Document>
