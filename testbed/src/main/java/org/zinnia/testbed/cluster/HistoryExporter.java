package org.zinnia.testbed.cluster;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.EpochStore;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.evidence.ProofPool;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.storage.FileChainStore;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.record.ChainExport;
import org.zinnia.testbed.record.ExportedBlock;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Order;

/** Copies what the checker needs from replicas' stores, which it opens read-only. */
public record HistoryExporter(ClusterDirectory cluster, ClusterShape shape) {
  private static final int PARALLEL_BLOCK_COUNT = 64;

  /** Exports the chain of each of {@code replicas}, and on request the entries of one of them. */
  public void exportHistories(BankSet replicas, boolean includesEntries) throws IOException {
    int entryReplica = includesEntries ? findNewestReplica(replicas) : -1;
    Arrays.stream(replicas.toArray())
        .parallel()
        .forEach(
            replica -> {
              try (FileChainStore store = openStore(replica)) {
                ChainExport chain = readChain(store);
                chain.writeFile(cluster.getRecords().getChainFile(replica));
                Files.deleteIfExists(cluster.getRecords().getBlockFile(replica));
                if (replica == entryReplica) {
                  ExportedBlock.writeFile(
                      cluster.getRecords().getBlockFile(replica), streamBlocks(store, chain));
                }
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            });
  }

  private FileChainStore openStore(int replica) throws IOException {
    NodeConfig config = NodeConfig.read(cluster.getConfigFile(replica));
    return FileChainStore.openReadOnly(config.dataDirectory(), config.archive());
  }

  /** A replica that stopped early or lags behind lacks part of the history. */
  private int findNewestReplica(BankSet replicas) throws IOException {
    Comparator<StatusSample> byProgress =
        Comparator.comparingInt(StatusSample::epoch)
            .thenComparing(sample -> sample.lowestHeight() == 0)
            .thenComparingLong(StatusSample::height);
    int newestReplica = -1;
    StatusSample newest = null;
    for (int replica : replicas.toArray()) {
      StatusSample sample = cluster.getRecords().getStatusFile(replica).readLastSample();
      if (sample != null && (newest == null || byProgress.compare(sample, newest) > 0)) {
        newestReplica = replica;
        newest = sample;
      }
    }
    return newestReplica;
  }

  private ChainExport readChain(ChainStore store) {
    List<ChainExport.Link> links = new ArrayList<>();
    BlockId tip = store.getCommittedTip();
    for (long height = store.getLowestHeight(); tip != null && height <= tip.height(); height++) {
      BlockId id = store.getCommittedId(height);
      BlockHeader header = id == null ? null : store.getHeader(id);
      if (header != null) {
        links.add(new ChainExport.Link(header.computeId(), header.parentHash()));
      }
    }
    long historyHeight = shape.getHistoryHeight();
    boolean hasIntactHistory =
        ChainExport.countConnectedLinks(links) > historyHeight
            && links.getFirst().id().height() == 0;
    return new ChainExport(
        hasIntactHistory ? links.subList((int) historyHeight, links.size()) : links,
        EpochStore.loadRecords(store),
        ProofPool.loadProofs(store));
  }

  /** A block that cannot be read is left out, which the checker reports as a gap. */
  private Stream<ExportedBlock> streamBlocks(ChainStore store, ChainExport chain) {
    Set<BlockId> displacedIds = new LinkedHashSet<>();
    for (EpochRecord record : chain.epochRecords()) {
      for (DisplacedSegment segment : record.decision().displaced()) {
        for (BlockHeader header = store.getHeader(segment.tip());
            header != null && header.height() > segment.parentHeight();
            header = store.getHeader(header.getParentId())) {
          displacedIds.add(header.computeId());
        }
      }
    }
    // A decision can miss a branch, whose certificate then reaches the replicas later.
    for (Certificate late : LateCertificates.load(store::getDocument)) {
      Optional.ofNullable(Branch.find(store, late.getBlockId()))
          .map(Branch::suffix)
          .ifPresent(displacedIds::addAll);
    }
    return Stream.concat(
        convertBlocks(store, List.copyOf(displacedIds), true),
        convertBlocks(
            store,
            chain.links().stream()
                .map(ChainExport.Link::id)
                .filter(id -> id.height() >= shape.getHistoryHeight())
                .toList(),
            false));
  }

  private Stream<ExportedBlock> convertBlocks(
      ChainStore store, List<BlockId> ids, boolean isDisplaced) {
    return Lists.partition(ids, PARALLEL_BLOCK_COUNT).stream()
        .flatMap(
            part ->
                part.parallelStream()
                    .flatMap(id -> Stream.ofNullable(store.getBlock(id)))
                    .map(block -> convertBlock(block, isDisplaced))
                    .toList()
                    .stream());
  }

  private ExportedBlock convertBlock(FullBlock block, boolean isDisplaced) {
    block.verifyContent();
    List<ExportedBlock.Result> results = new ArrayList<>();
    block.visitResults(
        (batch, index, outcome, _) -> {
          Order order =
              batch.isTransfer(index) || outcome == Outcome.CANCELLED
                  ? Order.fromEntry(shape, batch.getGatewayId(index), batch.getId(index))
                  : null;
          results.add(
              new ExportedBlock.Result(
                  order == null ? -1 : order.gateway(),
                  order == null ? batch.getIdLow(index) : order.number(),
                  shape.toAccountNumber(batch.getDebitAccount(index)),
                  shape.toAccountNumber(batch.getCreditAccount(index)),
                  batch.getAmount(index),
                  outcome,
                  batch.getOrigin()));
        });
    int evidenceBytes =
        new ByteWriter()
            .write(block.getHeader())
            .writeOptional(block.block().justify())
            .getLength();
    List<Batch> signedBatches = block.isContentOnly() ? List.of() : block.batches();
    return new ExportedBlock(
        block.getHeader(),
        isDisplaced,
        evidenceBytes,
        signedBatches.stream().mapToInt(Batch::getEntryCount).sum(),
        signedBatches.stream().mapToInt(Batch::getGroupCount).sum(),
        results);
  }
}
