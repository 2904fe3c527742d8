package org.zinnia.promises.client;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.promises.record.Control;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Transfer;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** Converts between the types of the library and those of the record. */
public final class Conversions {
  private Conversions() {}

  public static List<Integer> toList(BankSet banks) {
    return Arrays.stream(banks.toArray()).boxed().toList();
  }

  static long parseAccount(String account) {
    return Ids.createAccountId(Transfer.parseBank(account), Transfer.parseIndex(account));
  }

  static Operation toOperation(Transfer transfer) {
    return new Operation.Transfer(
        parseAccount(transfer.debit()),
        parseAccount(transfer.credit()),
        transfer.amount(),
        UUID.fromString(transfer.reference()),
        transfer.deadlineMillis());
  }

  static Operation toOperation(int bank, Control control) {
    return switch (control) {
      case Control.Limit limit ->
          new Operation.LimitGateway(
              Ids.createGatewayId(bank, limit.gatewayIndex()),
              new GatewayLimits(
                  limit.version(),
                  GatewayLimits.Role.PAYING,
                  0,
                  limit.lastIndex(),
                  limit.transferLimit(),
                  limit.periodLimit(),
                  Control.PERIOD_SECONDS));
      case Control.Revocation revocation ->
          new Operation.RevokeGateway(Ids.createGatewayId(bank, revocation.gatewayIndex()));
      case Control.Suspension approval ->
          new Operation.ApproveSuspension(
              approval.bank(), approval.isSuspended(), approval.versionMillis());
    };
  }

  public static String encodeReceipt(Receipt receipt) {
    return Base64.getEncoder().encodeToString(receipt.encode());
  }

  static Receipt decodeReceipt(String encoded) {
    return Receipt.read(new ByteReader(ByteBuffer.wrap(Base64.getDecoder().decode(encoded))));
  }

  static @Nullable Execution toOptionalExecution(@Nullable Receipt receipt) {
    return receipt == null ? null : toExecution(receipt);
  }

  static Execution toExecution(Receipt receipt) {
    BlockHeader header = receipt.blockProof().header();
    return new Execution(
        Ids.getGatewayBank(receipt.content().gatewayId()) + "/" + receipt.content().id().toHex(),
        receipt.content().operation() instanceof Operation.Transfer transfer
            ? new Transfer(
                Ids.formatAccountId(transfer.debitAccount()),
                Ids.formatAccountId(transfer.creditAccount()),
                transfer.amount(),
                transfer.reference().toString(),
                transfer.notAfterMillis())
            : null,
        receipt.outcome().name().replace("REJECTED_", ""),
        header.epoch(),
        header.height(),
        new Execution.Block(
            header.computeId().hash().toHex().substring(0, Execution.Block.HASH_LENGTH),
            header.timestampMillis(),
            header.hasFlag(BlockHeader.REPLAY),
            receipt.leafIndex()),
        receipt.blockProof().isFinal(),
        Ids.getGatewayIndex(receipt.content().gatewayId()));
  }

  /** Throws if {@code proof} is invalid. */
  static Event.Reversal toReversal(ReversalProof proof, EpochHistory history) {
    return new Event.Reversal(
        toExecution(proof.displacedReceipt()),
        toOptionalExecution(proof.current()),
        toList(proof.verifyWithoutCulpritBound(history)));
  }
}
