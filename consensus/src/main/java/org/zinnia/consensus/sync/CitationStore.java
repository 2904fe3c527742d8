package org.zinnia.consensus.sync;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.CitationNotice;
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

    @Nullable CitationNotice notice;
    int writeCount;

    boolean isInNotice(Certificate certificate) {
      return notice != null && notice.body().blockIds().contains(certificate.getBlockId());
    }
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
      CitationNotice notice = getNoticeDocument(bank).loadValue(context.getStore());
      if (notice != null && isNewerNotice(notice.body())) {
        seat.notice = notice;
      }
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

  @Nullable CitationNotice findNotice(int bank) {
    SeatCitations seat = citationsByBank.get(bank);
    return seat == null ? null : seat.notice;
  }

  /** Returns whether {@code body} is of a seat of this epoch, and supersedes its stored notice. */
  boolean isNewerNotice(CitationNotice.Body body) {
    SeatCitations seat = citationsByBank.get(body.bank());
    return seat != null
        && body.epoch() == context.getEpoch()
        && (seat.notice == null || seat.notice.body().highestRank().isBelow(body.highestRank()));
  }

  void addNotice(CitationNotice verified) {
    int bank = verified.body().bank();
    if (isNewerNotice(verified.body())) {
      SeatCitations seat = Objects.requireNonNull(citationsByBank.get(bank));
      seat.notice = verified;
      saveDocument(seat, getNoticeDocument(bank), verified);
    }
  }

  /**
   * @param isRelayed whether another seat than {@code bank} is the source. Unless the notice of
   *     {@code bank} names its block, such a certificate evicts only that of a committed block. So
   *     a faulty relay can neither remove nor keep out what {@code bank} has cited.
   */
  void addCertificate(int bank, Certificate verified, boolean isRelayed) {
    SeatCitations seat = citationsByBank.get(bank);
    if (seat == null) {
      return;
    }
    Citation citation = seat.citations.get(verified.statement());
    boolean isAuthenticated = !isRelayed || seat.isInNotice(verified);
    if (citation != null && !isAuthenticated) {
      return;
    }
    if (citation == null) {
      int slotIndex = seat.citations.size();
      if (slotIndex == Report.Body.MAXIMUM_BRANCH_COUNT) {
        Citation evicted = selectEvictedCitation(seat, isAuthenticated);
        if (evicted == null) {
          return;
        }
        seat.citations.remove(evicted.certificate.statement());
        slotIndex = evicted.slotIndex;
      }
      citation = new Citation(slotIndex, verified);
      saveDocument(seat, getDocument(bank, slotIndex), verified);
    }
    if (isAuthenticated) {
      seat.citations.putLast(verified.statement(), citation);
    } else {
      seat.citations.putFirst(verified.statement(), citation);
    }
  }

  /** Returns the citation that a new one replaces in a full list, or null if it replaces none. */
  private @Nullable Citation selectEvictedCitation(SeatCitations seat, boolean isAuthenticated) {
    Predicate<Certificate> isRetained = isAuthenticated ? seat::isInNotice : isCitable;
    for (Citation citation : seat.citations.values()) {
      if (!isRetained.test(citation.certificate)) {
        return citation;
      }
    }
    return isAuthenticated ? seat.citations.firstEntry().getValue() : null;
  }

  private <T> void saveDocument(SeatCitations seat, StoredDocument<T> document, T value) {
    if (seat.writeCount < MAXIMUM_WRITES_PER_SEAT) {
      seat.writeCount++;
      document.saveValue(context.getStore(), value);
    }
  }

  private static StoredDocument<CitationNotice> getNoticeDocument(int bank) {
    return StoredDocument.of("citation-notice-" + bank, CitationNotice::read)
        .withVersion(FORMAT_VERSION);
  }

  private static StoredDocument<Certificate> getDocument(int bank, int slotIndex) {
    return StoredDocument.of("citation-" + bank + "-" + slotIndex, Certificate::read)
        .withVersion(FORMAT_VERSION);
  }
}
