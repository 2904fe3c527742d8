package org.zinnia.simulator.invariant;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.zinnia.ledger.api.Account;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;

/** Recomputes the balances of a history of transfers, independently of the ledger module. */
final class LedgerModel {
  private final ClusterOptions options;
  private final Map<Long, Long> balances = new TreeMap<>();

  /** The highest limit that any bank has approved. */
  private final Map<Long, Long> creditLimits = new TreeMap<>();

  private final Set<List<Long>> usedNumbers = new HashSet<>();

  LedgerModel(ClusterOptions options, Genesis genesis) {
    this.options = options;
    for (Genesis.AccountRange range : genesis.accounts()) {
      for (int index = 0; index < range.count(); index++) {
        balances.put(range.firstAccountId() + index, range.balance());
      }
    }
  }

  void applyBlock(FullBlock block) {
    BlockHeader header = block.getHeader();
    block.visitResults(
        (batch, index, outcome, _) -> {
          EntryContent content = batch.getContent(index);
          boolean isFirstUse =
              usedNumbers.add(List.of((long) content.gatewayId(), content.sequence()));
          if (content.operation() instanceof Operation.ApproveCreditLimit approval) {
            creditLimits.merge(approval.accountId(), approval.creditLimit(), Math::max);
          }
          boolean isCorrect =
              !(content.operation() instanceof Operation.Transfer transfer)
                  || applyTransfer(transfer, outcome, header.hasFlag(BlockHeader.REPLAY));
          Invariant.LEDGER_IS_CORRECT.check(
              options,
              isFirstUse && isCorrect,
              () ->
                  "%s has outcome=%s at height=%d with isFirstUse=%b and balances=%s"
                      .formatted(content, outcome, header.height(), isFirstUse, balances));
        });
  }

  void checkBalances(Host host) {
    balances.forEach(
        (accountId, balance) -> {
          Account account = host.getReplica().readAccount(accountId).account();
          Invariant.LEDGER_IS_CORRECT.check(
              options,
              account != null && account.balance() == balance,
              () -> "%s reads %s, expected balance=%d".formatted(host, account, balance));
        });
  }

  /** A replay repeats an earlier rejection even if the funds now suffice. */
  private boolean applyTransfer(Operation.Transfer transfer, Outcome outcome, boolean isReplay) {
    long balance = balances.getOrDefault(transfer.debitAccount(), 0L);
    boolean hasFunds = balance >= transfer.amount();
    if (outcome != Outcome.APPLIED) {
      return outcome != Outcome.REJECTED_INSUFFICIENT_FUNDS || isReplay || !hasFunds;
    }
    balances.merge(transfer.debitAccount(), -transfer.amount(), Long::sum);
    balances.merge(transfer.creditAccount(), transfer.amount(), Long::sum);
    return balance + creditLimits.getOrDefault(transfer.debitAccount(), 0L) >= transfer.amount();
  }
}
