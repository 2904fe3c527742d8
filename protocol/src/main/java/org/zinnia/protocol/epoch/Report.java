package org.zinnia.protocol.epoch;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.hash.Digest;

/** A frozen replica's one signed account of what it has committed and commit-voted. */
public record Report(Body body, int bank, Signature signature) implements Encodable {

  /**
   * Each cited block also stands for its ancestors.
   *
   * @param culprits the seats that the reporter has proven
   * @param committedTip null if the tip is the epoch's starting block
   * @param attested the highest ATTEST certificate of the epoch
   * @param commitVoted the prepare certificate of each maximal block that it commit-voted
   */
  public record Body(
      int epoch,
      BankSet culprits,
      @Nullable CommitteeChange change,
      @Nullable Certificate committedTip,
      @Nullable Certificate attested,
      List<Certificate> commitVoted)
      implements Encodable {
    public static final int MAXIMUM_BRANCH_COUNT = 64;

    public static Body read(ByteReader reader) {
      return new Body(
          reader.readEpoch(),
          BankSet.read(reader),
          reader.readOptional(CommitteeChange::read),
          reader.readOptional(Certificate::read),
          reader.readOptional(Certificate::read),
          reader.readList("commitVoted", MAXIMUM_BRANCH_COUNT, Certificate::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeInt(epoch)
          .write(culprits)
          .writeOptional(change)
          .writeOptional(committedTip)
          .writeOptional(attested)
          .writeList(commitVoted);
    }

    /** The justify rank is derived from the certificates, so a report cannot claim another. */
    public Statement createStatement() {
      Rank justifyRank =
          commitVoted.stream().map(Certificate::getRank).reduce(Rank.ZERO, Rank::max);
      return Statement.forReport(
          epoch, justifyRank, Digest.compute(Domain.REPORT.createWriter().write(this)));
    }

    public List<Certificate> getCertificates() {
      List<Certificate> certificates = new ArrayList<>(commitVoted);
      Stream.of(committedTip, attested).filter(Objects::nonNull).forEach(certificates::add);
      return certificates;
    }
  }

  public static Report read(ByteReader reader) {
    return new Report(Body.read(reader), BankSet.readBank(reader), reader.readSignature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(body).writeByte(bank).writeSignature(signature);
  }

  public Vote toVote() {
    return new Vote(body.createStatement(), bank, signature);
  }

  /** Throws unless the report is signed for its seat and all that it cites is valid. */
  public void verify(EpochHistory history, ClosingRule rule) {
    Committee committee = rule.committee();
    CertificateVerifier verifier = history.getVerifier();
    InvalidDataException.require(
        body.epoch == committee.getEpoch(),
        "report is of epoch %d, expected %d",
        body.epoch,
        committee.getEpoch());
    InvalidDataException.require(
        verifier.isValidVote(toVote(), rule), "report of bank %d has an invalid signature", bank);
    InvalidDataException.require(
        committee.getBanks().containsAll(body.culprits),
        "report of bank %d lists a culprit without a seat",
        bank);
    if (body.change != null) {
      InvalidDataException.require(
          body.change.epoch() == body.epoch, "report cites a change of another epoch");
      body.change.verifyDecided(history);
    }
    verifyCited(body.committedTip, StatementKind.COMMIT, committee, verifier);
    verifyCited(body.attested, StatementKind.ATTEST, committee, verifier);
    body.commitVoted.forEach(
        cited -> verifyCited(cited, StatementKind.PREPARE, committee, verifier));
  }

  private void verifyCited(
      @Nullable Certificate cited,
      StatementKind kind,
      Committee committee,
      CertificateVerifier verifier) {
    if (cited != null) {
      Statement statement = cited.statement();
      InvalidDataException.require(
          statement.kind() == kind
              && statement.epoch() == body.epoch
              && statement.instance() == Instance.MAIN,
          "report of bank %d cites a certificate that is not a %s of this epoch's main chain",
          bank,
          kind);
      verifier.verifyCertificate(cited, kind.selectRule(committee));
    }
  }
}
