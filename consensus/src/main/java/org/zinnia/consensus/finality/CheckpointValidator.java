package org.zinnia.consensus.finality;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.chain.Executor;
import org.zinnia.consensus.chain.StateRebuilder;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;

/**
 * Computes the state of a certified checkpoint again: to decide a closed epoch's certificate that
 * no quorum confirms, or because the certificate has arrived after that state has left the memory.
 */
final class CheckpointValidator {
  /** An evicted statement is computed again. */
  private static final int MAXIMUM_STATEMENT_COUNT = 65_536;

  private final ReplicaContext context;
  private final StateRebuilder rebuilder;
  private final Consumer<CertifiedSnapshot> onValidated;
  private final Map<BlockId, Statement> trueStatements = new BoundedMap<>(MAXIMUM_STATEMENT_COUNT);
  private List<Certificate> undecided = List.of();
  private long startMillis = Long.MAX_VALUE;

  CheckpointValidator(
      ReplicaContext context,
      Executor executor,
      BlockFetcher fetcher,
      Consumer<CertifiedSnapshot> onValidated) {
    this.context = context;
    this.onValidated = onValidated;
    rebuilder = new StateRebuilder(context, executor, fetcher, this::compareState);
  }

  boolean isRefuted(Statement confirmation) {
    Statement expected = trueStatements.get(confirmation.getBlockId());
    return expected != null && !expected.equals(confirmation);
  }

  /** The ledger's copy may have executed a displaced block. */
  void onRolledBack() {
    rebuilder.discardLedger();
  }

  /**
   * Call this periodically.
   *
   * @param certificates verified, of committed checkpoint blocks above {@code held}
   */
  void runTimers(List<Certificate> certificates, @Nullable CertifiedSnapshot held) {
    undecided = certificates;
    long nowMillis = context.getTimeMillis();
    if (undecided.isEmpty()) {
      startMillis = Long.MAX_VALUE;
      if (held != null && held.snapshot().getEpoch() == context.getEpoch()) {
        rebuilder.discardLedger();
        trueStatements.clear();
      }
      return;
    }
    // In a recovery, the state's hash or the statuses of a quorum usually arrive within this time.
    startMillis = Math.min(startMillis, nowMillis + context.getTimeouts().getResendMillis());
    if (nowMillis >= startMillis || rebuilder.hasLedger()) {
      rebuilder.advanceToHeight(
          undecided.stream()
              .map(certificate -> certificate.getRank().height())
              .min(Comparator.naturalOrder())
              .orElseThrow(),
          held);
    }
  }

  private void compareState(BlockHeader header, LedgerSnapshot snapshot) {
    BlockId id = header.computeId();
    if (!Branch.isCommitted(context.getStore(), id)) {
      rebuilder.discardLedger();
      return;
    }
    Statement expected =
        Statement.forAttestation(header.epoch(), id, snapshot.getStateRoot())
            .withKind(StatementKind.CONFIRM);
    trueStatements.put(id, expected);
    undecided.stream()
        .filter(
            certificate ->
                header.epoch() == context.getEpoch()
                    // The receiver takes another root in the current epoch for a divergence.
                    ? certificate.statement().epoch() == header.epoch()
                        && certificate.getBlockId().equals(id)
                    : certificate.statement().equals(expected))
        .findFirst()
        .ifPresent(certificate -> onValidated.accept(new CertifiedSnapshot(certificate, snapshot)));
  }
}
