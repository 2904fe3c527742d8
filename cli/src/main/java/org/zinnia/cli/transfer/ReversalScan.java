package org.zinnia.cli.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.EventFeed;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.ReversalProof;

/** Reads the reverted entries that concern the caller's bank, until a majority confirms them. */
record ReversalScan(
    ClientRuntime runtime,
    CallerOptions caller,
    QueryClient client,
    Consumer<String> printProgress) {
  interface ProofVisitor {
    void visitProof(ReversalProof proof) throws IOException;
  }

  /**
   * Passes each reverted entry once to {@code visitor}, and returns whether the list is complete.
   *
   * @param filterFactory is called for each replica. Its filter sees all proofs of that replica's
   *     feed in order, which include the openings of accounts.
   */
  boolean visitReversals(Supplier<Predicate<ReversalProof>> filterFactory, ProofVisitor visitor)
      throws IOException, InterruptedException {
    ReversalTally tally = new ReversalTally(caller.countMajority(runtime));
    List<Integer> banks = caller.listReplicas(runtime);
    List<RuntimeException> failures = new ArrayList<>();
    boolean isOwnListIncomplete = false;
    for (int index = 0; index < banks.size() && !tally.isComplete(); index++) {
      int bank = banks.get(index);
      Predicate<ReversalProof> filter = filterFactory.get();
      ProofVisitor replicaVisitor =
          proof -> {
            if (filter.test(proof) && tally.addProof(bank, proof, runtime.getHistory())) {
              visitor.visitProof(proof);
            }
          };
      try {
        if (visitProofs(client.atBank(bank), replicaVisitor)) {
          tally.completeList(bank);
        } else {
          isOwnListIncomplete |= bank == Ids.getGatewayBank(caller.getGatewayId());
        }
      } catch (UnavailableException | CommandException exception) {
        failures.add(exception);
      }
    }
    if (failures.size() == banks.size()) {
      throw failures.getFirst();
    }
    return tally.isComplete() && !isOwnListIncomplete;
  }

  /**
   * Returns whether the replica's list is complete. A final feed has only the reverted entries and
   * the openings, and delivers them before its first block.
   */
  private boolean visitProofs(QueryClient replica, ProofVisitor visitor)
      throws IOException, InterruptedException {
    ThrottledProgress progress = new ThrottledProgress(printProgress);
    long proofCount = 0;
    try (FeedScan feed = new FeedScan(replica.watchEventsWithOpenings(), 0)) {
      EventFeed.Batch batch;
      do {
        batch = feed.readBatch();
        if (feed.isReplicaStale()) {
          throw new CommandException(
              ExitCodes.UNAVAILABLE,
              "the replica has not finished its epoch change, or is cut off; repeat the command when it is ACTIVE");
        }
        for (ReversalProof proof : batch.reversals()) {
          try {
            visitor.visitProof(proof);
          } catch (UnavailableException | CommandException exception) {
            // This is no failure of the replica, and the next one's list would not repeat the
            // entry.
            throw new IOException(exception.getMessage(), exception);
          }
        }
        proofCount += batch.reversals().size();
        progress.accept("Read " + proofCount + " proofs from replica " + batch.replicaBank());
      } while (batch.hasMoreReversals() && batch.completeHeight() == 0);
      return !batch.hasMoreReversals();
    }
  }
}
