package org.zinnia.promises.client;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Transfer;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.BankSet;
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
    return Ids.createAccountId(
        Transfer.parseBank(account), Integer.parseInt(account.substring(account.indexOf(':') + 1)));
  }

  static Operation toOperation(Transfer transfer) {
    return new Operation.Transfer(
        parseAccount(transfer.debit()),
        parseAccount(transfer.credit()),
        transfer.amount(),
        UUID.fromString(transfer.reference()),
        transfer.deadlineMillis());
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
        receipt.blockProof().isFinal());
  }

  /** Throws if {@code proof} is invalid. */
  static Event.Reversal toReversal(ReversalProof proof, EpochHistory history) {
    return new Event.Reversal(
        toExecution(proof.displacedReceipt()),
        toOptionalExecution(proof.current()),
        toList(proof.verifyWithoutCulpritBound(history)));
  }
}
