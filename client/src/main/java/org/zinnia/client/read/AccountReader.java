package org.zinnia.client.read;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.QueryClient.ProvenAccount;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.PastAccounts;

/** Reads single accounts, with or without a proof. Thread-safe. */
public final class AccountReader {
  private final RuntimeCore runtime;
  private final QueryRouter router;
  private final Staleness staleness;

  public AccountReader(QueryRouter router, Staleness staleness) {
    runtime = router.getRuntime();
    this.router = router;
    this.staleness = staleness;
  }

  public Wire.GetAccountResponse getAccount(long accountId) {
    Wire.GetAccountResponse response =
        Objects.requireNonNull(
            router.createAccountFanOut(accountId, false).findAnswer(answer -> answer));
    return response.toBuilder().setView(staleness.markTip(response.getView())).build();
  }

  public @Nullable ProvenAccount getProvenAccount(long accountId) {
    Function<Wire.GetAccountResponse, @Nullable AccountReading> verifier =
        response -> AccountReading.verifyResponse(response, accountId, runtime.getHistory());
    AccountReading first =
        staleness.findAnswerOrAbsence(
            router.createAccountFanOut(accountId, true),
            Wire.GetAccountResponse::getView,
            verifier,
            "account " + Ids.formatAccountId(accountId));
    if (first == null) {
      return null;
    }
    if (!first.isOfClosedEpoch(runtime.getHistory())
        && staleness.isCurrent(first.view(), first.checkpoint().statement().getHeight())) {
      return markOutdated(first.toProvenAccount(runtime.getHistory()));
    }
    List<AccountReading> readings =
        router.createUnpinnedRouter().createAccountFanOut(accountId, true).collectAnswers(verifier);
    List<AccountReading> candidates = new ArrayList<>(List.of(first));
    candidates.addAll(!router.isPinned() ? readings : List.of());
    EpochHistory history = runtime.getHistory();
    AccountReading highest = AccountReading.selectHighest(candidates, readings, history);
    if (highest == null) {
      throw new UnavailableException(
          "the checkpoint is of a closed epoch, and too few replicas of epoch %d confirm it"
              .formatted(history.getEpoch()));
    }
    return markOutdated(highest.toProvenAccount(history));
  }

  /** See {@link org.zinnia.client.QueryClient#findPastAccounts}. */
  public @Nullable PastAccounts findPastAccounts(long minimumHeight, long startId, int pageLimit) {
    return router
        .createPastListingFanOut(
            Wire.ListPastAccountsRequest.newBuilder()
                .setMinimumHeight(minimumHeight)
                .setStartIndex(Ids.getAccountIndex(startId))
                .setPageLimit(pageLimit))
        .findAnswer(
            response -> {
              if (response.getHeight() == 0) {
                return null;
              }
              InvalidDataException.require(
                  response.getHeight() >= minimumHeight && response.getPagesCount() <= pageLimit,
                  "the response is below minimumHeight=%d, or exceeds pageLimit=%d",
                  minimumHeight,
                  pageLimit);
              List<AccountProof.Page> pages = new ArrayList<>();
              for (ByteString bytes : response.getPagesList()) {
                AccountProof.Page page = WireCodec.decodeValue(bytes, AccountProof.Page::read);
                InvalidDataException.require(
                    page.firstAccountId()
                        > (pages.isEmpty() ? startId - 1 : pages.getLast().firstAccountId()),
                    "the pages do not ascend from account %s",
                    Ids.formatAccountId(startId));
                pages.add(page);
              }
              return new PastAccounts(response.getHeight(), pages);
            });
  }

  private ProvenAccount markOutdated(ProvenAccount account) {
    return !account.isStale()
            && staleness.isBelowRequiredHeight(account.checkpoint().statement().getHeight())
        ? new ProvenAccount(account.proof(), account.checkpoint(), true)
        : account;
  }
}
