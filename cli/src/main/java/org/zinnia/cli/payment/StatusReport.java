package org.zinnia.cli.payment;

import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import com.prowidesoftware.swift.model.mx.MxWriteParams;
import com.prowidesoftware.swift.model.mx.dic.FIToFIPaymentStatusReportV10;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader91;
import com.prowidesoftware.swift.model.mx.dic.OriginalGroupHeader17;
import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction110;
import com.prowidesoftware.swift.model.mx.dic.StatusReason6Choice;
import com.prowidesoftware.swift.model.mx.dic.StatusReasonInformation12;
import java.nio.charset.StandardCharsets;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** The results of a pacs.008 or pacs.009 message as a pacs.002.001.10 message. */
public final class StatusReport {
  private StatusReport() {}

  public static byte[] formatResults(PacsMessage original, List<PaymentResult> results) {
    FIToFIPaymentStatusReportV10 report =
        new FIToFIPaymentStatusReportV10()
            .setGrpHdr(
                new GroupHeader91()
                    .setMsgId(UUID.randomUUID().toString().replace("-", ""))
                    .setCreDtTm(OffsetDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.SECONDS)))
            .addOrgnlGrpInfAndSts(
                new OriginalGroupHeader17()
                    .setOrgnlMsgId(original.messageId())
                    .setOrgnlMsgNmId(original.name())
                    .setOrgnlNbOfTxs(Integer.toString(results.size())));
    results.forEach(result -> report.addTxInfAndSts(createTransactionStatus(result)));
    MxWriteParams parameters = new MxWriteParams();
    parameters.prefix = null;
    return new MxPacs00200110()
        .setFIToFIPmtStsRpt(report)
        .document(parameters)
        .getBytes(StandardCharsets.UTF_8);
  }

  private static PaymentTransaction110 createTransactionStatus(PaymentResult result) {
    Payment payment = result.payment();
    Payment.Identification identification = Objects.requireNonNull(payment.identification());
    PaymentTransaction110 transaction =
        new PaymentTransaction110()
            .setOrgnlInstrId(identification.instructionId())
            .setOrgnlEndToEndId(identification.endToEndId())
            .setOrgnlTxId(identification.transactionId())
            .setOrgnlUETR(
                identification.uetr() == null ? null : payment.transfer().reference().toString())
            .setTxSts(result.getStatus().name());
    Receipt receipt = result.result().receipt();
    if (receipt != null) {
      transaction.setClrSysRef(
          Ids.formatGatewayId(receipt.content().gatewayId()) + "/" + result.sequence());
      if (result.getStatus() == PaymentResult.Status.RJCT) {
        transaction.addStsRsnInf(
            new StatusReasonInformation12()
                .setRsn(new StatusReason6Choice().setCd(getReasonCode(receipt.outcome())))
                .addAddtlInf(receipt.outcome().name()));
      }
    }
    return transaction;
  }

  /** Returns a code of the ISO 20022 list ExternalStatusReason1Code. */
  private static String getReasonCode(Outcome outcome) {
    return switch (outcome) {
      case CANCELLED -> "DS02";
      case REJECTED_INSUFFICIENT_FUNDS -> "AM04";
      case REJECTED_UNKNOWN_ACCOUNT -> "AC01";
      case REJECTED_CURRENCY_MISMATCH -> "AM03";
      case REJECTED_INVALID_AMOUNT -> "AM12";
      case REJECTED_BALANCE_OVERFLOW -> "AM02";
      case REJECTED_DUPLICATE_REPAYMENT -> "AM05";
      case REJECTED_NOT_AUTHORIZED, REJECTED_GATEWAY_REVOKED -> "AG01";
      default -> "NARR";
    };
  }
}
