package org.zinnia.node.gateway.submit;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.PackedResults;
import org.zinnia.client.grpc.SharedProofs;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.ResultLeaf;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;

/** The reads of the index and the log for {@link BulkLookups}. Thread-safe. */
record BulkReader(ReplicaHost host, ChainAccess chain) {
  /** The ids of one request that one block has, by leaf index. A fork leaves millions of these. */
  static final class Run {
    private static final int WORDS_PER_ID = 3;

    final SubmitSession session;
    final long height;
    private final long[] words;

    private Run(SubmitSession session, long height, List<ProvenLeaves.Query> queries) {
      this.session = session;
      this.height = height;
      queries.sort(Comparator.comparingInt(ProvenLeaves.Query::leafIndex));
      words = new long[WORDS_PER_ID * queries.size()];
      int offset = 0;
      for (ProvenLeaves.Query query : queries) {
        words[offset++] = query.key().id().high();
        words[offset++] = query.key().id().low();
        words[offset++] = query.leafIndex();
      }
    }

    int getIdCount() {
      return words.length / WORDS_PER_ID;
    }

    List<EntryId> listIds() {
      return IntStream.range(0, getIdCount()).mapToObj(this::getId).toList();
    }

    private EntryId getId(int index) {
      return new EntryId(words[WORDS_PER_ID * index], words[WORDS_PER_ID * index + 1]);
    }

    private ProvenLeaves.Query createQuery(int index) {
      return new ProvenLeaves.Query(
          EntryKey.of(session.getPrincipal().gatewayId(), getId(index)),
          (int) words[WORDS_PER_ID * index + 2]);
    }
  }

  record Locations(List<Run> runs, List<EntryId> missingIds) {}

  /** The receipts that one task has for one stream. They share a certificate. */
  static final class Answer {
    /** Of a block's proof, without what {@link SharedProofs} omits. */
    private static final int SHORTENED_PROOF_BYTES = 350;

    final SubmitSession session;
    final List<BlockProof> proofs = new ArrayList<>();
    final List<Wire.BlockReceipts> blocks = new ArrayList<>();
    final List<Run> runs = new ArrayList<>();
    private long byteCount;

    private Answer(SubmitSession session) {
      this.session = session;
    }

    /** Estimates the size of the response. */
    long getByteCount() {
      return byteCount;
    }

    private void addBlock(Run run, BlockProof proof, Wire.BlockReceipts block) {
      byteCount += block.getSerializedSize();
      byteCount -= blocks.isEmpty() ? 0 : block.getBlockProof().size() - SHORTENED_PROOF_BYTES;
      proofs.add(proof);
      blocks.add(block);
      runs.add(run);
    }
  }

  /** {@code missingRuns} are those of which the block lacks an id now, or is unavailable. */
  record Answers(Map<SubmitSession, Answer> answers, List<Run> missingRuns) {}

  /** Returns null if the replica has yet to fetch the index or a block for one of the ids. */
  @Nullable Locations locateIds(SubmitSession session, ByteString encodedIds) {
    long minimumHeight = host.getHead().payments().forgottenHeight() + 1;
    List<EntryId> ids = WireCodec.decodeIds(encodedIds);
    int bank = session.getPrincipal().getBank();
    Iterator<StoreRead<LogPosition>> reads =
        chain
            .getStore()
            .getPaymentIndex()
            .findPayments(
                ids.stream()
                    .filter(id -> !id.isSequence())
                    .map(id -> PaymentKey.ofId(bank, id))
                    .toList(),
                minimumHeight,
                Long.MAX_VALUE)
            .iterator();
    Map<Long, List<ProvenLeaves.Query>> queriesByHeight = new TreeMap<>();
    List<EntryId> missingIds = new ArrayList<>();
    for (EntryId id : ids) {
      EntryKey key = EntryKey.of(session.getPrincipal().gatewayId(), id);
      StoreRead<LogPosition> read = id.isSequence() ? new StoreRead.Absent<>() : reads.next();
      if (read instanceof StoreRead.Unavailable<LogPosition> unavailable
          && unavailable.cause() != StoreRead.Cause.ARCHIVE_MISSING) {
        return null;
      }
      if (read instanceof StoreRead.Present<LogPosition>(LogPosition position)) {
        if (position.height() < chain.getStore().getLowestHeight()) {
          return null;
        }
        queriesByHeight
            .computeIfAbsent(position.height(), _ -> new ArrayList<>())
            .add(new ProvenLeaves.Query(key, position.leafIndex()));
      } else {
        missingIds.add(id);
      }
    }
    List<Run> runs = new ArrayList<>(queriesByHeight.size());
    queriesByHeight.forEach((height, queries) -> runs.add(new Run(session, height, queries)));
    return new Locations(runs, missingIds);
  }

  /** Proves all blocks under one head, so that their proofs share a certificate. */
  Answers readReceipts(List<LookupSweep.Step<Run>> steps) {
    ChainReader reader = chain.createReader(host.getHead());
    Answers result = new Answers(new LinkedHashMap<>(), new ArrayList<>());
    for (LookupSweep.Step<Run> step : steps) {
      List<ProvenLeaves.Query> queries = new ArrayList<>();
      for (Run run : step.lookups()) {
        IntStream.range(0, run.getIdCount()).forEach(index -> queries.add(run.createQuery(index)));
      }
      ProvenLeaves proven =
          ProvenLeaves.readLeaves(chain, reader, step.height(), queries, /* isScan= */ true);
      if (proven == null) {
        result.missingRuns.addAll(step.lookups());
      } else {
        packReceipts(step.lookups(), proven, result);
      }
    }
    return result;
  }

  private static void packReceipts(List<Run> runs, ProvenLeaves proven, Answers result) {
    ProvenBlock block = proven.block();
    Iterator<@Nullable ResultLeaf> leaves = proven.leaves().iterator();
    for (Run run : runs) {
      PackedResults packed = new PackedResults();
      boolean isComplete = true;
      for (int index = 0; index < run.getIdCount(); index++) {
        ResultLeaf leaf = leaves.next();
        isComplete &=
            leaf != null && packed.addResult(leaf.leafIndex(), leaf.copyContent(), leaf.outcome());
      }
      if (isComplete) {
        Wire.BlockReceipts receipts =
            packed.writeResults(block.results(), block.encoded().toBuilder()).build();
        result
            .answers
            .computeIfAbsent(run.session, Answer::new)
            .addBlock(run, block.proof(), receipts);
      } else {
        result.missingRuns.add(run);
      }
    }
  }
}
