package org.zinnia.node.gateway.query;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.PackedResults;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * One FindPayments call. It can need thousands of blocks, so it runs in short steps, between which
 * other banks' queries get their turn. It locates the keys in the index, and then reads each block
 * once, starting with those of the first key. Not thread-safe.
 */
public final class PaymentFinder {
  /** With the read's confirmation, this is below the 5 s timeout of a client's call. */
  private static final long PARTIAL_ANSWER_MILLIS = 1_000;

  private static final int PARTIAL_ANSWER_BYTES = 1 << 20;
  private static final int STEP_LOOKUP_COUNT = 256;

  /** The heap for a decoded id or reference, and for a hit with its share of the block's list. */
  private static final int VALUE_BYTES = 48;

  private static final int HIT_BYTES = 192;

  /** {@code requestIndex} counts the ids of the request, and then its references. */
  private record Hit(int requestIndex, PaymentKey key, int leafIndex) {}

  private final ReplicaHost host;
  private final ChainAccess chain;
  private final ChainHead head;
  private final ChainReader reader;

  private final int callerBank;
  private final boolean packsResults;
  private final long minimumHeight;
  private final boolean acceptsPartialAnswer;
  private final LongSupplier clockMillis;
  private final long startMillis;
  private final int bankCount;
  private final int payingBank;
  private final List<EntryId> ids;
  private final List<UUID> references;

  /** The unread blocks, in the order of their first hits. */
  private final SequencedMap<Long, List<Hit>> hitsByHeight = new LinkedHashMap<>();

  private final Wire.FindPaymentsResponse.Builder response;
  private int locatedCount;
  private int hitCount;
  private long responseBytes;

  PaymentFinder(
      ReplicaHost host,
      ReplicaViews views,
      ChainAccess chain,
      Wire.FindPaymentsRequest request,
      int callerBank,
      LongSupplier clockMillis) {
    this.host = host;
    this.chain = chain;
    this.callerBank = callerBank;
    this.clockMillis = clockMillis;
    startMillis = clockMillis.getAsLong();
    packsResults = request.getWithPackedResults();
    acceptsPartialAnswer = request.getAcceptsPartialAnswer();
    head = views.getReadableHead();
    reader = chain.createReader(head);

    bankCount = head.history().getCommittee().getAdminKeys().size();
    payingBank = request.hasPayingBank() ? request.getPayingBank() : callerBank;
    InvalidDataException.require(
        payingBank >= 0 && payingBank < bankCount,
        "paying_bank is %s, expected less than %d",
        Integer.toUnsignedString(payingBank),
        bankCount);
    ids =
        decodeValues(
            "ids", request.getIds(), input -> PaymentQueries.requirePaymentId(EntryId.read(input)));
    references =
        decodeValues(
            "references",
            request.getReferences(),
            input -> new UUID(input.readLong(), input.readLong()));
    long retainedHeight = head.payments().forgottenHeight() + 1;
    minimumHeight =
        request.getWithForgotten()
            ? Math.clamp(
                chain.getStore().getPaymentIndex().getStatus().lowestHeight(), 1, retainedHeight)
            : retainedHeight;
    response =
        Wire.FindPaymentsResponse.newBuilder()
            .setView(views.createReadableView(head, host.getStatus(), request.getKnownEpoch()))
            .setForgottenHeight(minimumHeight - 1);
  }

  /**
   * Returns the response, or null if steps remain. Throws {@link DataUnavailableException} where
   * the response would omit a payment.
   */
  public Wire.@Nullable FindPaymentsResponse runStep() {
    for (int count = 0; count < STEP_LOOKUP_COUNT && isLocating(); ) {
      count += locateNextValue();
    }
    if (isLocating()) {
      return null;
    }
    if (!hitsByHeight.isEmpty()) {
      Map.Entry<Long, List<Hit>> block = hitsByHeight.pollFirstEntry();
      addReceipts(block.getKey(), block.getValue());
    }
    if (!hitsByHeight.isEmpty() && !isPartialAnswerDue()) {
      return null;
    }
    // A recovery takes blocks out of the index, and its replay adds their entries again.
    ChainHead lastHead = host.getHead();
    if (lastHead.history().getEpoch() != head.history().getEpoch()
        || lastHead.isStale() != head.isStale()) {
      throw new DataUnavailableException("the epoch has changed during the search");
    }
    BitSet unanswered = new BitSet();
    unanswered.set(locatedCount, getValueCount());
    hitsByHeight.values().forEach(hits -> hits.forEach(hit -> unanswered.set(hit.requestIndex)));
    unanswered.stream().forEach(response::addUnansweredIndexes);
    return response.build();
  }

  /** Estimates the heap that the search holds between two steps, with its incomplete response. */
  public long estimateHeapBytes() {
    return (long) VALUE_BYTES * getValueCount() + (long) HIT_BYTES * hitCount + 2 * responseBytes;
  }

  private int getValueCount() {
    return ids.size() + references.size();
  }

  /** A partial answer leaves half of its time for the blocks. */
  private boolean isLocating() {
    return locatedCount < getValueCount()
        && !(acceptsPartialAnswer
            && locatedCount > 0
            && clockMillis.getAsLong() - startMillis >= PARTIAL_ANSWER_MILLIS / 2);
  }

  /** Every answer includes the first id or reference. */
  private boolean isPartialAnswerDue() {
    return acceptsPartialAnswer
        && hitsByHeight.firstEntry().getValue().getFirst().requestIndex > 0
        && (responseBytes >= PARTIAL_ANSWER_BYTES
            || clockMillis.getAsLong() - startMillis >= PARTIAL_ANSWER_MILLIS);
  }

  /**
   * Returns the number of index lookups. A payee does not know who has paid a reference, so that is
   * looked up under every bank.
   */
  private int locateNextValue() {
    int index = locatedCount++;
    if (index < ids.size()) {
      locateKey(index, PaymentKey.ofId(payingBank, ids.get(index)));
      return 1;
    }
    for (int bank = 0; bank < bankCount; bank++) {
      locateKey(index, PaymentKey.ofReference(bank, references.get(index - ids.size())));
    }
    return bankCount;
  }

  private static <T> List<T> decodeValues(
      String field, ByteString bytes, Function<ByteReader, T> decoder) {
    int count = bytes.size() / EntryId.LENGTH;
    InvalidDataException.require(
        bytes.size() % EntryId.LENGTH == 0 && count <= Limits.MAXIMUM_REQUEST_ENTRY_COUNT,
        "%s has %d bytes, expected at most %d values of %d bytes",
        field,
        bytes.size(),
        Limits.MAXIMUM_REQUEST_ENTRY_COUNT,
        EntryId.LENGTH);
    return WireCodec.decodeValue(bytes, input -> input.readElements(count, decoder));
  }

  private void locateKey(int requestIndex, PaymentKey key) {
    LogPosition position =
        chain
            .getStore()
            .getPaymentIndex()
            .findPayment(key, minimumHeight, reader.getReadableHeight())
            .getIfPresent();
    if (position != null) {
      hitsByHeight
          .computeIfAbsent(position.height(), _ -> new ArrayList<>())
          .add(new Hit(requestIndex, key, position.leafIndex()));
      hitCount++;
    }
  }

  private void addReceipts(long height, List<Hit> hits) {
    BlockResults block = chain.getResults().readCommittedBlock(height);
    // A rollback can have replaced the block since the lookup.
    if (block == null || !hits.stream().allMatch(hit -> hasKey(block, hit))) {
      throw new DataUnavailableException(
          "the committed block at height " + height + " is not readable");
    }
    int[] leafIndexes =
        hits.stream()
            .mapToInt(Hit::leafIndex)
            .distinct()
            .sorted()
            .filter(leafIndex -> isVisible(block, leafIndex))
            .toArray();
    if (leafIndexes.length == 0) {
      return;
    }
    BlockProof proof = PaymentQueries.requireProof(reader, block.getBlock().getHeader());
    Wire.BlockReceipts encoded = encodeReceipts(block, leafIndexes, proof).build();
    responseBytes += encoded.getSerializedSize();
    InvalidDataException.require(
        responseBytes <= Limits.MAXIMUM_RESPONSE_BYTES / 2,
        "the receipts exceed %d bytes; ask for fewer ids and references",
        Limits.MAXIMUM_RESPONSE_BYTES / 2);
    response.addBlocks(encoded);
  }

  private Wire.BlockReceipts.Builder encodeReceipts(
      BlockResults block, int[] leafIndexes, BlockProof proof) {
    Wire.BlockReceipts.Builder message = WireCodec.encodeBlockProof(proof).toBuilder();
    if (packsResults) {
      PackedResults results = new PackedResults();
      for (int leafIndex : leafIndexes) {
        results.addResult(leafIndex, block.copyContent(leafIndex), block.getOutcome(leafIndex));
      }
      return results.writeResults(block.getTree(), message);
    }
    List<Receipt> receipts =
        IntStream.of(leafIndexes)
            .mapToObj(leafIndex -> new ResultReader.Result(block, leafIndex).createReceipt(proof))
            .toList();
    return message.addAllResults(WireCodec.encodeResults(receipts, /* sharesPaths= */ false));
  }

  /** A bank sees what it has sent, and the applied transfers to it. */
  private boolean isVisible(BlockResults block, int leafIndex) {
    EntryContent content = block.getContent(leafIndex);
    return Ids.getGatewayBank(content.gatewayId()) == callerBank
        || (block.getOutcome(leafIndex) == Outcome.APPLIED
            && content.operation() instanceof Operation.Transfer transfer
            && Ids.getAccountBank(transfer.creditAccount()) == callerBank);
  }

  private static boolean hasKey(BlockResults block, Hit hit) {
    if (hit.leafIndex >= block.getBlock().getHeader().resultCount()) {
      return false;
    }
    EntryContent content = block.getContent(hit.leafIndex);
    int bank = Ids.getGatewayBank(content.gatewayId());
    return hit.key.equals(PaymentKey.ofId(bank, content.id()))
        || (content.operation() instanceof Operation.Transfer transfer
            && hit.key.equals(PaymentKey.ofReference(bank, transfer.reference())));
  }
}
