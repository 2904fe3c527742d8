package org.zinnia.consensus.sync;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.epoch.Report;

/**
 * The verified prepare certificates with which each seat has cited abandoned blocks in this epoch.
 * They are durable, so that a new disk learns of those blocks while that seat is down.
 */
final class CitationStore {
  private static final int FORMAT_VERSION = 1;

  /** Each write stays in the log. Beyond this count in one run and epoch, only memory changes. */
  private static final int MAXIMUM_WRITES_PER_SEAT = 4_096;

  private record Citation(int slotIndex, Certificate certificate) {}

  private static final class SeatCitations {
    /** The least recently cited one is first. */
    final SequencedMap<Statement, Citation> citations = new LinkedHashMap<>();

    int writeCount;
  }

  private final ReplicaContext context;
  private final Predicate<Certificate> isCitable;
  private final Map<Integer, SeatCitations> citationsByBank = new TreeMap<>();

  CitationStore(ReplicaContext context, Predicate<Certificate> isCitable) {
    this.isCitable = isCitable;
    this.context = context;
    loadCitations();
  }

  /** Replaces the citations with the stored ones of the current epoch. */
  void loadCitations() {
    citationsByBank.clear();
    for (int bank : context.getCommittee().getBanks().toArray()) {
      var seat = new SeatCitations();
      citationsByBank.put(bank, seat);
      for (int index = 0; index < Report.Body.MAXIMUM_BRANCH_COUNT; index++) {
        Certificate stored = getDocument(bank, index).loadValue(context.getStore());
        if (stored == null || stored.statement().epoch() != context.getEpoch()) {
          break;
        }
        seat.citations.put(stored.statement(), new Citation(index, stored));
      }
    }
  }

  List<Certificate> listCertificates(int bank) {
    SeatCitations seat = citationsByBank.get(bank);
    return seat == null
        ? List.of()
        : seat.citations.values().stream().map(Citation::certificate).toList();
  }

  /** Returns the certificate of {@code statement} that any seat has cited, or null. */
  @Nullable Certificate findCertificate(Statement statement) {
    for (SeatCitations seat : citationsByBank.values()) {
      Citation citation = seat.citations.get(statement);
      if (citation != null) {
        return citation.certificate;
      }
    }
    return null;
  }

  /**
   * @param isRelayed whether another seat than {@code bank} is the source. Such a certificate
   *     evicts only that of a committed block, so a faulty relay cannot remove what {@code bank}
   *     has cited.
   */
  void addCertificate(int bank, Certificate verified, boolean isRelayed) {
    SeatCitations seat = citationsByBank.get(bank);
    if (seat == null) {
      return;
    }
    Citation citation = seat.citations.get(verified.statement());
    boolean isFull = seat.citations.size() == Report.Body.MAXIMUM_BRANCH_COUNT;
    if (isRelayed && (citation != null || (isFull && !moveCommittedFirst(seat)))) {
      return;
    }
    if (citation == null) {
      int slotIndex =
          isFull ? seat.citations.pollFirstEntry().getValue().slotIndex : seat.citations.size();
      citation = new Citation(slotIndex, verified);
      if (seat.writeCount < MAXIMUM_WRITES_PER_SEAT) {
        seat.writeCount++;
        getDocument(bank, slotIndex).saveValue(context.getStore(), verified);
      }
    }
    if (isRelayed) {
      seat.citations.putFirst(verified.statement(), citation);
    } else {
      seat.citations.putLast(verified.statement(), citation);
    }
  }

  /** Makes a citation of a committed block the next to be evicted, or returns false. */
  private boolean moveCommittedFirst(SeatCitations seat) {
    for (Citation citation : seat.citations.values()) {
      if (!isCitable.test(citation.certificate)) {
        seat.citations.putFirst(citation.certificate.statement(), citation);
        return true;
      }
    }
    return false;
  }

  private static StoredDocument<Certificate> getDocument(int bank, int slotIndex) {
    return StoredDocument.of("citation-" + bank + "-" + slotIndex, Certificate::read)
        .withVersion(FORMAT_VERSION);
  }
}
