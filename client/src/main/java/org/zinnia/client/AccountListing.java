package org.zinnia.client;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.read.AccountReading;
import org.zinnia.client.read.Staleness;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.AccountProof;

/** A bank's accounts at one checkpoint. It holds about 8 bytes for each. */
public final class AccountListing {
  /** The first and the last page that a replica has at its checkpoint, by their first ids. */
  record Ends(List<Long> pageIds) {}

  private final int bank;
  private final Predicate<Statement> closedCheckpointCheck;

  /** The listing must have the pages of these accounts. An account is never closed. */
  private final NavigableSet<Long> requiredIds = new TreeSet<>();

  private final List<AccountProof> pages = new ArrayList<>();
  private @Nullable Certificate checkpoint;
  private boolean isStale;
  private boolean hasMore = true;

  AccountListing(
      int bank, Genesis genesis, List<Ends> knownEnds, Predicate<Statement> closedCheckpointCheck) {
    this.closedCheckpointCheck = closedCheckpointCheck;
    this.bank = bank;
    for (Genesis.AccountRange range : genesis.accounts()) {
      if (Ids.getAccountBank(range.firstAccountId()) == bank) {
        requiredIds.add(range.firstAccountId());
        requiredIds.add(range.firstAccountId() + range.count() - 1);
      }
    }
    knownEnds.forEach(ends -> requiredIds.addAll(ends.pageIds));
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

  void markStale() {
    isStale = true;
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
    Certificate certificate = verifyCheckpoint(response, history);
    Statement statement = certificate.statement();
    InvalidDataException.require(
        checkpoint == null || checkpoint.statement().equals(statement),
        "the checkpoint changed during the listing");
    InvalidDataException.require(
        response.getPageProofsCount() > 0 || (checkpoint == null && !response.getHasMore()),
        "the response has no page");
    List<AccountProof> added = new ArrayList<>();
    AccountProof previous = pages.isEmpty() ? null : pages.getLast();
    for (ByteString bytes : response.getPageProofsList()) {
      AccountProof page = verifyPage(bytes, statement);
      InvalidDataException.require(
          (previous == null
              || (page.chunkIndex() == previous.chunkIndex() + 1
                  && page.chunkCount() == previous.chunkCount()
                  && page.page().firstAccountId() > previous.page().firstAccountId())),
          "the page of account %s is not the next one of bank %d",
          Ids.formatAccountId(page.accountId()),
          bank);
      added.add(page);
      previous = page;
    }
    // Pages are consecutive, so only the two ends of the listing can lack one.
    if (!requiredIds.isEmpty()) {
      requirePage(
          requiredIds.first(), !pages.isEmpty() || startsAtOrBelow(added, requiredIds.first()));
      requirePage(
          requiredIds.last(),
          response.getHasMore() || (previous != null && requiredIds.last() < getEndId(previous)));
    }
    pages.addAll(added);
    checkpoint = certificate;
    isStale |= Staleness.isCheckpointStale(response.getView(), statement, history);
    hasMore = response.getHasMore();
    return this;
  }

  /** Returns null if the checkpoint of {@code response} precedes that of this listing. */
  @Nullable Ends verifyEnds(Wire.ListAccountsResponse response, EpochHistory history) {
    Statement statement = verifyCheckpoint(response, history).statement();
    InvalidDataException.require(
        response.getPageProofsCount() <= 2,
        "the response has %d pages, expected at most 2",
        response.getPageProofsCount());
    List<Long> pageIds =
        response.getPageProofsList().stream()
            .map(bytes -> verifyPage(bytes, statement).page().firstAccountId())
            .toList();
    return statement.getHeight() < getHeight() ? null : new Ends(pageIds);
  }

  boolean coversEnds(Ends ends) {
    return ends.pageIds.stream()
        .allMatch(id -> startsAtOrBelow(pages, id) && id < getEndId(pages.getLast()));
  }

  private static boolean startsAtOrBelow(List<AccountProof> pages, long accountId) {
    return !pages.isEmpty() && pages.getFirst().page().firstAccountId() <= accountId;
  }

  private static long getEndId(AccountProof proof) {
    return proof.page().firstAccountId() + AccountProof.Page.SIZE;
  }

  private static void requirePage(long accountId, boolean isListed) {
    InvalidDataException.require(
        isListed, "the listing omits the page of account %s", Ids.formatAccountId(accountId));
  }

  private Certificate verifyCheckpoint(Wire.ListAccountsResponse response, EpochHistory history) {
    Certificate certificate = AccountReading.verifyCheckpoint(response.getCheckpoint(), history);
    int epoch = certificate.statement().epoch();

    InvalidDataException.require(
        epoch == history.getEpoch() || closedCheckpointCheck.test(certificate.statement()),
        "the checkpoint is of the closed epoch %d, and no quorum names it",
        epoch);
    return certificate;
  }

  private AccountProof verifyPage(ByteString bytes, Statement checkpointStatement) {
    AccountProof page = WireCodec.decodeValue(bytes, AccountProof::read);
    page.verify(checkpointStatement.dataDigest());
    InvalidDataException.require(
        Ids.getAccountBank(page.accountId()) == bank,
        "the page of account %s is not the next one of bank %d",
        Ids.formatAccountId(page.accountId()),
        bank);
    return page;
  }
}
