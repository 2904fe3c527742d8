package org.zinnia.consensus.sync;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.BatchReference;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.EpochHistory;

/** Requests blocks by their certified hashes, verifies them in the background, and stores them. */
final class BlockTransfers {
  /** Answers that await verification count too. */
  static final int MAXIMUM_REQUEST_COUNT = 40;

  /** About 2 MB of whole blocks, or 0.5 MB of content. Half as much during a backfill. */
  private static final int ENTRIES_PER_REQUEST = 16_384;

  /** A holder whose uplink is full still sends this many, with a margin for its queue. */
  private static final int SLOWEST_ENTRIES_PER_MILLISECOND = 3;

  /** More than a correct answer has. It bounds the memory of decoded content. */
  private static final int MAXIMUM_RESPONSE_ENTRY_COUNT = 196_608;

  /** Which form of a block the caller needs. */
  enum Form {
    /** The content, as fast as possible. */
    CONTENT,

    /** Either form. The whole block saves a second download. */
    ANY,

    WHOLE
  }

  /** A received block. {@code encoded} is null if it came with its batches. */
  private record Delivery(
      Block block, Supplier<FullBlock> decoder, @Nullable CompactBlock encoded) {}

  /** The blocks of one request, which end before {@code endIndex} of the caller's list. */
  private record Group(List<BlockId> ids, int endIndex, RequestTable.Size size) {}

  /** What an answer is checked against. */
  private record Request(List<BlockId> ids, List<BatchOffers.Location> offered) {
    static final Request NONE = new Request(List.of(), List.of());
  }

  /** A verified block, and the form in which to store it unless that is with its batches. */
  private record Content(FullBlock block, @Nullable CompactBlock encoded) {}

  private record Verdict(List<Content> contents, @Nullable InvalidDataException defect) {}

  private final ReplicaContext context;
  private final ChainStore store;
  private final BlockFetcher fetcher;
  private final SourceSelector selector;
  private final RequestTable<BlockId, Request> requests;
  private final Set<BlockId> requestedIds = new HashSet<>();
  private final Set<BlockId> unverifiedIds = new HashSet<>();
  private int unverifiedResponseCount;

  BlockTransfers(ReplicaContext context, BlockFetcher fetcher, SourceSelector selector) {
    this.context = context;
    this.fetcher = fetcher;
    this.selector = selector;
    store = context.getStore();
    requests =
        new RequestTable<>(
            context, selector, MAXIMUM_REQUEST_COUNT, RequestTimeout.createWithBackoff(context));
  }

  int getRequestCount() {
    return requests.getSize();
  }

  boolean isRequested(BlockId id) {
    return requestedIds.contains(id) || unverifiedIds.contains(id);
  }

  void runTimers() {
    requests.expireRequests(request -> request.ids.forEach(requestedIds::remove));
    repeatSlowRequests();
  }

  /** Returns how many of {@code ids} are stored or requested. */
  int requestBlocks(List<BlockId> ids, BankSet holders, Form form) {
    int index = 0;
    while (index < ids.size()
        && requests.getSize() + unverifiedResponseCount < MAXIMUM_REQUEST_COUNT
        && (form == Form.CONTENT
            || fetcher.isRecovering()
            || requests.getSize() < requests.getTotalWindowSize())
        && requests.hasAvailablePeer(holders)) {
      Group group = collectGroup(ids, index, holders, form);
      if (group.ids.isEmpty()) {
        index = group.endIndex;
      } else if (!(form == Form.CONTENT
          ? requestContent(ids, group, holders)
          : requestWholeGroup(group, holders))) {
        break;
      } else if (isRequested(group.ids.getFirst())) {
        index = group.endIndex;
      }
    }
    return index;
  }

  /** Collects the next request's blocks among those from {@code startIndex} that need one. */
  private Group collectGroup(List<BlockId> ids, int startIndex, BankSet holders, Form form) {
    int ordinaryCount =
        form == Form.CONTENT && fetcher.isRecovering()
            ? fetcher.offers.scaleEntryCount(ENTRIES_PER_REQUEST)
            : ENTRIES_PER_REQUEST;
    int entryLimit = store.getLowestHeight() > 0 ? ordinaryCount / 2 : ordinaryCount;
    List<BlockId> group = new ArrayList<>();
    int index = startIndex;
    int entryCount = 0;
    long newestMillis = 0;
    for (;
        index < ids.size() && entryCount < entryLimit && group.size() < Message.MAXIMUM_BLOCK_COUNT;
        index++) {
      BlockId id = ids.get(index);
      if (!isRequested(id)
          && !(form == Form.WHOLE ? store.hasWholeBlock(id) : store.hasBlock(id))
          && !fetcher.tryStoreProposal(id)
          && !(form == Form.ANY && fetcher.tryCompleteProposal(id, holders))) {
        BlockHeader header = fetcher.getHeader(id);
        int resultCount = header == null ? 0 : header.resultCount();
        if (form != Form.CONTENT && entryCount > 0 && entryCount + resultCount > entryLimit) {
          break;
        }
        entryCount += resultCount;
        newestMillis = Math.max(newestMillis, header == null ? 0 : header.timestampMillis());
        group.add(id);
      }
    }
    int weight = Math.max(1, (entryCount + ordinaryCount / 2) / ordinaryCount);
    long allowedMillis = form == Form.CONTENT ? 0 : computeAllowedMillis(entryCount, newestMillis);
    return new Group(group, index, new RequestTable.Size(weight, allowedMillis));
  }

  /**
   * A holder with a full uplink answers slowly, and a second request would only load another one.
   * At most half of the blocks' age is allowed, so a faulty holder cannot keep this replica behind.
   */
  private long computeAllowedMillis(int entryCount, long blockTimeMillis) {
    long ageMillis = fetcher.getCommitTimestampMillis() - blockTimeMillis;
    return fetcher.isRecovering()
        ? 0
        : Math.clamp(ageMillis / 2, 0, entryCount / SLOWEST_ENTRIES_PER_MILLISECOND);
  }

  private boolean requestWholeGroup(Group group, BankSet holders) {
    Message request = new SyncMessage.BlockRequest(Instance.MAIN, group.ids);
    boolean isSent =
        requests.send(
            group.ids.getFirst(), new Request(group.ids, List.of()), group.size, holders, request);
    return recordRequest(isSent, group);
  }

  /** Requests {@code first}, or a later group if the free holder is slower than the others. */
  private boolean requestContent(List<BlockId> ids, Group first, BankSet holders) {
    RequestTable.Assignment assignment = requests.assignPeer(first.ids.getFirst(), holders);
    if (assignment == null) {
      return false;
    }
    Group group = first;
    for (int count = 0; count < assignment.skipCount() && !group.ids.isEmpty(); count++) {
      group = collectGroup(ids, group.endIndex, holders, Form.CONTENT);
    }
    if (group.ids.isEmpty()) {
      return false;
    }
    BatchOffers.Offer offer = createOffer(group.ids);
    Message request =
        new SyncMessage.ContentRequest(group.ids, fetcher.getWholeEpoch(), offer.fingerprints());
    boolean isSent =
        requests.send(
            group.ids.getFirst(),
            new Request(group.ids, offer.locations()),
            group.size,
            holders,
            assignment.peer(),
            request);
    return recordRequest(isSent, group);
  }

  private BatchOffers.Offer createOffer(List<BlockId> ids) {
    BlockHeader first = fetcher.getHeader(ids.getFirst());
    BlockHeader last = fetcher.getHeader(ids.getLast());
    return first == null || last == null || first.epoch() >= fetcher.getWholeEpoch()
        ? BatchOffers.Offer.EMPTY
        : fetcher.offers.createOffer(first, last);
  }

  private boolean recordRequest(boolean isSent, Group group) {
    if (isSent) {
      requestedIds.addAll(group.ids);
    }
    return isSent;
  }

  private void repeatSlowRequests() {
    if (fetcher.isRecovering() || requests.isTimeoutRaised()) {
      requests.repeatSlowRequests(request -> !request.ids.stream().allMatch(this::isArriving));
    }
  }

  void onBlockResponse(Peer peer, SyncMessage.BlockResponse response) {
    onDeliveries(
        peer,
        response.firstId(),
        response.blocks().stream()
            .map(block -> new Delivery(block.block(), () -> requireWhole(block), null))
            .toList(),
        List.of());
  }

  void onContentResponse(Peer peer, SyncMessage.ContentResponse response) {
    onDeliveries(
        peer,
        response.firstId(),
        response.blocks().stream()
            .map(block -> new Delivery(block.getBlock(), block::decodeBlock, block))
            .toList(),
        response.references());
  }

  /** An answer after the timeout is still used: on a slow link every answer may be late. */
  private void onDeliveries(
      Peer peer, BlockId firstId, List<Delivery> deliveries, List<BatchReference> references) {
    boolean isOutstanding = requests.isOutstanding(firstId, peer);
    boolean hasMissingBlock =
        !deliveries.isEmpty()
            && isUseful(firstId, deliveries.getFirst().block)
            && !(fetcher.isRecovering() && isArriving(firstId));
    Request request =
        Objects.requireNonNullElse(
            deliveries.isEmpty()
                ? requests.acceptRefusal(firstId, peer)
                : requests.acceptAnswer(firstId, peer, hasMissingBlock),
            Request.NONE);
    List<BlockId> askedIds = request.ids;
    Map<BlockId, Delivery> accepted = new LinkedHashMap<>();

    long entryCount = 0;
    for (Delivery delivery : deliveries) {
      BlockId id = delivery.block.header().computeId();
      entryCount +=
          Math.max(
              delivery.block.getEntryPayload().outcomes().length,
              delivery.block.header().resultCount());
      if (isUseful(id, delivery.block)
          && (askedIds.contains(id)
              || (references.isEmpty()
                  && fetcher.hasFetchedHeader(id)
                  && !requestedIds.contains(id)))
          && entryCount <= MAXIMUM_RESPONSE_ENTRY_COUNT) {
        accepted.put(id, delivery);
      }
    }
    // The first holder can still answer a repeated request that the second one has refused.
    if (isOutstanding && (!deliveries.isEmpty() || requests.findPeer(firstId) == null)) {
      askedIds.forEach(requestedIds::remove);
    }
    askedIds.stream()
        .filter(id -> !accepted.containsKey(id))
        .findFirst()
        .ifPresent(omittedId -> requests.recordAskedPeer(omittedId, peer));
    if (accepted.isEmpty()) {
      // A holder that lost the race for a repeated request has not failed.
      if (askedIds.isEmpty()
          || !fetcher.isRecovering()
          || !askedIds.stream().allMatch(this::isArriving)) {
        selector.recordMiss(peer);
      }
      return;
    }
    unverifiedIds.addAll(accepted.keySet());
    unverifiedResponseCount++;
    // Before new requests take the capacity that this answer has freed.
    repeatSlowRequests();
    EpochHistory history = context.getHistory();
    SharedBatchDecoder decoder = new SharedBatchDecoder(store, request.offered, references);
    // The answer can also belong to an expired request for the same blocks.
    boolean usesOffer =
        !references.isEmpty()
            && (!request.offered.isEmpty()
                || requests.hasOverdueRequest(
                    firstId, peer, overdue -> !overdue.offered.isEmpty()));
    context
        .getEnvironment()
        .runInBackground(
            () -> verifyBlocks(history, List.copyOf(accepted.values()), decoder),
            verdict -> storeBlocks(peer, accepted, verdict, usesOffer));
  }

  /** Nothing authenticates the entry epochs of such a block, and execution reads them. */
  private static FullBlock requireWhole(FullBlock block) {
    InvalidDataException.require(
        !block.isContentOnly(),
        "the content-only block at height %d is not encoded as rows",
        block.getHeader().height());
    return block;
  }

  private boolean isUseful(BlockId id, Block block) {
    return !unverifiedIds.contains(id)
        && (block.isContentOnly()
            ? !store.hasBlock(id) && mayBeContentOnly(id, block)
            : !store.hasWholeBlock(id));
  }

  /**
   * A closed epoch's keys can invent a block and withhold its signatures, which would keep the gap
   * open, or supply them to the backfill, which has no budget.
   */
  private boolean mayBeContentOnly(BlockId id, Block block) {
    return block.header().epoch() < fetcher.getWholeEpoch() && !fetcher.hasLateHeader(id);
  }

  private boolean isArriving(BlockId id) {
    return unverifiedIds.contains(id) || store.hasBlock(id);
  }

  private static Verdict verifyBlocks(
      EpochHistory history, List<Delivery> deliveries, SharedBatchDecoder decoder) {
    try {
      List<Content> contents = new ArrayList<>();
      for (Delivery delivery : deliveries) {
        FullBlock received = delivery.decoder.get();
        FullBlock block = decoder.completeBlock(received);
        BlockFetcher.verifyBlock(history, block);
        contents.add(
            new Content(
                block,
                block.equals(received) ? delivery.encoded : CompactBlock.encodeLossless(block)));
      }
      return new Verdict(contents, null);
    } catch (InvalidDataException exception) {
      return new Verdict(List.of(), exception);
    }
  }

  private void storeBlocks(
      Peer peer, Map<BlockId, Delivery> deliveries, Verdict verdict, boolean usesOffer) {
    deliveries.keySet().forEach(unverifiedIds::remove);
    unverifiedResponseCount--;
    fetcher.recordChange();
    if (verdict.defect != null) {
      selector.recordFailure(peer);
      if (usesOffer) {
        // The cause can be an own block, or a collision. A response without an offer shows it.
        deliveries.keySet().forEach(id -> fetcher.offers.recordFailure(id.height()));
      } else {
        context.rejectPeerData(peer, "BlockResponse", verdict.defect);
      }
      return;
    }
    int index = 0;
    for (Map.Entry<BlockId, Delivery> delivery : deliveries.entrySet()) {
      BlockId id = delivery.getKey();
      Content content = verdict.contents.get(index++);
      FullBlock block = content.block;
      CompactBlock received = delivery.getValue().encoded;
      if (block.isContentOnly()) {
        fetcher.offers.recordBlock(
            block.getOutcomes().length,
            delivery.getValue().block.getEntryPayload().outcomes().length);
        fetcher.getSignatureGap().addHeight(id.height());
      }
      if (content.encoded == null) {
        store.putBlock(id, block);
      } else {
        store.putBlock(id, block, content.encoded);
      }
      fetcher.onBlockStored(id, received == null ? block.getEncodedLength() : received.getLength());
    }
  }
}
