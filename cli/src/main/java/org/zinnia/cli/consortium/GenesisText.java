package org.zinnia.cli.consortium;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.document.Findings;
import org.zinnia.protocol.document.ProposalText;
import org.zinnia.protocol.entry.Ids;

/** Says in plain language what a bank approves by signing a genesis. */
public record GenesisText(Genesis genesis) {
  /** Lists every bank, and for {@code detailedBank} also the key of each gateway. */
  public List<String> listSentences(int detailedBank) {
    int size = genesis.members().size();
    List<String> lines = new ArrayList<>();
    lines.add(
        "Genesis \"%s\", chain id %s.".formatted(genesis.name(), genesis.computeChainId().toHex()));
    lines.add(
        "%d banks. It needs %d replicas to commit and tolerates %d faulty."
            .formatted(size, Thresholds.getQuorum(size), Thresholds.getFaultBound(size)));
    int toleratedStopCount = size - Thresholds.getSupermajority(size);
    lines.add(
        "Finality and recovery need %d replicas, so %s."
            .formatted(
                Thresholds.getSupermajority(size),
                toleratedStopCount == 0
                    ? "one stopped replica stops both"
                    : toleratedStopCount + 1 + " stopped replicas stop both"));
    lines.add(ProposalText.describeRetention(genesis.getRetention()));
    for (int bank = 0; bank < size; bank++) {
      describeBank(bank, bank == detailedBank, lines);
    }
    lines.add("All banks:");
    describeAccounts(genesis.accounts(), lines);
    return lines;
  }

  private void describeBank(int bank, boolean isDetailed, List<String> lines) {
    Member member = genesis.members().get(bank);
    List<Genesis.Gateway> gateways =
        genesis.gateways().stream()
            .filter(gateway -> Ids.getGatewayBank(gateway.gatewayId()) == bank)
            .toList();
    lines.add(
        "Bank %d: %s (%s), admin key %s, gateways: %d"
            .formatted(
                bank, member.name(), member.bic(), member.adminKey().toHex(), gateways.size()));
    if (isDetailed) {
      gateways.forEach(
          gateway ->
              lines.add(
                  "  gateway %s can debit these accounts with key %s"
                      .formatted(Ids.formatGatewayId(gateway.gatewayId()), gateway.key().toHex())));
    }
    describeAccounts(
        genesis.accounts().stream()
            .filter(range -> Ids.getAccountBank(range.firstAccountId()) == bank)
            .toList(),
        lines);
  }

  private static void describeAccounts(List<Genesis.AccountRange> accounts, List<String> lines) {
    accounts.stream()
        .collect(
            Collectors.groupingBy(
                Genesis.AccountRange::currency, TreeMap::new, Collectors.toList()))
        .forEach(
            (currency, ranges) ->
                lines.add(
                    "  accounts: %d, total balance %s, total credit limit %s"
                        .formatted(
                            sumValues(ranges, _ -> 1),
                            Findings.describeAmount(
                                sumValues(ranges, Genesis.AccountRange::balance), currency),
                            Findings.describeAmount(
                                sumValues(ranges, Genesis.AccountRange::creditLimit), currency))));
  }

  private static BigInteger sumValues(
      List<Genesis.AccountRange> ranges, ToLongFunction<Genesis.AccountRange> value) {
    return ranges.stream()
        .map(
            range ->
                BigInteger.valueOf(value.applyAsLong(range))
                    .multiply(BigInteger.valueOf(range.count())))
        .reduce(BigInteger.ZERO, BigInteger::add);
  }
}
