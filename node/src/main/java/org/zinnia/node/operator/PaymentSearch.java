package org.zinnia.node.operator;

import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.ReadConfirmation;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.node.report.CamtWriter;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.RecordMapper;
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
 * One request to /v1/payments: the entries that this replica's bank sent, and the transfers that
 * credited it, under an idempotency key, an id or a reference. The field names are a public
 * contract.
 */
final class PaymentSearch {
  private static final Pattern QUERY_PARAMETER = Pattern.compile("(?:^|&)query=([^&]*)");

  /** A bank can precede an id, as in {@code ClrSysRef} and in an event id. */
  private static final Pattern ID =
      Pattern.compile("(?:([0-9]{1,3})/?)??(\\p{XDigit}{32})(?:/\\p{XDigit}+)?");

  private static final Pattern REFERENCE =
      Pattern.compile("\\p{XDigit}{8}(?:-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}");

  private enum Criterion {
    IDEMPOTENCY_KEY,
    ID,
    REFERENCE
  }

  private record Position(long height, int leafIndex) {}

  private final ReplicaHost host;
  private final int ownBank;
  private final int bankCount;
  private final ChainReader chain;
  private final ResultReader results;
  private final ArrayNode matches = JsonNodeFactory.instance.arrayNode();
  private final Set<Position> matchedPositions = new HashSet<>();

  private PaymentSearch(ReplicaHost host, ChainAccess access, int ownBank) {
    this.host = host;
    this.ownBank = ownBank;
    ChainHead head = host.getHead();
    bankCount = head.history().getMembers().size();
    chain = access.createReader(head);
    results = access.getResults();
  }

  static Route createRoute(ReplicaHost host) {
    ChainAccess access = new ChainAccess(host);
    return new Route("GET", "/v1/payments", (uri, _) -> answerRequest(host, access, uri));
  }

  private static Response answerRequest(ReplicaHost host, ChainAccess access, URI uri) {
    String query = parseQuery(uri);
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
    return Response.ofJson(200, new PaymentSearch(host, access, bank).findPayments(query));
  }

  private static String parseQuery(URI uri) {
    Matcher parameter = QUERY_PARAMETER.matcher(uri.getRawQuery() == null ? "" : uri.getRawQuery());
    String query =
        parameter.find() ? URLDecoder.decode(parameter.group(1), StandardCharsets.UTF_8) : "";
    int length = query.getBytes(StandardCharsets.UTF_8).length;
    InvalidDataException.require(
        length > 0 && length <= EntryId.MAXIMUM_KEY_LENGTH,
        "query has %d bytes, expected 1 to %d",
        length,
        EntryId.MAXIMUM_KEY_LENGTH);
    return query;
  }

  /** White space can be a part of a key. Around an id or a reference, it is ignored. */
  private ObjectNode findPayments(String query) {
    EntryId keyId = EntryId.fromKey(query);
    Matcher id = ID.matcher(query.strip());
    boolean isId = id.matches();
    UUID reference = parseReference(query.strip());
    for (int bank = 0; bank < bankCount; bank++) {
      findId(Criterion.IDEMPOTENCY_KEY, bank, keyId);
      if (isId && (id.group(1) == null || Integer.parseInt(id.group(1)) == bank)) {
        findId(Criterion.ID, bank, EntryId.fromHex(id.group(2)));
      }
      if (reference != null) {
        addMatch(
            Criterion.REFERENCE,
            results.requirePaidResult(bank, reference, chain.getForgottenHeight()));
      }
    }
    return JsonNodeFactory.instance
        .objectNode()
        .put("height", chain.getReadableHeight())
        .put("forgotten_height", chain.getForgottenHeight())
        .set("matches", matches);
  }

  private static @Nullable UUID parseReference(String text) {
    if (!REFERENCE.matcher(text).matches()) {
      return null;
    }
    EntryId bits = EntryId.fromHex(text.replace("-", ""));
    return new UUID(bits.high(), bits.low());
  }

  private void findId(Criterion criterion, int bank, EntryId id) {
    ResultReader.Result result =
        id.isSequence()
            ? null
            : results.requireCommittedResult(new EntryKey(bank, id), chain.getForgottenHeight());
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
    boolean isPayer = Ids.getGatewayBank(content.gatewayId()) == ownBank;
    boolean isPayee =
        result.getOutcome() == Outcome.APPLIED
            && content.operation() instanceof Operation.Transfer transfer
            && Ids.getAccountBank(transfer.creditAccount()) == ownBank;
    if (!(isPayer || isPayee)
        || !matchedPositions.add(new Position(header.height(), result.leafIndex()))) {
      return;
    }
    ObjectNode json =
        matches
            .addObject()
            .put("matched_by", criterion.name())
            .put("role", isPayer ? "PAYER" : "PAYEE")
            .put("outcome", result.getOutcome().name())
            .put("final", header.height() <= chain.getFinalHeight())
            .put("height", header.height())
            .put("time", Instant.ofEpochMilli(header.timestampMillis()).toString())
            .set("content", RecordMapper.toJson(content));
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
