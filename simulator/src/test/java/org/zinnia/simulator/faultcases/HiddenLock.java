package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/**
 * An empty block whose prepare certificate only {@code voters} hold. They have commit-voted it, and
 * they are isolated from the other replicas, which will therefore abandon it.
 *
 * @param parent the uncertified parent of {@code block}, which holds {@link #TRANSFER}; or null
 */
record HiddenLock(
    ScriptedCluster script, BankSet voters, @Nullable BlockHeader parent, BlockHeader block) {
  static final EntryContent TRANSFER = Entries.createTransfer(Ids.createGatewayId(0, 1), 0, 1, 10);

  /** {@code script} has not run yet, and the leader of view 1 is not among {@code voters}. */
  static HiddenLock createLock(ScriptedCluster script, BankSet voters, boolean hasTransfer) {
    return createLock(script, voters, hasTransfer ? List.of(TRANSFER) : List.of());
  }

  /** The parent of the locked block holds {@code entries}, unless there are none. */
  static HiddenLock createLock(ScriptedCluster script, BankSet voters, List<EntryContent> entries) {
    return createBlock(
        script,
        voters,
        entries,
        lock -> script.runUntil(() -> lock.listCommitVotes().size() == voters.size()));
  }

  /** Like {@link #createLock} without a transfer, for voters that may withhold the commit vote. */
  static HiddenLock createPreparedBlock(ScriptedCluster script, BankSet voters) {
    return createBlock(script, voters, List.of(), _ -> script.simulation.runFor(1_000));
  }

  private static HiddenLock createBlock(
      ScriptedCluster script,
      BankSet voters,
      List<EntryContent> entries,
      Consumer<HiddenLock> awaitVotes) {
    boolean hasTransfer = !entries.isEmpty();
    script.simulation.runUntilCommitted(1);
    Host leader = script.getHost(script.getStatus(0).leader());
    List<BlockHeader> headers = new ArrayList<>();
    int blockCount = hasTransfer ? 2 : 1;
    script.dropMessages(
        (sender, receiver, message) -> {
          if (message instanceof OrderingMessage.Proposal proposal) {
            BlockHeader header = proposal.block().header();
            if (!headers.contains(header)
                && (!headers.isEmpty() || !hasTransfer || header.resultCount() > 0)) {
              headers.add(header);
            }
            return headers.size() > blockCount;
          }
          int visibleIndex = voters.contains(receiver.getBank()) ? blockCount - 1 : -1;
          return ScriptedCluster.hasCertificate(message, cited -> findIndex(headers, cited) >= 0)
              || ScriptedCluster.hasVote(
                  message,
                  vote ->
                      findIndex(headers, vote) >= 0 && findIndex(headers, vote) != visibleIndex);
        });
    if (hasTransfer) {
      Entries.submitEntries(
          leader, entries.stream().map(entry -> Entries.signEntry(leader, 0, entry)).toList());
    }
    script.runUntil(() -> headers.size() >= blockCount);
    var lock =
        new HiddenLock(
            script, voters, hasTransfer ? headers.getFirst() : null, headers.get(blockCount - 1));
    awaitVotes.accept(lock);
    script.isolateBanks(voters);
    script.removeFilters();
    if (hasTransfer) {
      // A restart empties the batch pools, so that no leader proposes the transfer again.
      script.restartBanks(script.getBanks());
    } else {
      script.restartBanks(BankSet.of(leader.getBank()));
    }
    return lock;
  }

  Rank getRank() {
    return block.getRank(0);
  }

  /** Runs until the other replicas have committed another block at the height of this one. */
  void commitOtherBranch() {
    BankSet others = script.getBanks().subtract(voters);
    script.runUntilAll(others, status -> status.committedTip().height() > block.height() + 1);
    assertThat(script.getHost(others.toArray()[0]).getDisk().getCommittedId(block.height()))
        .isNotEqualTo(block.computeId());
  }

  /** Completes the voters' commit votes with those of the malicious replicas. */
  Certificate createCommitCertificate() {
    return script.simulation.signCertificate(
        voters.union(script.cluster.getOptions().malicious()),
        Statement.forBlock(StatementKind.COMMIT, block));
  }

  /** Returns a verified receipt for {@link #TRANSFER} that no honest replica has seen. */
  Receipt createReceipt() {
    return createReceipt(TRANSFER);
  }

  /** The same for {@code content}, the only entry of the parent. */
  Receipt createReceipt(EntryContent content) {
    BlockHeader header = Objects.requireNonNull(parent);
    MemoryDisk disk = script.getHost(voters.toArray()[0]).getDisk();
    List<Digest> path =
        Objects.requireNonNull(Branch.find(disk, block.computeId()))
            .findHistoryPath(disk, header.height(), block.height());
    var proof =
        new BlockProof(
            header,
            new BlockProof.Descendant(block, Objects.requireNonNull(path)),
            createCommitCertificate());
    var receipt = new Receipt(content, Outcome.APPLIED, 0, List.of(), proof);
    receipt.verify(script.cluster.getGenesisHistory());
    return receipt;
  }

  private List<Vote> listCommitVotes() {
    return script.listVotes(voters, Statement.forBlock(StatementKind.COMMIT, block)::equals);
  }

  private static int findIndex(List<BlockHeader> headers, Statement statement) {
    return headers.stream().map(BlockHeader::computeId).toList().indexOf(statement.getBlockId());
  }
}
