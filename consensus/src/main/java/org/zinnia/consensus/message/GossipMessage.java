package org.zinnia.consensus.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.release.NodeReleases;
import org.zinnia.protocol.release.UpgradeApproval;

/** A replica's status, and the proofs and documents that a peer lacks. */
public sealed interface GossipMessage extends Message {
  static List<MessageType> listTypes() {
    return List.of(
        new MessageType(4, Hello.class, reader -> new Hello(reader.readLong())),
        new MessageType(5, Status.class, Status::read),
        new MessageType(6, ProofMessage.class, reader -> new ProofMessage(Proof.read(reader))),
        new MessageType(7, ReportMessage.class, reader -> new ReportMessage(Report.read(reader))),
        new MessageType(
            8,
            EpochRecordMessage.class,
            reader -> new EpochRecordMessage(EpochRecord.read(reader))),
        new MessageType(
            9,
            CommitteeChangeMessage.class,
            reader -> new CommitteeChangeMessage(CommitteeChange.read(reader))),
        new MessageType(10, WaiverMessage.class, reader -> new WaiverMessage(Waiver.read(reader))),
        new MessageType(
            60,
            UpgradeMessage.class,
            reader ->
                new UpgradeMessage(
                    UpgradeApproval.read(reader), reader.readEnum(UpgradeStage.values()))),
        new MessageType(
            61, ReleasesMessage.class, reader -> new ReleasesMessage(NodeReleases.read(reader))),
        new MessageType(40, DecisionList.class, DecisionList::read),
        new MessageType(41, RelayRequest.class, RelayRequest::read),
        new MessageType(42, RelayResponse.class, RelayResponse::read),
        new MessageType(
            43, ReadIndexRequest.class, reader -> new ReadIndexRequest(reader.readLong())),
        new MessageType(44, ReadIndexResponse.class, ReadIndexResponse::read),
        new MessageType(45, CitationRequest.class, CitationRequest::read),
        new MessageType(46, CitationResponse.class, CitationResponse::read),
        new MessageType(49, AbandonedProposalList.class, AbandonedProposalList::read),
        new MessageType(
            47,
            DisplacedConfirmation.class,
            reader -> new DisplacedConfirmation(Certificate.read(reader))),
        new MessageType(
            48,
            CitationNoticeMessage.class,
            reader -> new CitationNoticeMessage(CitationNotice.read(reader))));
  }

  /**
   * Asks a peer for its status with {@code nonce} and the newest votes that it holds from the
   * sender.
   */
  record Hello(long nonce) implements GossipMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(nonce);
    }
  }

  /**
   * Periodic gossip and the answer to a {@link Hello}. A receiver that knows more answers with the
   * missing epoch records, proofs, documents and its report.
   *
   * @param nonce the nonce of the answered hello, or 0
   * @param provenSeats the seats of {@code epoch} that the sender has proven
   * @param proofCount how many keys the sender has proven, weighted by the epochs that each proof
   *     covers
   * @param reporters the other seats whose report the sender holds, and its own seat once its
   *     freeze is durable
   * @param governanceFingerprint identifies the committee changes and waivers that the sender holds
   * @param certificates the sender's highest certificates, and the cause of its freeze
   * @param receiverVotes in an answer, the newest votes of the receiver
   */
  record Status(
      long nonce,
      int epoch,
      BankSet provenSeats,
      int proofCount,
      BankSet reporters,
      long governanceFingerprint,
      List<Certificate> certificates,
      List<Vote> receiverVotes)
      implements GossipMessage {
    private static final int MAXIMUM_ITEM_COUNT = 16;

    static Status read(ByteReader reader) {
      return new Status(
          reader.readLong(),
          reader.readEpoch(),
          BankSet.read(reader),
          reader.readInt(),
          BankSet.read(reader),
          reader.readLong(),
          reader.readList("certificates", MAXIMUM_ITEM_COUNT, Certificate::read),
          reader.readList("receiverVotes", MAXIMUM_ITEM_COUNT, Vote::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeLong(nonce)
          .writeInt(epoch)
          .write(provenSeats)
          .writeInt(proofCount)
          .write(reporters)
          .writeLong(governanceFingerprint)
          .writeList(certificates)
          .writeList(receiverVotes);
    }
  }

  /**
   * The successors that the sender follows. A receiver that follows another one, or knows of a
   * second one, answers with the records.
   *
   * @param decisionHashes the hash of each closed epoch's decision block
   * @param disputedEpoch the latest epoch of which the sender holds two successors, or -1
   */
  record DecisionList(List<Digest> decisionHashes, int disputedEpoch) implements GossipMessage {
    static DecisionList read(ByteReader reader) {
      return new DecisionList(
          reader.readList("decisionHashes", 1 << 16, Digest::read), reader.readInt());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeList(decisionHashes).writeInt(disputedEpoch);
    }
  }

  /**
   * Asks for what an epoch change lacks from seats that the sender does not reach.
   *
   * @param noticeSeats the seats whose freeze the sender does not know of
   * @param reportSeats the seats whose report it lacks
   */
  record RelayRequest(int epoch, BankSet noticeSeats, BankSet reportSeats)
      implements GossipMessage {
    static RelayRequest read(ByteReader reader) {
      return new RelayRequest(reader.readEpoch(), BankSet.read(reader), BankSet.read(reader));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeInt(epoch).write(noticeSeats).write(reportSeats);
    }
  }

  /**
   * Answers a {@link RelayRequest}, or offers the sender's own notice for relaying.
   *
   * @param certificates the sender's view entry and highest prepare certificate in the epoch change
   */
  record RelayResponse(
      int epoch, List<FreezeNotice> notices, List<Report> reports, List<Certificate> certificates)
      implements GossipMessage {
    static RelayResponse read(ByteReader reader) {
      return new RelayResponse(
          reader.readEpoch(),
          reader.readList("notices", Ids.MAXIMUM_BANK_COUNT, FreezeNotice::read),
          reader.readList("reports", 1, Report::read),
          reader.readList("certificates", 2, Certificate::read));
    }

    /** Returns how many signatures and certificates the receiver may verify. */
    public int countChecks() {
      return notices.size()
          + certificates.size()
          + reports.stream().mapToInt(report -> 1 + report.body().getCertificates().size()).sum();
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeInt(epoch).writeList(notices).writeList(reports).writeList(certificates);
    }
  }

  /** Asks a seat for the height of its lock, for the reads that arrived before this was sent. */
  record ReadIndexRequest(long nonce) implements GossipMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(nonce);
    }
  }

  /** {@code lockHeight} is that of the sender's last commit vote in {@code epoch}, or 0. */
  record ReadIndexResponse(long nonce, int epoch, long lockHeight) implements GossipMessage {
    static ReadIndexResponse read(ByteReader reader) {
      return new ReadIndexResponse(
          reader.readLong(), reader.readEpoch(), reader.readCounter("lockHeight"));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(nonce).writeInt(epoch).writeLong(lockHeight);
    }
  }

  /** Asks for the abandoned blocks of the lowest bank from {@code firstBank} on that cites any. */
  record CitationRequest(int epoch, int firstBank) implements GossipMessage {
    static CitationRequest read(ByteReader reader) {
      return new CitationRequest(
          reader.readEpoch(), reader.readInt("firstBank", Ids.MAXIMUM_BANK_COUNT));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeInt(epoch).writeInt(firstBank);
    }
  }

  /**
   * The abandoned blocks that the sender, or more seats than the fault bound, have validated.
   *
   * @param citedHeights by bank, the height up to which its seat has cited its abandoned blocks
   */
  record AbandonedProposalList(int epoch, List<BlockId> ids, List<Long> citedHeights)
      implements GossipMessage {
    /** The list has at most this many blocks for each seat, and as many of the highest. */
    public static final int WINDOW_BLOCK_COUNT = 256;

    public static int computeMaximumCount(int seatCount) {
      return (seatCount + 1) * WINDOW_BLOCK_COUNT;
    }

    public static AbandonedProposalList read(ByteReader reader) {
      return new AbandonedProposalList(
          reader.readEpoch(),
          reader.readList("ids", computeMaximumCount(Ids.MAXIMUM_BANK_COUNT), BlockId::read),
          reader.readList(
              "citedHeights", Ids.MAXIMUM_BANK_COUNT, height -> height.readCounter("citedHeight")));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeInt(epoch).writeList(ids).writeList(citedHeights, ByteWriter::writeLong);
    }
  }

  /**
   * The prepare certificates that {@code bank} cites. None means that no bank from it on cites any.
   *
   * @param notice the newest one of {@code bank} that the sender holds
   */
  record CitationResponse(
      int epoch, int bank, List<Certificate> certificates, @Nullable CitationNotice notice)
      implements GossipMessage {
    static CitationResponse read(ByteReader reader) {
      return new CitationResponse(
          reader.readEpoch(),
          reader.readInt("bank", Ids.MAXIMUM_BANK_COUNT),
          reader.readList("certificates", Report.Body.MAXIMUM_BRANCH_COUNT, Certificate::read),
          reader.readOptional(CitationNotice::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeInt(epoch).writeInt(bank).writeList(certificates).writeOptional(notice);
    }
  }

  record CitationNoticeMessage(CitationNotice notice) implements GossipMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(notice);
    }
  }

  /** A CONFIRM certificate of a closed epoch whose block is not in the sender's history. */
  record DisplacedConfirmation(Certificate certificate) implements GossipMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(certificate);
    }
  }

  record ProofMessage(Proof proof) implements GossipMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(proof);
    }
  }

  record ReportMessage(Report report) implements GossipMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(report);
    }
  }

  record EpochRecordMessage(EpochRecord record) implements GossipMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(record);
    }
  }

  record CommitteeChangeMessage(CommitteeChange change) implements GossipMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(change);
    }
  }

  record UpgradeMessage(UpgradeApproval approval, UpgradeStage stage) implements GossipMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(approval).writeByte(stage.ordinal());
    }
  }

  record ReleasesMessage(NodeReleases releases) implements GossipMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(releases);
    }
  }

  record WaiverMessage(Waiver waiver) implements GossipMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(waiver);
    }
  }
}
