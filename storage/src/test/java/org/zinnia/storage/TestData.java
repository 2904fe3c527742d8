package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;
import org.zinnia.storage.log.SegmentFiles;

/** Well-formed blocks and snapshots with arbitrary signatures, which a store does not check. */
public final class TestData {
  public static final Digest CHAIN_ID = Digest.compute(new byte[] {1});
  static final int GATEWAY_ID = 7;

  record EntryId(int gatewayId, long sequence) {}

  private TestData() {}

  static BlockId computeId(FullBlock block) {
    return block.getHeader().computeId();
  }

  /** Different values of {@code view} give different blocks at one height. */
  static FullBlock createBlock(long height, long view, List<EntryId> entryIds, byte[] outcomes) {
    ByteBuffer entries = ByteBuffer.allocate(entryIds.size() * Entry.LENGTH);
    for (int index = 0; index < entryIds.size(); index++) {
      EntryId id = entryIds.get(index);
      entries
          .position(index * Entry.LENGTH)
          .putInt(0)
          .putInt(id.gatewayId())
          .putLong(id.sequence());
    }
    return createBlock(
        height,
        view,
        entryIds.isEmpty() ? List.of() : List.of(Batch.decodeLegacyEntries(0, 0, entries.array())),
        outcomes,
        null);
  }

  static FullBlock createBlock(
      long height, long view, List<Batch> batches, byte[] outcomes, Certificate justify) {
    var payload = new EntryPayload(Collections.nCopies(batches.size(), Digest.ZERO), outcomes);
    var header =
        new BlockHeader(
            CHAIN_ID,
            0,
            Instance.MAIN,
            view,
            height,
            Digest.ZERO,
            Rank.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            outcomes.length,
            Digest.ZERO,
            outcomes.length,
            0,
            0,
            1,
            null);
    return new FullBlock(new Block(header, payload, justify), batches);
  }

  /** Returns a block whose one entry has its height as the sequence number. */
  static FullBlock createBlock(long height) {
    return createBlock(height, 1, List.of(new EntryId(GATEWAY_ID, height)), new byte[1]);
  }

  public static void commitBlocks(FileChainStore store, int blockCount) {
    for (int index = 0; index < blockCount; index++) {
      FullBlock block = createBlock(getTipHeight(store) + 1);
      store.putBlock(computeId(block), block);
      store.commitBlock(computeId(block), block);
    }
  }

  static long getTipHeight(FileChainStore store) {
    return store.getCommittedTip() == null ? -1 : store.getCommittedTip().height();
  }

  /** Checks a chain that {@link #commitBlocks} wrote. */
  static void assertChain(FileChainStore store, long tipHeight) {
    assertThat(getTipHeight(store)).isEqualTo(tipHeight);
    for (long height = 0; height <= tipHeight; height++) {
      assertThat(store.getCommittedBlock(height).encode()).isEqualTo(createBlock(height).encode());
      assertThat(store.findEntryHeight(GATEWAY_ID, height)).isEqualTo(height);
    }
    assertThat(store.findEntryHeight(GATEWAY_ID, tipHeight + 1)).isEqualTo(-1);
  }

  static Certificate createCertificate(long height) {
    return createCertificate(
        Statement.forAttestation(0, new BlockId(height, Digest.ZERO), Digest.ZERO));
  }

  static Certificate createCertificate(Statement statement) {
    return Certificate.of(
        statement,
        BankSet.of(IntStream.range(0, 21).toArray()),
        _ -> Signature.of(new byte[Signature.LENGTH]));
  }

  static LedgerSnapshot createSnapshot(int accountCount) {
    return createLedger(accountCount).takeSnapshot();
  }

  static Ledger createLedger(int accountCount) {
    PublicKey key = PublicKey.of(new byte[PublicKey.LENGTH]);
    var member = new Member("bank", "", key, new ReplicaIdentity(key, key, "a:1", "a:2"));
    var accounts = new Genesis.AccountRange(0, accountCount, Currency.parseCode("EUR"), 5, 0);
    var genesis = new Genesis("test", List.of(member), List.of(), List.of(accounts));
    return Ledger.fromGenesis(genesis, new CertificateVerifier(CHAIN_ID, LibraryVerifier.INSTANCE));
  }

  static Path getSegmentPath(Path dataDirectory, int segment) {
    return dataDirectory.resolve("log").resolve(SegmentFiles.createName(segment));
  }

  static List<Path> listFiles(Path directory) throws IOException {
    return Disk.listFiles(directory, ".*");
  }

  public static void flipBit(Path path, long offset) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ 1 << offset % 8);
    }
  }

  static void deleteDirectory(Path directory) throws IOException {
    try (var paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /** Fails the operation with this index, counted from 0, and no other. */
  public static FaultInjector failOperation(int index, AtomicInteger operationCount) {
    return (operation, path) -> {
      if (operationCount.getAndIncrement() == index) {
        throw new IOException("No space left on device: " + operation + " " + path);
      }
    };
  }
}
