<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>CUSTOMER-0001</MsgId>
      <CreDtTm>2025-03-03T09:30:00Z</CreDtTm>
      <NbOfTxs>2</NbOfTxs>
      <TtlIntrBkSttlmAmt Ccy="USD">1270.49</TtlIntrBkSttlmAmt>
      <IntrBkSttlmDt>2025-03-03</IntrBkSttlmDt>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <InstrId>INSTRUCTION-1</InstrId>
        <EndToEndId>INVOICE-17</EndToEndId>
        <UETR>3f2b8c1e-5d47-4a09-b6e3-71c0a9d2f458</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="USD">1250.50</IntrBkSttlmAmt>
      <ChrgBr>SHAR</ChrgBr>
      <Dbtr><Nm>Example Debtor</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>TESTZZZ0000</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>TESTZZZ0001</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Example Creditor</Nm></Cdtr>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>INVOICE-18</EndToEndId>
        <TxId>TRANSACTION-2</TxId>
      </PmtId>
      <IntrBkSttlmAmt Ccy="USD">19.99</IntrBkSttlmAmt>
      <ChrgBr>SHAR</ChrgBr>
      <Dbtr><Nm>Example Debtor</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>TESTZZZ0000</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>TESTZZZ0002</BICFI></FinInstnId></CdtrAgt>
      <CdtrAgtAcct><Id><Othr><Id>2:7</Id></Othr></Id></CdtrAgtAcct>
      <Cdtr><Nm>Example Creditor</Nm></Cdtr>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
