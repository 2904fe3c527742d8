package org.zinnia.node.incident;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.zinnia.history.branch.DisplacedBranch;
import org.zinnia.history.incident.IncidentAnalysis;
import org.zinnia.history.incident.IncidentScope;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.FileChainStore;

/**
 * Times {@link IncidentAnalysis} on a generated store. Arguments: an empty directory and the number
 * of displaced entries. The replay has them in the same order, and rejects one in a hundred.
 */
public final class IncidentBenchmark {
  private static final int BANK_COUNT = 31;
  private static final int GATEWAY_COUNT = 4000;
  private static final int DISPLACED_BLOCK_SIZE = 1500;
  private static final int REPLAY_BLOCK_SIZE = 8192;

  private IncidentBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    int entryCount = Integer.parseInt(arguments[1]);
    var history =
        new EpochHistory(TestNetwork.generate(BANK_COUNT).genesis(), LibraryVerifier.INSTANCE);
    try (var store = FileChainStore.open(Path.of(arguments[0]), history.getChainId())) {
      FullBlock genesis = FullBlock.createGenesis(history.getChainId());
      BlockId root = genesis.getHeader().computeId();
      store.putBlock(root, genesis);
      store.commitBlock(root, genesis);
      List<BlockId> displaced = storeBranch(store, root, entryCount, false);
      BlockHeader end = store.getHeader(storeBranch(store, root, entryCount, true).getLast());
      var certificate =
          new Certificate(
              Statement.forBlock(StatementKind.COMMIT, store.getHeader(displaced.getLast())),
              BankSet.EMPTY,
              List.of());
      var scope =
          new IncidentScope(0, List.of(new DisplacedBranch(certificate, displaced, 0)), end);
      LedgerSnapshot state = IncidentAnalysis.selectState(null, history);
      for (int run = 0; run < 3; run++) {
        long startNanos = System.nanoTime();
        IncidentSummary summary =
            IncidentAnalysis.computeSummary(scope, store, state, _ -> {}, _ -> {});
        System.out.printf(
            "%d replayed, %d reverted in %.1f s%n",
            summary.replayedCount(),
            summary.revertedCount(),
            (double) (System.nanoTime() - startNanos) / 1e9);
      }
    }
  }

  private static List<BlockId> storeBranch(
      FileChainStore store, BlockId root, int entryCount, boolean isReplay) {
    int blockSize = isReplay ? REPLAY_BLOCK_SIZE : DISPLACED_BLOCK_SIZE;
    List<BlockId> ids = new ArrayList<>();
    BlockId parent = root;
    for (int start = 0; start < entryCount; start += blockSize) {
      int end = Math.min(entryCount, start + blockSize);
      Batch batch =
          Batch.of(
              0, 0, IntStream.range(start, end).mapToObj(IncidentBenchmark::createGroup).toList());
      byte[] outcomes = new byte[end - start];
      for (int index = start; isReplay && index < end; index++) {
        outcomes[index - start] =
            (index % 100 == 0 ? Outcome.REJECTED_INSUFFICIENT_FUNDS : Outcome.APPLIED).getCode();
      }
      var payload = new EntryPayload(List.of(batch.getDigest()), outcomes);
      var header =
          new BlockHeader(
              store.getChainId(),
              isReplay ? 1 : 0,
              Instance.MAIN,
              1,
              parent.height() + 1,
              parent.hash(),
              Rank.ZERO,
              Digest.ZERO,
              payload.computeDigest(),
              Digest.ZERO,
              outcomes.length,
              Digest.ZERO,
              end,
              0,
              BlockHeader.CURRENT_RULES,
              0,
              Horizon.ZERO);
      var block = new FullBlock(new Block(header, payload, null), List.of(batch));
      parent = header.computeId();
      store.putBlock(parent, block);
      if (isReplay) {
        store.commitBlock(parent, block);
      }
      if (ids.size() % 16 == 0) {
        store.sync();
      }
      ids.add(parent);
    }
    store.sync();
    return ids;
  }

  private static Group createGroup(int index) {
    int gateway = index % GATEWAY_COUNT;
    int bank = gateway % BANK_COUNT;
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(bank, 0),
            Ids.createAccountId(index / 7 % BANK_COUNT, 1),
            1,
            new UUID(0, index));
    return new Group(
        0,
        Ids.createGatewayId(bank, 1 + gateway / BANK_COUNT),
        Horizon.ZERO,
        List.of(new Group.Item(EntryId.fromKey("order-" + index), transfer)),
        Signature.of(new byte[Signature.LENGTH]));
  }
}
