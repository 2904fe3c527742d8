package org.zinnia.client;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.AccountProof;

/** A bank's accounts at one checkpoint. It holds about 8 bytes for each. */
public final class AccountListing {
  private final int bank;
  private final List<AccountProof> pages = new ArrayList<>();
  private @Nullable Certificate checkpoint;
  private boolean isStale;
  private boolean hasMore = true;

  AccountListing(int bank) {
    this.bank = bank;
  }

  /** Returns the verified accounts by ascending id. */
  public Iterable<AccountProof> getAccounts() {
    return Iterables.concat(Iterables.transform(pages, page -> page.streamPageAccounts().toList()));
  }

  public Certificate getCheckpoint() {
    return Objects.requireNonNull(checkpoint);
  }

  /** The balances include exactly the feed's events up to this height. */
  public long getHeight() {
    return getCheckpoint().statement().getHeight();
  }

  public boolean isStale() {
    return isStale;
  }

  boolean hasMore() {
    return hasMore;
  }

  Wire.ListAccountsRequest createRequest(int knownEpoch) {
    Wire.ListAccountsRequest.Builder request =
        Wire.ListAccountsRequest.newBuilder().setKnownEpoch(knownEpoch);
    if (checkpoint != null) {
      request
          .setCheckpointHeight(checkpoint.statement().getHeight())
          .setStartIndex(
              Ids.getAccountIndex(pages.getLast().page().firstAccountId())
                  + AccountProof.Page.SIZE);
    }
    return request.build();
  }

  /** Returns this listing. Changes nothing if it throws {@link InvalidDataException}. */
  AccountListing addResponse(Wire.ListAccountsResponse response, EpochHistory history) {
    Certificate certificate = AccountReading.verifyCheckpoint(response.getCheckpoint(), history);
    Statement statement = certificate.statement();
    // The keys of a closed epoch can certify any root.
    InvalidDataException.require(
        statement.epoch() == history.getEpoch(),
        "the checkpoint is of the closed epoch %d",
        statement.epoch());
    InvalidDataException.require(
        checkpoint == null || checkpoint.statement().equals(statement),
        "the checkpoint changed during the listing");
    InvalidDataException.require(
        response.getPageProofsCount() > 0 || (checkpoint == null && !response.getHasMore()),
        "the response has no page");
    List<AccountProof> added = new ArrayList<>();
    AccountProof previous = pages.isEmpty() ? null : pages.getLast();
    for (ByteString bytes : response.getPageProofsList()) {
      AccountProof page = WireCodec.decodeValue(bytes, AccountProof::read);
      page.verify(statement.dataDigest());
      InvalidDataException.require(
          Ids.getAccountBank(page.accountId()) == bank
              && (previous == null
                  || (page.chunkIndex() == previous.chunkIndex() + 1
                      && page.chunkCount() == previous.chunkCount()
                      && page.page().firstAccountId() > previous.page().firstAccountId())),
          "the page of account %s is not the next one of bank %d",
          Ids.formatAccountId(page.accountId()),
          bank);
      added.add(page);
      previous = page;
    }
    requireGenesisAccounts(added, response.getHasMore(), history.getGenesis());
    pages.addAll(added);
    checkpoint = certificate;
    isStale |= response.getView().getStale();
    hasMore = response.getHasMore();
    return this;
  }

  /** Pages are consecutive, so only the two ends of the listing can lack one. */
  private void requireGenesisAccounts(List<AccountProof> added, boolean hasMore, Genesis genesis) {
    for (Genesis.AccountRange range : genesis.accounts()) {
      long firstId = range.firstAccountId();
      InvalidDataException.require(
          Ids.getAccountBank(firstId) != bank
              || (!added.isEmpty()
                  && (!pages.isEmpty() || added.getFirst().page().firstAccountId() <= firstId)
                  && (hasMore
                      || firstId + range.count() - added.getLast().page().firstAccountId()
                          <= AccountProof.Page.SIZE)),
          "the listing omits a page of the genesis accounts from %s on",
          Ids.formatAccountId(firstId));
    }
  }
}
