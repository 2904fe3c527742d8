package org.zinnia.client.read;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Accepts the checkpoint of a closed epoch that a quorum of the newest committee names as its last.
 * The keys of a closed epoch can certify any root. It asks once, at the first test, and blocks.
 */
public final class ClosedCheckpointCheck implements Predicate<Statement> {
  private final Supplier<List<Statement>> confirmed;

  public ClosedCheckpointCheck(QueryRouter router) {
    confirmed = Suppliers.memoize(() -> collectConfirmed(router.createUnpinnedRouter()));
  }

  @Override
  public boolean test(Statement checkpoint) {
    return confirmed.get().contains(checkpoint);
  }

  private static List<Statement> collectConfirmed(QueryRouter router) {
    int epoch = router.getEpoch();
    Multiset<Statement> names = HashMultiset.create();
    return router
        .createListingFanOut(
            Wire.ListAccountsRequest.newBuilder()
                .setKnownEpoch(epoch)
                .setOnlyFirstAndLast(true)
                .build())
        .collectAnswers(
            response -> {
              EpochHistory history = router.getRuntime().getHistory();
              Statement statement =
                  AccountReading.verifyCheckpoint(response.getCheckpoint(), history).statement();
              names.add(statement);
              // The seats of an epoch that has closed meanwhile confirm nothing.
              return history.getEpoch() == epoch
                      && names.count(statement) >= history.getCommittee().getQuorum()
                  ? statement
                  : null;
            },
            1);
  }
}
