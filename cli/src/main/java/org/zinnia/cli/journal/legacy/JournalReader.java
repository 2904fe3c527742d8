package org.zinnia.cli.journal.legacy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/**
 * Reads a journal of format 1, 2 or 3, and changes nothing. Its main file has a header frame, which
 * lists the {@link KeyTable}s, and then frames of entries.
 */
public final class JournalReader {
  private static final int LAST_FORMAT_VERSION = 3;
  private static final int MAXIMUM_FRAME_ENTRY_COUNT = 4096;
  private static final int MAXIMUM_TABLE_COUNT = 1 << 20;

  /** The hash in the cancel of an order without a key. */
  private static final EntryId EMPTY_KEY_HASH =
      KeyTable.computeHash(new ByteWriter().writeByte(0).writeString(""));

  private record Attempt(@Nullable EntryId id, long sequence) {}

  private final Path directory;
  private final Digest chainId;
  private final int bank;

  /** By the journal's own id of a submission, which is its sequence number before format 3. */
  private final Map<Long, JournalEntry> openEntries = new LinkedHashMap<>();

  /** A newer record of an attempt replaces the older one. */
  private final Map<Attempt, OldOrder> finishedOrders = new LinkedHashMap<>();

  private final Map<Attempt, OldOrder> abortedOrders = new LinkedHashMap<>();

  private final Map<Attempt, OldOrder> reservations = new LinkedHashMap<>();

  /** 0 until the header is read. */
  private int formatVersion;

  private JournalReader(Path directory, Digest chainId, int bank) {
    this.directory = directory;
    this.chainId = chainId;
    this.bank = bank;
  }

  /**
   * Returns the orders of the journal, and the failed keys and the reserved UETRs that it has seen.
   *
   * @throws IOException if it is missing, unreadable, or locked by a client
   * @throws InvalidDataException if it is damaged, or is not of {@code bank} on this chain
   */
  public static List<OldOrder> readOrders(Path directory, Digest chainId, int bank)
      throws IOException {
    Path file = directory.resolve("journal");
    if (Files.notExists(file)) {
      throw new NoSuchFileException(file.toString());
    }
    requireUnlocked(directory);
    JournalReader reader = new JournalReader(directory, chainId, bank);
    try {
      FrameFile.readFrames(file, reader::readFrame);
      InvalidDataException.require(reader.formatVersion > 0, "the header is corrupt");
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(
          "cannot use the journal in " + directory + ": " + exception.getMessage());
    }
    return reader.listOrders();
  }

  /** A running client can still store a cancel request. */
  private static void requireUnlocked(Path directory) throws IOException {
    Path lockFile = directory.resolve("lock");
    if (Files.notExists(lockFile)) {
      return;
    }
    boolean isLocked;
    try (FileChannel channel = FileChannel.open(lockFile)) {
      isLocked = channel.tryLock(0, Long.MAX_VALUE, /* shared= */ true) == null;
    } catch (OverlappingFileLockException _) {
      isLocked = true;
    }
    if (isLocked) {
      throw new IOException(
          "the journal in " + directory + " is locked by a running client; stop that first");
    }
  }

  private void readFrame(ByteBuffer payload) {
    ByteReader reader = new ByteReader(payload);
    if (formatVersion == 0) {
      readHeader(reader);
      return;
    }
    for (int count = reader.readInt("entry count", MAXIMUM_FRAME_ENTRY_COUNT); count > 0; count--) {
      JournalEntry entry = JournalEntry.read(reader, formatVersion);
      long impliedId = entry.isForeign() ? -1 : entry.sequence();
      long submissionId = formatVersion < 3 ? impliedId : reader.readLong();
      if (entry.state() == OldOrder.State.OPEN) {
        openEntries.put(submissionId, entry);
      } else {
        openEntries.remove(submissionId);
        addFinalEntry(entry, computeId(entry));
      }
    }
  }

  private void readHeader(ByteReader reader) {
    formatVersion = reader.readByte();
    InvalidDataException.require(
        formatVersion >= 1 && formatVersion <= LAST_FORMAT_VERSION,
        "its format version is %d, expected 1 to %d",
        formatVersion,
        LAST_FORMAT_VERSION);
    Digest storedChainId = Digest.read(reader);
    int gatewayId = reader.readInt();
    InvalidDataException.require(
        storedChainId.equals(chainId) && Ids.getGatewayBank(gatewayId) == bank,
        "it belongs to gateway %s of chain %s, expected bank %d of chain %s",
        Ids.formatGatewayId(gatewayId),
        storedChainId.toHex(),
        bank,
        chainId.toHex());
    InvalidDataException.require(
        Ids.getGatewayIndex(gatewayId) != 0,
        "it belongs to the admin identity, which keeps its sequence numbers; omit it");
    if (formatVersion == 1) {
      return;
    }
    reader.readCounter("nextSequence");
    reader.readCounter("knownSequence");
    try {
      for (KeyTable table : reader.readList("tables", MAXIMUM_TABLE_COUNT, KeyTable::read)) {
        table.readRecords(directory, this::addFinalEntry);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void addFinalEntry(JournalEntry entry, @Nullable EntryId id) {
    if (entry.sequence() < 0) {
      return;
    }
    addAbort(entry);
    addReservation(entry);
    if (isOrder(entry, id)) {
      finishedOrders.put(new Attempt(id, entry.sequence()), entry.createOrder(id));
    }
  }

  private void addReservation(JournalEntry entry) {
    if (entry.operation() instanceof Operation.Reservation(_, UUID keyHash, long attempt)
        && attempt == Operation.Reservation.ONLY_ATTEMPT) {
      var id = new EntryId(keyHash.getMostSignificantBits(), keyHash.getLeastSignificantBits());
      reservations.put(
          new Attempt(id, entry.sequence()),
          new OldOrder(
              id,
              null,
              entry.gatewayId(),
              entry.sequence(),
              entry.operation(),
              entry.state(),
              false));
    }
  }

  /** An abort names a failed key, and so does another journal's cancel with a hash. */
  private void addAbort(JournalEntry entry) {
    Abort abort =
        entry.isForeign()
            ? Abort.fromContent(
                new EntryContent(
                    entry.gatewayId(), EntryId.ofSequence(entry.sequence()), entry.operation()))
            : Abort.fromOperation(entry.operation());
    if (abort == null || !abort.hasKey()) {
      return;
    }
    EntryId id = new EntryId(abort.keyHashHigh(), abort.keyHashLow());
    if (!id.equals(EMPTY_KEY_HASH)) {
      abortedOrders.put(
          new Attempt(id, abort.failedSequence()),
          new OldOrder(
              id,
              null,
              entry.gatewayId(),
              abort.failedSequence(),
              new Operation.Cancel(),
              OldOrder.State.ABORTED,
              true));
    }
  }

  private List<OldOrder> listOrders() {
    Set<Long> keyedSequences = new HashSet<>();
    finishedOrders.keySet().stream()
        .filter(attempt -> attempt.id != null)
        .forEach(attempt -> keyedSequences.add(attempt.sequence));
    List<OldOrder> orders = new ArrayList<>(finishedOrders.values());
    // The other records of a key's entry look like those of an order without a key.
    orders.removeIf(order -> order.id() == null && keyedSequences.contains(order.sequence()));
    orders.addAll(abortedOrders.values());
    for (JournalEntry entry : openEntries.values()) {
      EntryId id = computeId(entry);
      if (isOrder(entry, id)) {
        orders.add(entry.createOrder(id));
      }
      addReservation(entry);
    }
    orders.addAll(reservations.values());
    return orders;
  }

  /** Another journal's entry counts only if this one has bound a key to it. */
  private static boolean isOrder(JournalEntry entry, @Nullable EntryId id) {
    Operation operation = entry.operation();
    return (id != null || !entry.isForeign())
        && !(operation instanceof Operation.Claim)
        && !(operation instanceof Operation.Reservation)
        && Abort.fromOperation(operation) == null;
  }

  private static @Nullable EntryId computeId(JournalEntry entry) {
    return entry.key() == null ? null : EntryId.fromKey(entry.key());
  }
}
