package org.zinnia.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/**
 * Shows that a block is committed: a commit or checkpoint certificate of the block itself, or of a
 * descendant whose history contains it.
 */
public record BlockProof(
    BlockHeader header, @Nullable Descendant descendant, Certificate certificate)
    implements Encodable {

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

  public static BlockProof read(ByteReader reader) {
    return new BlockProof(
        BlockHeader.read(reader), reader.readOptional(Descendant::read), Certificate.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(header).writeOptional(descendant).write(certificate);
  }

  /** Returns whether the certificate is a checkpoint certificate, which no recovery reverts. */
  public boolean isFinal() {
    return certificate.statement().kind() == StatementKind.CONFIRM;
  }

  /** Throws unless the certificate is valid under {@code rule} and commits the block. */
  public void verify(CertificateVerifier verifier, Instance instance, SignerRule rule) {
    Statement statement = certificate.statement();
    BlockHeader certifiedHeader = descendant == null ? header : descendant.header;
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
    verifier.verifyCertificate(certificate, rule);
  }
}
