package org.zinnia.consensus.signer;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;

/**
 * Everything that must be on disk before a signature leaves the process.
 *
 * @param decisionHash the hash of the decision block that started the epoch; zero for epoch 0
 * @param isRejoining the earlier state is lost, so nothing may be signed until a lock is adopted
 * @param adoptedView the view of the adopted lock, or 0; votes below it can be this key's own
 * @param abandoned prepare certificates of commit-voted blocks that the lock does not extend
 * @param committed the highest commit certificate under which a block was attested
 * @param attested the highest ATTEST certificate
 * @param report the one report of this epoch; once it exists, the main chain is never signed again
 */
public record SignerState(
    int epoch,
    Digest decisionHash,
    boolean isRejoining,
    long adoptedView,
    VotingState main,
    VotingState change,
    List<Certificate> abandoned,
    @Nullable Certificate committed,
    @Nullable Certificate attested,
    @Nullable Report report)
    implements Encodable {
  /** A report cites these and the lock. */
  public static final int MAXIMUM_ABANDONED_COUNT = Report.Body.MAXIMUM_BRANCH_COUNT - 1;

  /** Formats 1 and 2 lack {@link VotingState#justify}. */
  private static final int FORMAT_VERSION = 3;

  /** This format lacks {@code decisionHash} and {@code committed}. */
  private static final int FIRST_FORMAT_VERSION = 1;

  /** Returns the state of a key that has never signed. */
  public static SignerState createInitial() {
    return createEmpty(0, Digest.ZERO, false);
  }

  static SignerState createEmpty(int epoch, Digest decisionHash, boolean isRejoining) {
    return new SignerState(
        epoch,
        decisionHash,
        isRejoining,
        0,
        VotingState.INITIAL,
        VotingState.INITIAL,
        List.of(),
        null,
        null,
        null);
  }

  /** Returns whether {@code encodedState} needs {@link Signer#convertState}. */
  public static boolean isFirstFormat(byte[] encodedState) {
    return encodedState[0] == FIRST_FORMAT_VERSION;
  }

  public static SignerState read(ByteReader reader) {
    int version = reader.readByte();
    InvalidDataException.require(
        version >= FIRST_FORMAT_VERSION && version <= FORMAT_VERSION,
        "signer state has format version %d, expected %d to %d",
        version,
        FIRST_FORMAT_VERSION,
        FORMAT_VERSION);
    boolean isFirstFormat = version == FIRST_FORMAT_VERSION;
    return new SignerState(
        reader.readEpoch(),
        isFirstFormat ? Digest.ZERO : Digest.read(reader),
        reader.readBoolean(),
        reader.readCounter("adoptedView"),
        VotingState.read(reader, version == FORMAT_VERSION),
        VotingState.read(reader, version == FORMAT_VERSION),
        reader.readList("abandoned", Report.Body.MAXIMUM_BRANCH_COUNT, Certificate::read),
        isFirstFormat ? null : reader.readOptional(Certificate::read),
        reader.readOptional(Certificate::read),
        reader.readOptional(Report::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .writeInt(epoch)
        .write(decisionHash)
        .writeBoolean(isRejoining)
        .writeLong(adoptedView)
        .write(main)
        .write(change)
        .writeList(abandoned)
        .writeOptional(committed)
        .writeOptional(attested)
        .writeOptional(report);
  }

  public VotingState getVoting(Instance instance) {
    return instance == Instance.MAIN ? main : change;
  }

  /** Returns whether this state shows that its key has not signed {@code statement}. */
  public boolean isAboveHighWaterMark(Statement statement) {
    boolean isTracked = statement.kind().isBlockVote() || statement.kind() == StatementKind.REPORT;
    if (isRejoining || !isTracked || statement.epoch() != epoch) {
      return !isRejoining && isTracked && statement.epoch() > epoch;
    }
    if (statement.kind() == StatementKind.REPORT) {
      return report == null;
    }
    VotingState voting = getVoting(statement.instance());
    Rank mark =
        statement.kind() == StatementKind.PREPARE ? voting.highestPrepare() : voting.getLockRank();
    return mark.isBelow(statement.rank());
  }

  SignerState withDecisionHash(Digest hash) {
    return new SignerState(
        epoch,
        hash,
        isRejoining,
        adoptedView,
        main,
        change,
        abandoned,
        committed,
        attested,
        report);
  }

  SignerState withVoting(Instance instance, VotingState voting) {
    boolean isMain = instance == Instance.MAIN;
    return new SignerState(
        epoch,
        decisionHash,
        isRejoining,
        adoptedView,
        isMain ? voting : main,
        isMain ? change : voting,
        abandoned,
        committed,
        attested,
        report);
  }

  SignerState withAbandoned(List<Certificate> certificates) {
    return new SignerState(
        epoch,
        decisionHash,
        isRejoining,
        adoptedView,
        main,
        change,
        List.copyOf(certificates),
        committed,
        attested,
        report);
  }

  SignerState withCommitted(@Nullable Certificate certificate) {
    return new SignerState(
        epoch,
        decisionHash,
        isRejoining,
        adoptedView,
        main,
        change,
        abandoned,
        certificate,
        attested,
        report);
  }

  SignerState withAttested(Certificate certificate) {
    return new SignerState(
        epoch,
        decisionHash,
        isRejoining,
        adoptedView,
        main,
        change,
        abandoned,
        committed,
        certificate,
        report);
  }

  SignerState withReport(Report signedReport) {
    return new SignerState(
        epoch,
        decisionHash,
        isRejoining,
        adoptedView,
        main,
        change,
        abandoned,
        committed,
        attested,
        signedReport);
  }

  SignerState withAdoptedLock(Certificate prepared) {
    return new SignerState(
        epoch,
        decisionHash,
        false,
        prepared.getRank().view(),
        main.adoptLock(prepared),
        change,
        abandoned,
        committed,
        attested,
        report);
  }
}
