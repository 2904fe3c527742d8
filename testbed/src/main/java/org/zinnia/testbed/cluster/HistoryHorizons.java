package org.zinnia.testbed.cluster;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.zinnia.ledger.Ledger;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.entry.Horizon;

/** The horizon after each block of a generated history, as the ledger computes it. */
final class HistoryHorizons {
  private record Window(Horizon horizon, long forgottenHeight) {}

  private final NavigableMap<Long, Window> windowsByFirstHeight = new TreeMap<>();

  /** {@code skipBlocks} advances a ledger to a height. */
  HistoryHorizons(Genesis genesis, long lastHeight, ObjLongConsumer<Ledger> skipBlocks) {
    // The horizon depends on no gateway and no account.
    Genesis empty =
        new Genesis(genesis.name(), genesis.members(), List.of(), List.of(), genesis.retention());
    Ledger ledger =
        Ledger.fromGenesis(
            empty, new CertificateVerifier(empty.computeChainId(), LibraryVerifier.INSTANCE));
    windowsByFirstHeight.put(0L, new Window(Horizon.ZERO, 0));
    for (long height = 1; height <= lastHeight; height++) {
      skipBlocks.accept(ledger, height);
      if (!ledger.getHorizon().equals(getHorizon(height))) {
        windowsByFirstHeight.put(
            height, new Window(ledger.getHorizon(), ledger.getForgottenHeight()));
      }
    }
  }

  Horizon getHorizon(long height) {
    return getWindow(height).horizon;
  }

  long getForgottenHeight(long height) {
    return getWindow(height).forgottenHeight;
  }

  private Window getWindow(long height) {
    return Objects.requireNonNull(windowsByFirstHeight.floorEntry(height)).getValue();
  }
}
