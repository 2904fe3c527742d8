package org.zinnia.testbed.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.testbed.record.ChainExport;

/** Compares the chains of the running honest replicas by block id. */
final class HistoryCheck {
  private final NavigableMap<Integer, ChainExport> chains = new TreeMap<>();
  private final Verdicts verdicts;
  private final int referenceReplica;

  HistoryCheck(CheckInput input, BankSet runningReplicas, Verdicts verdicts) throws IOException {
    this.verdicts = verdicts;
    for (int replica : runningReplicas.toArray()) {
      Path file = input.records().getChainFile(replica);
      if (Files.exists(file)) {
        chains.put(replica, ChainExport.readFile(file));
      } else {
        verdicts.addViolation(
            Promise.HISTORY_IS_IDENTICAL, "replica " + replica + " exported no history");
      }
    }
    referenceReplica =
        chains.keySet().stream()
            .filter(replica -> Files.exists(input.records().getBlockFile(replica)))
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidDataException(
                        input.records().directory()
                            + " has no block export of a running honest replica; running: "
                            + runningReplicas));
    BlockId genesisId = input.genesisHistory().getStartHeader(0).computeId();
    chains.forEach(
        (replica, chain) -> {
          checkLinks(replica, chain, genesisId, input.shape().getHistoryHeight());
          checkAgreement(replica, chain);
        });
  }

  /** Returns the replica whose entries are replayed. */
  int getReferenceReplica() {
    return referenceReplica;
  }

  ChainExport getReferenceChain() {
    return Objects.requireNonNull(chains.get(referenceReplica));
  }

  Map<Integer, ChainExport> getChains() {
    return chains;
  }

  /** Returns the first epoch for which two replicas hold different decisions, or -1. */
  int findEpochWithTwoSuccessors() {
    List<Digest> reference = listDecisions(getReferenceChain());
    List<List<Digest>> others = chains.values().stream().map(HistoryCheck::listDecisions).toList();
    for (int epoch = 0; epoch < reference.size(); epoch++) {
      for (List<Digest> decisions : others) {
        if (epoch < decisions.size() && !decisions.get(epoch).equals(reference.get(epoch))) {
          return epoch;
        }
      }
    }
    return -1;
  }

  /** Tips differ by the empty blocks that were in flight, but each must cover the last transfer. */
  void checkTips(long lastTransferHeight) {
    chains.forEach(
        (replica, chain) ->
            verdicts.checkCase(
                Promise.HISTORY_IS_IDENTICAL,
                chain.getTipHeight() >= lastTransferHeight,
                () ->
                    "replica %d ends at height %d, below the last transfer at height %d"
                        .formatted(replica, chain.getTipHeight(), lastTransferHeight)));
  }

  private void checkLinks(int replica, ChainExport chain, BlockId genesisId, long historyHeight) {
    List<ChainExport.Link> links = chain.links();
    long firstHeight = links.isEmpty() ? 0 : links.getFirst().id().height();
    boolean hasStart =
        chain.containsBlock(genesisId) || (firstHeight > 0 && firstHeight == historyHeight);
    long gapHeight = hasStart ? firstHeight + ChainExport.countConnectedLinks(links) : 0;
    verdicts.checkUnconditionalCase(
        Promise.HISTORY_IS_IDENTICAL,
        hasStart && gapHeight == firstHeight + links.size(),
        () -> "the history of replica " + replica + " has a gap at height " + gapHeight);
  }

  private void checkAgreement(int replica, ChainExport chain) {
    ChainExport longest =
        Collections.max(chains.values(), Comparator.comparingLong(ChainExport::getTipHeight));
    Optional<BlockId> difference =
        chain.links().stream()
            .map(ChainExport.Link::id)
            .filter(id -> !longest.containsBlock(id))
            .findFirst();
    verdicts.checkCase(
        Promise.HISTORY_IS_IDENTICAL,
        difference.isEmpty(),
        () ->
            "replica %d differs from the longest history at height %d"
                .formatted(replica, difference.orElseThrow().height()));
    verdicts.checkCase(
        Promise.HISTORY_IS_IDENTICAL,
        listDecisions(chain).equals(listDecisions(getReferenceChain())),
        () -> "replicas " + replica + " and " + referenceReplica + " hold different epoch records");
  }

  private static List<Digest> listDecisions(ChainExport chain) {
    return chain.epochRecords().stream().map(record -> record.decision().computeDigest()).toList();
  }
}
