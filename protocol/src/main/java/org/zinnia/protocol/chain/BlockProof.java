package org.zinnia.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/**
 * Shows that a block is committed: a commit or checkpoint certificate of the block itself, or of a
 * descendant whose history contains it.
 *
 * @param winnerPath the path of {@code header} in the history tree of the winner that closed the
 *     certificate's epoch.
 */
public record BlockProof(
    BlockHeader header,
    @Nullable Descendant descendant,
    Certificate certificate,
    @OmittedIfNull @Nullable List<Digest> winnerPath)
    implements Encodable {
  private static final int HAS_DESCENDANT = 1;
  private static final int HAS_WINNER_PATH = 2;

  /** The certified header, and the path of the proven block in its history tree. */
  public record Descendant(BlockHeader header, List<Digest> historyPath) implements Encodable {
    public static Descendant read(ByteReader reader) {
      return new Descendant(
          BlockHeader.read(reader),
          reader.readList("historyPath", Merkle.MAXIMUM_PATH_LENGTH, Digest::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(header).writeList(historyPath);
    }
  }

  public BlockProof(BlockHeader header, @Nullable Descendant descendant, Certificate certificate) {
    this(header, descendant, certificate, null);
  }

  public static BlockProof read(ByteReader reader) {
    BlockHeader header = BlockHeader.read(reader);
    int parts = reader.readByte();
    InvalidDataException.require(
        parts <= (HAS_DESCENDANT | HAS_WINNER_PATH), "block proof has the unknown parts=%d", parts);
    return new BlockProof(
        header,
        (parts & HAS_DESCENDANT) == 0 ? null : Descendant.read(reader),
        Certificate.read(reader),
        (parts & HAS_WINNER_PATH) == 0
            ? null
            : reader.readList("winnerPath", Merkle.MAXIMUM_PATH_LENGTH, Digest::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .write(header)
        .writeByte(
            (descendant == null ? 0 : HAS_DESCENDANT) | (winnerPath == null ? 0 : HAS_WINNER_PATH));
    if (descendant != null) {
      writer.write(descendant);
    }
    writer.write(certificate);
    if (winnerPath != null) {
      writer.writeList(winnerPath);
    }
  }

  public BlockProof withWinnerPath(@Nullable List<Digest> path) {
    return new BlockProof(header, descendant, certificate, path);
  }

  /** Returns the header that the certificate names. */
  public BlockHeader getCertifiedHeader() {
    return descendant == null ? header : descendant.header;
  }

  /**
   * Returns whether the certificate is a checkpoint certificate. That makes the block final only
   * while the certificate's epoch is open; {@code EpochHistory.classifyBlockProof} gives the
   * verdict.
   */
  public boolean isFinal() {
    return certificate.statement().kind() == StatementKind.CONFIRM;
  }

  /**
   * Returns whether block {@code id} is this block or an ancestor, by the two proofs alone.
   *
   * @param proof the verified proof of {@code id}, if there is one
   */
  public boolean impliesAncestor(BlockId id, @Nullable BlockProof proof) {
    return id.equals(header.getParentId())
        || id.equals(header.computeId())
        || (proof != null
            && id.height() < header.height()
            && proof.certificate.getBlockId().equals(certificate.getBlockId()));
  }

  /** Throws unless the certificate is valid under {@code rule} and commits the block. */
  public void verify(CertificateVerifier verifier, Instance instance, SignerRule rule) {
    Statement statement = certificate.statement();
    BlockHeader certifiedHeader = getCertifiedHeader();
    InvalidDataException.require(
        statement.kind() == StatementKind.COMMIT || (isFinal() && instance == Instance.MAIN),
        "a %s certificate does not commit a block",
        statement.kind());
    InvalidDataException.require(
        statement.instance() == instance,
        "certificate is of instance %s, expected %s",
        statement.instance(),
        instance);
    InvalidDataException.require(
        certifiedHeader.computeId().equals(statement.getBlockId()),
        "certificate is not for the header at height %d",
        certifiedHeader.height());
    if (descendant != null) {
      certifiedHeader.verifyAncestor(header.computeId(), descendant.historyPath);
    }
    InvalidDataException.require(
        certifiedHeader.epoch() == statement.epoch() && header.epoch() <= statement.epoch(),
        "a certificate of epoch %d cannot commit a block of epoch %d under a header of epoch %d",
        statement.epoch(),
        header.epoch(),
        certifiedHeader.epoch());
    InvalidDataException.require(
        certifiedHeader.instance() == instance && header.instance() == instance,
        "the certified block is not of instance %s",
        instance);
    verifier.verifyCertificate(certificate, rule);
  }
}
