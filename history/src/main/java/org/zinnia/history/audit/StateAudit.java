package org.zinnia.history.audit;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.incident.IncidentAnalysis;
import org.zinnia.history.incident.Reversal;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Says what the ledger state of a bundle shows. No path authenticates a state root, so the keys of
 * a closed epoch can certify any state.
 */
final class StateAudit {
  private final LedgerSnapshot state;
  private final @Nullable Certificate checkpoint;
  private final EpochHistory history;

  /** Null unless {@link #state} is certified by a closed epoch. */
  private final @Nullable LedgerSnapshot genesisState;

  private boolean hasUnconfirmedCurrency;

  /**
   * {@code checkpoint} is the verified certificate of {@code state}, or null for the genesis state.
   */
  StateAudit(LedgerSnapshot state, @Nullable Certificate checkpoint, EpochHistory history) {
    this.state = state;
    this.checkpoint = checkpoint;
    this.history = history;
    boolean isClosed = checkpoint != null && checkpoint.statement().epoch() < history.getEpoch();
    genesisState = isClosed ? IncidentAnalysis.selectState(null, history) : null;
  }

  /** Notes whether the currency of a net change rests only on a closed epoch's state. */
  void checkCurrencies(Reversal reversal) {
    if (reversal.direction() != 0
        && reversal.getContent().operation() instanceof Operation.Transfer transfer) {
      hasUnconfirmedCurrency |= !isConfirmedCurrency(transfer, reversal.currency());
    }
  }

  boolean hasUnconfirmedCurrency() {
    return hasUnconfirmedCurrency;
  }

  /** Returns the finding on the total of the balances, or throws if it has changed. */
  String verifyBalances(BlockHeader replayEnd) {
    List<String> currencies = CurrencyAudit.verifyBalances(state, history.getGenesis());
    if (checkpoint == null || state.getHeight() < replayEnd.height()) {
      return "The total of the balances is not checked: the bundle has no state from after the replay.";
    }
    return genesisState == null
        ? "At height %d the balances in each of %s have the same total as in the genesis."
            .formatted(state.getHeight(), currencies)
        : "The total of the balances is not checked: the bundle's state is certified in epoch %d, which is closed."
            .formatted(checkpoint.statement().epoch());
  }

  /** An applied transfer has one currency, so the genesis need give that of only one account. */
  private boolean isConfirmedCurrency(Operation.Transfer transfer, int currency) {
    return genesisState == null
        || (listCurrencies(genesisState, transfer).equals(List.of(currency))
            && listCurrencies(state, transfer).equals(List.of(currency)));
  }

  private static List<Integer> listCurrencies(
      LedgerSnapshot snapshot, Operation.Transfer transfer) {
    return Stream.of(transfer.debitAccount(), transfer.creditAccount())
        .flatMap(accountId -> Stream.ofNullable(snapshot.getAccount(accountId)))
        .map(Account::currency)
        .distinct()
        .toList();
  }
}
