package org.zinnia.node.incident;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.feed.ReversalScan;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.node.report.CamtWriter;
import org.zinnia.node.report.ChangedPayment;
import org.zinnia.node.report.ChangedPayments;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.receipt.ReversalProof;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Turns a scan of the displaced blocks into the changed payments of {@code bank}. */
public record ChangeCollector(ReplicaHost host, ChainHead head, int bank) {
  /** Bounds the heap, at about 400 bytes for each. */
  private static final int MAXIMUM_PAYMENT_COUNT = 100_000;

  @FunctionalInterface
  interface ProofWriter {
    void writeProof(ReversalProof proof) throws IOException;
  }

  /** Returns the changes of all incidents. Throws {@link DataUnavailableException}. */
  public List<ChangedPayment> listPayments(ReversalScan scan) throws IOException {
    return collectPayments(scan, 0, Integer.MAX_VALUE, _ -> {}).listPayments();
  }

  /** The field names are a public contract. */
  public ObjectNode describePayment(ChangedPayment payment) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("kind", payment.kind().name())
        .put("previous_outcome", payment.previousOutcome().name())
        .put("current_outcome", payment.currentOutcome())
        .put("net_change", Long.toString(payment.computeNetChange(bank)))
        .set("content", RecordMapper.toJson(payment.content()));
    if (payment.currency() != 0) {
      json.put("currency", Currency.formatCode(payment.currency()))
          .put("minor_digits", CamtWriter.getDecimalCount(payment.currency()));
    }
    return json;
  }

  /** Collects the incidents from {@code firstEpoch} to {@code lastEpoch}, both inclusive. */
  ChangedPayments collectPayments(
      ReversalScan scan, int firstEpoch, int lastEpoch, ProofWriter proofWriter)
      throws IOException {
    Map<Long, Integer> currencies = new HashMap<>();
    ChangedPayments payments =
        new ChangedPayments(
            bank,
            head.history().getGenesis(),
            head.payments().horizon(),
            accountId -> currencies.computeIfAbsent(accountId, this::findCurrency));
    Consumer<ReversalProof> openingTracker = payments.createOpeningTracker();
    for (List<ReversalProof> proofs = scan.readProofs();
        proofs != null;
        proofs = scan.readProofs()) {
      if (host.getHead().isStale()) {
        throw new DataUnavailableException("another epoch change has begun");
      }
      for (ReversalProof proof : proofs) {
        int epoch = proof.displacedReceipt().getEpoch();
        boolean isChange =
            payments.isEntryOfBank(proof) && proof.getDisposition() == Disposition.REVERTED;
        if (isChange && epoch < firstEpoch) {
          payments.recordUse(proof);
        }
        if (epoch < firstEpoch || epoch > lastEpoch) {
          continue;
        }
        openingTracker.accept(proof);
        if (isChange) {
          payments.addProof(proof);
          proofWriter.writeProof(proof);
        }
      }
      InvalidDataException.require(
          payments.getCount() <= MAXIMUM_PAYMENT_COUNT,
          "more than %d payments changed; use 'zinnia transfer reversals'",
          MAXIMUM_PAYMENT_COUNT);
    }
    return payments;
  }

  /** Reads the committed state, since the last checkpoint can precede the account's opening. */
  private int findCurrency(long accountId) {
    Account account = host.callReplica(replica -> replica.readAccount(accountId)).join().account();
    return account == null ? 0 : account.currency();
  }
}
