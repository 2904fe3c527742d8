package org.zinnia.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.read.ClosedCheckpointCheck;
import org.zinnia.client.read.QueryRouter;
import org.zinnia.client.read.Staleness;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;

/** Collects the pages of an {@link AccountListing}, and lets other replicas confirm its ends. */
final class AccountLister {
  /** A listing is repeated after an omission, and if a later checkpoint has a new page. */
  private static final int LISTING_ATTEMPT_COUNT = 4;

  private final RuntimeCore runtime;
  private final QueryRouter router;
  private final Staleness staleness;
  private final int bank;

  AccountLister(QueryRouter router, Staleness staleness, int bank) {
    runtime = router.getRuntime();
    this.router = router;
    this.staleness = staleness;
    this.bank = bank;
  }

  AccountListing listProvenAccounts() {
    router.refreshEpochs();
    List<AccountListing.Ends> knownEnds = new ArrayList<>();
    for (int attempt = 0; attempt < LISTING_ATTEMPT_COUNT; attempt++) {
      AccountListing listing = startListing(knownEnds);
      while (listing.hasMore()) {
        router
            .createListingFanOut(listing.createRequest(router.getEpoch()))
            .findAnswer(response -> listing.addResponse(response, runtime.getHistory()));
      }
      knownEnds.addAll(!router.isPinned() ? collectEnds(listing) : List.of());
      if (knownEnds.stream().allMatch(listing::coversEnds)) {
        return listing;
      }
    }
    throw new UnavailableException(
        "other replicas have proved further accounts after each of %d listings"
            .formatted(LISTING_ATTEMPT_COUNT));
  }

  private AccountListing startListing(List<AccountListing.Ends> knownEnds) {
    ClosedCheckpointCheck check = new ClosedCheckpointCheck(router);
    Supplier<AccountListing> listingFactory =
        () -> new AccountListing(bank, runtime.getHistory().getGenesis(), knownEnds, check);
    AccountListing listing =
        staleness.findCurrentAnswer(
            router.createListingFanOut(listingFactory.get().createRequest(router.getEpoch())),
            Wire.ListAccountsResponse::getView,
            response -> listingFactory.get().addResponse(response, runtime.getHistory()),
            AccountListing::getHeight);
    if (!listing.isStale() && staleness.isBelowRequiredHeight(listing.getHeight())) {
      listing.markStale();
    }
    return listing;
  }

  /** The replica of {@code listing} may be the first that has its checkpoint. */
  private List<AccountListing.Ends> collectEnds(AccountListing listing) {
    Committee committee = runtime.getHistory().getCommittee();
    int faultBound = Thresholds.getFaultBound(committee.getSize());
    long deadlineMillis = runtime.getNowMillis() + Caller.CALL_TIMEOUT_MILLIS;
    Wire.ListAccountsRequest request =
        Wire.ListAccountsRequest.newBuilder()
            .setKnownEpoch(router.getEpoch())
            .setOnlyFirstAndLast(true)
            .build();
    while (true) {
      List<AccountListing.Ends> answers =
          router
              .createListingFanOut(request)
              .collectAnswers(
                  response -> listing.verifyEnds(response, runtime.getHistory()),
                  committee.getQuorum());
      if (answers.size() > faultBound) {
        return answers;
      }
      if (runtime.getNowMillis() >= deadlineMillis) {
        throw new UnavailableException(
            "%d replicas have the checkpoint at height %d, and %d must confirm that the list of accounts is complete"
                .formatted(answers.size(), listing.getHeight(), faultBound + 1));
      }
      Uninterruptibles.sleepUninterruptibly(Staleness.CHECKPOINT_POLL_INTERVAL);
    }
  }
}
