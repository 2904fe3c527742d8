package org.zinnia.node.gateway.query;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.receipt.BlockTimes;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.PastAccounts;

/** The reads that a statement needs besides the feed. They run on query threads. */
public final class StatementQueries {
  private static final int MAXIMUM_PAGE_COUNT = 256;

  private final ReplicaViews views;
  private final ChainAccess chain;

  /** A listing can outlast its checkpoint. The values are soft, so callers cannot fill the heap. */
  private final Cache<Long, CertifiedSnapshot> listedCheckpoints =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(4)
          .expireAfterAccess(Duration.ofSeconds(30))
          .softValues()
          .build();

  public StatementQueries(ReplicaViews views, ChainAccess chain) {
    this.views = views;
    this.chain = chain;
  }

  public Wire.ListAccountsResponse listAccounts(
      Wire.ListAccountsRequest request, Principal principal) {
    ChainHead head = views.getReadableHead();
    CertifiedSnapshot checkpoint = StateQueries.requireCheckpoint(head);
    long height = request.getCheckpointHeight();
    if (height != 0 && height != checkpoint.snapshot().getHeight()) {
      checkpoint = listedCheckpoints.getIfPresent(height);
      if (checkpoint == null) {
        throw new DataUnavailableException(
            "the replica does not hold the checkpoint at height " + height + " any more");
      }
    }
    int bank = principal.getBank();
    LedgerSnapshot snapshot = checkpoint.snapshot();
    List<Long> pageIds =
        snapshot.listPageIds(
            Ids.createAccountId(bank, request.getStartIndex()), Ids.createAccountId(bank + 1, 0));
    if (request.getOnlyFirstAndLast() && pageIds.size() > 2) {
      pageIds = List.of(pageIds.getFirst(), pageIds.getLast());
    }
    boolean hasMore = pageIds.size() > MAXIMUM_PAGE_COUNT;
    if (hasMore) {
      listedCheckpoints.put(snapshot.getHeight(), checkpoint);
    }
    return Wire.ListAccountsResponse.newBuilder()
        .setView(views.createView(head, request.getKnownEpoch()))
        .addAllPageProofs(
            WireCodec.encodeValues(
                pageIds.stream().limit(MAXIMUM_PAGE_COUNT).map(snapshot::provePage).toList()))
        .setCheckpoint(WireCodec.encodeValue(checkpoint.checkpoint()))
        .setHasMore(hasMore)
        .build();
  }

  public Wire.ListPastAccountsResponse listPastAccounts(
      Wire.ListPastAccountsRequest request, Principal principal) {
    InvalidDataException.require(
        request.getPageLimit() >= 1 && request.getPageLimit() <= PastAccounts.MAXIMUM_PAGE_COUNT,
        "page_limit is %s, expected 1 to %d",
        Integer.toUnsignedString(request.getPageLimit()),
        PastAccounts.MAXIMUM_PAGE_COUNT);
    Wire.ListPastAccountsResponse.Builder response =
        Wire.ListPastAccountsResponse.newBuilder()
            .setView(views.createView(views.getReadableHead(), request.getKnownEpoch()));
    PastAccounts accounts =
        chain
            .getStore()
            .findPastAccounts(
                request.getMinimumHeight(),
                Ids.createAccountId(principal.getBank(), request.getStartIndex()),
                Ids.createAccountId(principal.getBank() + 1, 0),
                request.getPageLimit());
    if (accounts != null) {
      response.setHeight(accounts.height()).addAllPages(WireCodec.encodeValues(accounts.pages()));
    }
    return response.build();
  }

  public Wire.GetBlockProofResponse getBlockProof(Wire.GetBlockProofRequest request) {
    ChainHead head = views.getReadableHead();
    ChainReader reader = chain.createReader(head);
    long height = request.getHeight();
    long maximumHeight = reader.getFinalHeight();
    if (request.getSelectsUpgradeBlock()) {
      height = findUpgradeHeight(maximumHeight);
      maximumHeight = reader.getReadableHeight();
    } else if (request.hasNotBeforeMillis()) {
      height =
          BlockTimes.findFirstHeight(
              request.getNotBeforeMillis(),
              Math.max(1, chain.getStore().getLowestHeight()),
              reader.getFinalHeight(),
              head.history().getRecords().stream()
                  .map(record -> record.decision().winner().height())
                  .toList(),
              candidate -> readHeader(candidate).timestampMillis());
    }
    Wire.GetBlockProofResponse.Builder response =
        Wire.GetBlockProofResponse.newBuilder()
            .setView(views.createView(head, request.getKnownEpoch()));
    if (height >= 1 && height <= maximumHeight) {
      response.setBlockProof(WireCodec.encodeValue(reader.readBlockProof(readHeader(height))));
      if ((request.hasNotBeforeMillis() || request.getSelectsUpgradeBlock()) && height > 1) {
        response.setParentProof(
            WireCodec.encodeValue(reader.readBlockProof(readHeader(height - 1))));
      }
    }
    return response.build();
  }

  /** Returns 1 unless a legacy block has a successor of version 4 up to {@code finalHeight}. */
  private long findUpgradeHeight(long finalHeight) {
    if (finalHeight < 2 || !readHeader(1).isLegacy() || readHeader(finalHeight).isLegacy()) {
      return 1;
    }
    long legacyHeight = 1;
    long upgradedHeight = finalHeight;
    while (upgradedHeight - legacyHeight > 1) {
      long middleHeight = (legacyHeight + upgradedHeight) >>> 1;
      if (readHeader(middleHeight).isLegacy()) {
        legacyHeight = middleHeight;
      } else {
        upgradedHeight = middleHeight;
      }
    }
    return upgradedHeight;
  }

  private BlockHeader readHeader(long height) {
    BlockId id = chain.getStore().getCommittedId(height);
    BlockHeader header = id == null ? null : chain.getStore().getHeader(id);
    if (header == null) {
      throw new DataUnavailableException(
          "the replica does not hold the block at height " + height + " yet");
    }
    return header;
  }
}
