<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09">
  <PmtRtr>
    <GrpHdr>
      <MsgId>RETURNS-0001</MsgId>
      <CreDtTm>2025-03-04T09:30:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <TtlRtrdIntrBkSttlmAmt Ccy="USD">75.25</TtlRtrdIntrBkSttlmAmt>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <OrgnlGrpInf>
      <OrgnlMsgId>OUTGOING-0042</OrgnlMsgId>
      <OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>
    </OrgnlGrpInf>
    <TxInf>
      <RtrId>RETURN-1</RtrId>
      <OrgnlEndToEndId>ORDER-9</OrgnlEndToEndId>
      <OrgnlTxId>TRANSACTION-9</OrgnlTxId>
      <OrgnlUETR>3f2b8c1e-5d47-4a96-b0c3-7e19d6a4f825</OrgnlUETR>
      <OrgnlIntrBkSttlmAmt Ccy="USD">80.00</OrgnlIntrBkSttlmAmt>
      <RtrdIntrBkSttlmAmt Ccy="USD">75.25</RtrdIntrBkSttlmAmt>
      <RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf>
      <OrgnlTxRef>
        <DbtrAgt><FinInstnId><BICFI>TESTZZZ0001</BICFI></FinInstnId></DbtrAgt>
        <CdtrAgt><FinInstnId><BICFI>TESTZZZ0000</BICFI></FinInstnId></CdtrAgt>
      </OrgnlTxRef>
    </TxInf>
  </PmtRtr>
</Document>
