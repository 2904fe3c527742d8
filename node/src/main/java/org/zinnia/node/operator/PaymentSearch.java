package org.zinnia.node.operator;

import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.feed.ReversalScan;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.ReadConfirmation;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.node.incident.ChangeCollector;
import org.zinnia.node.operator.PaymentQuery.Criterion;
import org.zinnia.node.report.CamtWriter;
import org.zinnia.node.report.ChangedPayment;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One request to /v1/payments: the entries that this replica's bank sent, the transfers that
 * credited it, and those of either kind that a fork changed, under an idempotency key, an id or a
 * reference. The field names are a public contract.
 */
final class PaymentSearch {
  static final String PATH = "/v1/payments";

  private record Match(Criterion criterion, ObjectNode json, Instant time) {}

  private final ReplicaHost host;
  private final ChainHead head;
  private final int ownBank;
  private final PaymentQuery query;
  private final ChainReader chain;
  private final ResultReader results;
  private final ObjectNode response = JsonNodeFactory.instance.objectNode();
  private final ArrayNode matches = response.putArray("matches");
  private final Set<LogPosition> matchedPositions = new HashSet<>();
  private final Map<EntryKey, Match> matchesByKey = new HashMap<>();

  private PaymentSearch(
      ReplicaHost host, ChainHead head, ChainAccess access, int ownBank, PaymentQuery query) {
    this.host = host;
    this.head = head;
    this.ownBank = ownBank;
    this.query = query;
    chain = access.createReader(head);
    results = access.getResults();
  }

  static Route createRoute(ReplicaHost host) {
    ChainAccess access = new ChainAccess(host);
    return new Route("GET", PATH, (uri, _) -> answerRequest(host, access, uri));
  }

  private static Response answerRequest(ReplicaHost host, ChainAccess access, URI uri)
      throws IOException {
    PaymentQuery query = PaymentQuery.parseUri(uri, host.getHead().history().getMembers().size());
    ReplicaStatus status = host.getStatus();
    Integer bank = host.findLocalSeat(status);
    if (bank == null) {
      return Response.ofError(404, "this node has no seat, and so no bank");
    }
    ReadConfirmation confirmation = ReadConfirmation.confirmWithinTimeout(host).join();
    ChainHead head = host.getHead();
    if (head.isStale() || head.history().getEpoch() != confirmation.epoch()) {
      throw new DataUnavailableException(
          "the replica has no current log: it is %s, and no quorum has confirmed the read"
              .formatted(host.getStatus().state()));
    }
    return Response.ofJson(200, new PaymentSearch(host, head, access, bank, query).findPayments());
  }

  private ObjectNode findPayments() throws IOException {
    query.keys().forEach(this::findKey);
    UUID reference = query.reference();
    for (int bank = 0; reference != null && bank < head.history().getMembers().size(); bank++) {
      addMatch(
          Criterion.REFERENCE,
          results.requirePaidResult(bank, reference, chain.getForgottenHeight()));
    }
    String incompleteReason = addChanges(response.putArray("changes"));
    return response
        .put("incomplete_reason", incompleteReason)
        .put("is_reference", reference != null)
        .put("height", chain.getReadableHeight())
        .put("forgotten_height", chain.getForgottenHeight());
  }

  /** Reads every displaced block. Returns why {@code changes} can lack a payment, or null. */
  private @Nullable String addChanges(ArrayNode changes) throws IOException {
    int epochCount = head.history().getEpoch();
    if (epochCount == 0) {
      return null;
    }
    ChangeCollector collector = new ChangeCollector(host, head, ownBank);
    try {
      // A reader of its own frees the displaced blocks after this request.
      ReversalScan scan = new ReversalScan(new ChainAccess(host), head, ownBank, this::isSelected);
      for (ChangedPayment payment : collector.listPayments(scan)) {
        addChange(changes, payment, collector);
      }
      return IntStream.range(0, epochCount)
          .mapToObj(scan::findIncompleteReason)
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(null);
    } catch (DataUnavailableException exception) {
      return exception.getMessage();
    }
  }

  /** The displaced entry under a match's key can be a cancel, which has no reference. */
  private boolean isSelected(Batch batch, int index) {
    EntryKey key = batch.getKey(index);
    return query.keys().containsKey(key)
        || matchesByKey.containsKey(key)
        || (batch.isTransfer(index) && batch.getReference(index).equals(query.reference()));
  }

  private void addChange(ArrayNode changes, ChangedPayment payment, ChangeCollector collector) {
    EntryContent content = payment.content();
    Match match = matchesByKey.get(content.getKey());
    Criterion criterion = query.keys().get(content.getKey());
    if (criterion == null
        && content.operation() instanceof Operation.Transfer transfer
        && transfer.reference().equals(query.reference())) {
      criterion = Criterion.REFERENCE;
    }
    // After the retention, another order can have the key.
    if (match != null && match.time.equals(payment.currentTime())) {
      match.json.put("changed_by_incident", payment.incident());
      criterion = Objects.requireNonNullElse(criterion, match.criterion);
    }
    if (criterion != null) {
      changes.add(
          collector
              .describePayment(payment)
              .put("incident", payment.incident())
              .put("matched_by", criterion.name())
              .put("role", isPayer(content) ? "PAYER" : "PAYEE"));
    }
  }

  private boolean isPayer(EntryContent content) {
    return Ids.getGatewayBank(content.gatewayId()) == ownBank;
  }

  private void findKey(EntryKey key, Criterion criterion) {
    ResultReader.Result result = results.requireCommittedResult(key, chain.getForgottenHeight());
    if (result != null
        && result.getOutcome() == Outcome.APPLIED
        && result.getContent().operation() instanceof Operation.Import imported) {
      EntryKey oldKey =
          EntryKey.of(imported.oldGatewayId(), EntryId.ofSequence(imported.oldSequence()));
      result = results.requireCommittedResult(oldKey, 0);
      if (result == null) {
        throw new DataUnavailableException("the replica has not fetched an imported entry yet");
      }
    }
    addMatch(criterion, result);
  }

  private void addMatch(Criterion criterion, ResultReader.@Nullable Result result) {
    if (result == null) {
      return;
    }
    EntryContent content = result.getContent();
    BlockHeader header = result.getHeader();
    boolean isPayer = isPayer(content);
    boolean isPayee =
        result.getOutcome() == Outcome.APPLIED
            && content.operation() instanceof Operation.Transfer transfer
            && Ids.getAccountBank(transfer.creditAccount()) == ownBank;
    if (!(isPayer || isPayee)
        || !matchedPositions.add(new LogPosition(header.height(), result.leafIndex()))) {
      return;
    }
    Instant time = Instant.ofEpochMilli(header.timestampMillis());
    ObjectNode json =
        matches
            .addObject()
            .put("matched_by", criterion.name())
            .put("role", isPayer ? "PAYER" : "PAYEE")
            .put("outcome", result.getOutcome().name())
            .put("final", header.height() <= chain.getFinalHeight())
            .put("height", header.height())
            .put("time", time.toString())
            .putNull("changed_by_incident")
            .set("content", RecordMapper.toJson(content));
    matchesByKey.put(content.getKey(), new Match(criterion, json, time));
    if (content.operation() instanceof Operation.Transfer transfer) {
      addCurrency(json, isPayer ? transfer.debitAccount() : transfer.creditAccount());
    }
  }

  /** A rejected transfer can name an account that does not exist, or that of another bank. */
  private void addCurrency(ObjectNode json, long accountId) {
    Account account =
        Ids.getAccountBank(accountId) == ownBank
            ? host.callReplica(replica -> replica.readAccount(accountId)).join().account()
            : null;
    if (account != null) {
      json.put("currency", Currency.formatCode(account.currency()))
          .put("minor_digits", CamtWriter.getDecimalCount(account.currency()));
    }
  }
}
