package org.zinnia.ledger.snapshot;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.state.AccountPage;
import org.zinnia.ledger.state.BankRecord;
import org.zinnia.ledger.state.PaymentRecord;
import org.zinnia.ledger.state.legacy.ReservationPage;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation.ApproveAccountLimit;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.RegistryProof.Fragment;
import org.zinnia.protocol.receipt.RegistryProof.StartMarker;

/**
 * All replicated state, and its encoding as chunks: the header, each bank's registry in fragments,
 * the {@link PaymentRecord}, the {@link ClaimChunks}, the reservation pages, and the account pages.
 *
 * @param hasStartMarkers whether a {@link StartMarker} precedes each registry
 * @param pages frozen, in ascending order of account id
 */
public record SnapshotContent(
    Digest chainId,
    int epoch,
    long height,
    boolean hasDeadlines,
    boolean hasStartMarkers,
    List<BankRecord> banks,
    PaymentRecord payments,
    List<ReservationPage> reservationPages,
    List<AccountPage> pages) {
  /** One thread hashes so many pages in a third of a second. */
  static final int MINIMUM_PARALLEL_PAGE_COUNT = 1 << 16;

  /** The same for loading, which a replica waits for while its other cores are idle. */
  private static final int MINIMUM_PARALLEL_LOAD_COUNT = 1 << 12;

  /**
   * The decoded chunks of all tasks take 16 MiB. A parallel stream would read ahead without limit.
   */
  private static final int LOAD_TASK_COUNT = 16;

  private static final int LOAD_TASK_PAGE_COUNT = 256;

  private static final int FORMAT_VERSION = AccountProof.Page.FORMAT_VERSION;
  private static final int HEADER_TYPE = 1;
  private static final int PAYMENTS_TYPE = 6;

  private record Header(
      Digest chainId, int epoch, long height, int bankCount, int pageCount, boolean hasDeadlines)
      implements Encodable {
    static Header read(ByteReader reader) {
      readPrefix(reader, HEADER_TYPE);
      return new Header(
          Digest.read(reader),
          reader.readEpoch(),
          reader.readCounter("height"),
          reader.readInt("bankCount", Ids.MAXIMUM_BANK_COUNT),
          reader.readInt(
              "pageCount", Ids.MAXIMUM_BANK_COUNT * ApproveAccountLimit.MAXIMUM_PAGE_COUNT),
          readDeadlineFlag(reader));
    }

    /** The byte is absent instead of 0, so a state of version 0.1.0 keeps its root. */
    private static boolean readDeadlineFlag(ByteReader reader) {
      boolean isPresent = reader.hasRemaining();
      InvalidDataException.require(
          !isPresent || reader.readBoolean(), "the state header has a trailing zero byte");
      return isPresent;
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(FORMAT_VERSION)
          .writeByte(HEADER_TYPE)
          .write(chainId)
          .writeInt(epoch)
          .writeLong(height)
          .writeInt(bankCount)
          .writeInt(pageCount);
      if (hasDeadlines) {
        writer.writeBoolean(true);
      }
    }
  }

  /** Accepts only the canonical encoding; throws {@link InvalidDataException} otherwise. */
  static SnapshotContent decodeChunks(ChunkMerger source) {
    List<byte[]> chunks = source.getLeadingChunks();
    ListIterator<byte[]> iterator = chunks.listIterator();
    Header header = decodeNext(iterator, Header::read);
    InvalidDataException.require(header.bankCount > 0, "snapshot has no bank");
    boolean hasStartMarkers =
        iterator.hasNext() && Arrays.equals(chunks.get(1), new StartMarker(0, 1).encode());
    List<BankRecord> banks = new ArrayList<>();
    while (banks.size() < header.bankCount) {
      if (hasStartMarkers) {
        skipStartMarkers(iterator, banks.size());
      }
      banks.add(decodeBank(iterator, banks.size()));
    }
    PaymentRecord payments = decodePayments(chunks, iterator);
    List<byte[]> claimChunks = new ArrayList<>();
    while (iterator.hasNext() && ClaimChunks.isClaimChunk(chunks.get(iterator.nextIndex()))) {
      claimChunks.add(iterator.next());
    }
    List<ReservationPage> reservationPages = decodeReservations(chunks, iterator, header.bankCount);
    InvalidDataException.require(
        !iterator.hasNext(), "snapshot has a chunk of an unexpected type before its pages");
    List<AccountPage> pages = decodePages(source, header);
    InvalidDataException.require(
        source.readPage() == null, "snapshot has chunks after its %d pages", header.pageCount);
    return new SnapshotContent(
        header.chainId,
        header.epoch,
        header.height,
        header.hasDeadlines,
        hasStartMarkers,
        ClaimChunks.addClaims(banks, claimChunks),
        payments,
        reservationPages,
        pages);
  }

  /** Returns the chunks that precede the reservation pages. */
  List<byte[]> encodeLeadingChunks() {
    List<byte[]> chunks = new ArrayList<>();
    chunks.add(
        new Header(chainId, epoch, height, banks.size(), pages.size(), hasDeadlines).encode());
    for (int bank = 0; bank < banks.size(); bank++) {
      if (hasStartMarkers) {
        chunks.addAll(StartMarker.encodeChunks(bank, chunks.size()));
      }
      byte[] registry = banks.get(bank).encode();
      for (int start = 0; start <= registry.length; start += Fragment.LENGTH) {
        int end = Math.min(registry.length, start + Fragment.LENGTH);
        chunks.add(new Fragment(bank, Arrays.copyOfRange(registry, start, end)).encode());
      }
    }
    if (!payments.equals(PaymentRecord.DEFAULT)) {
      chunks.add(
          new ByteWriter()
              .writeByte(FORMAT_VERSION)
              .writeByte(PAYMENTS_TYPE)
              .write(payments)
              .toBytes());
    }
    chunks.addAll(ClaimChunks.encodeChunks(banks));
    return chunks;
  }

  /** Other threads build and hash the pages of a large state while one reads the next ones. */
  private static List<AccountPage> decodePages(ChunkMerger source, Header header) {
    Stream<AccountProof.Page> chunks = source.streamPages(header.pageCount);
    List<AccountPage> pages =
        header.pageCount < MINIMUM_PARALLEL_LOAD_COUNT
            ? chunks.map(AccountPage::fromChunk).toList()
            : chunks
                .gather(Gatherers.windowFixed(LOAD_TASK_PAGE_COUNT))
                .gather(
                    Gatherers.mapConcurrent(
                        LOAD_TASK_COUNT,
                        window -> window.stream().map(SnapshotContent::createHashedPage).toList()))
                .flatMap(List::stream)
                .toList();
    InvalidDataException.require(pages.size() == header.pageCount, "snapshot lacks a chunk");
    long previousId = -1;
    for (AccountPage page : pages) {
      long firstId = page.getFirstAccountId();
      if (firstId >>> 32 >= header.bankCount || firstId <= previousId) {
        throw new InvalidDataException(
            "the page of account "
                + Ids.formatAccountId(firstId)
                + " is out of order or of no bank");
      }
      previousId = firstId;
    }
    return pages;
  }

  private static AccountPage createHashedPage(AccountProof.Page chunk) {
    AccountPage page = AccountPage.fromChunk(chunk);
    page.getChunkHash();
    return page;
  }

  private static PaymentRecord decodePayments(List<byte[]> chunks, ListIterator<byte[]> iterator) {
    byte[] next = iterator.hasNext() ? chunks.get(iterator.nextIndex()) : new byte[0];
    if (next.length < 2 || next[1] != PAYMENTS_TYPE) {
      return PaymentRecord.DEFAULT;
    }
    PaymentRecord payments =
        decodeNext(
            iterator,
            reader -> {
              readPrefix(reader, PAYMENTS_TYPE);
              return PaymentRecord.read(reader);
            });
    InvalidDataException.require(
        !payments.equals(PaymentRecord.DEFAULT), "snapshot has a payments chunk with the defaults");
    return payments;
  }

  private static List<ReservationPage> decodeReservations(
      List<byte[]> chunks, ListIterator<byte[]> iterator, int bankCount) {
    List<ReservationPage> pages = new ArrayList<>();
    int previousBank = -1;
    int bankRowCount = 0;
    while (iterator.hasNext()
        && ReservationPage.isReservationChunk(chunks.get(iterator.nextIndex()))) {
      ReservationPage page = decodeNext(iterator, ReservationPage::read);
      int earlierRowCount = page.getBank() == previousBank ? bankRowCount : 0;
      bankRowCount = earlierRowCount + page.getRowCount();
      InvalidDataException.require(
          page.getBank() >= previousBank
              && page.getBank() < bankCount
              && earlierRowCount % ReservationPage.SIZE == 0
              && bankRowCount < LedgerLimits.RETAINED_RESERVATIONS_PER_BANK + ReservationPage.SIZE,
          "the reservation chunks of bank %d are not canonical",
          page.getBank());
      previousBank = page.getBank();
      pages.add(page);
    }
    return pages;
  }

  private static void skipStartMarkers(ListIterator<byte[]> chunks, int bank) {
    for (byte[] marker : StartMarker.encodeChunks(bank, chunks.nextIndex())) {
      InvalidDataException.require(
          chunks.hasNext() && Arrays.equals(chunks.next(), marker),
          "snapshot lacks a start marker of bank %d",
          bank);
    }
  }

  private static BankRecord decodeBank(Iterator<byte[]> chunks, int bank) {
    ByteWriter registry = new ByteWriter();
    Fragment fragment;
    do {
      fragment = decodeNext(chunks, Fragment::read);
      InvalidDataException.require(
          fragment.bank() == bank,
          "registry chunk is of bank %d, expected %d",
          fragment.bank(),
          bank);
      registry.writeBytes(fragment.bytes());
    } while (fragment.bytes().length == Fragment.LENGTH);
    return ByteReader.decode(registry.toBuffer(), reader -> BankRecord.read(reader, bank));
  }

  private static <T> T decodeNext(Iterator<byte[]> chunks, Function<ByteReader, T> decoder) {
    InvalidDataException.require(chunks.hasNext(), "snapshot lacks a chunk");
    return ByteReader.decode(chunks.next(), decoder);
  }

  static void readPrefix(ByteReader reader, int expectedType) {
    reader.readVersion("state chunk", FORMAT_VERSION);
    int type = reader.readByte();
    InvalidDataException.require(
        type == expectedType, "state chunk has type %d, expected %d", type, expectedType);
  }
}
