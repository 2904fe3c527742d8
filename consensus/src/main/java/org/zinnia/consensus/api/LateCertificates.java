package org.zinnia.consensus.api;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;

/**
 * The stored document of COMMIT and CONFIRM certificates that were presented to a replica and that
 * it displaced.
 */
public final class LateCertificates {
  public static final String DOCUMENT_NAME = "late-certificates";
  public static final int MAXIMUM_COUNT = 256;

  /** The presenter of a certificate from gossip, or from a caller without a token. */
  public static final int ANONYMOUS = -1;

  /** The presenter of a certificate from the operator API, or from this replica itself. */
  public static final int OPERATOR = -2;

  private static final int FORMAT_VERSION = 1;

  private LateCertificates() {}

  public static byte[] encodeDocument(List<Certificate> certificates) {
    return new ByteWriter().writeByte(FORMAT_VERSION).writeList(certificates).toBytes();
  }

  /** {@code documents} returns a stored document by its name. */
  public static List<Certificate> load(Function<String, byte @Nullable []> documents) {
    return decodeDocument(documents.apply(DOCUMENT_NAME));
  }

  /** Returns the ids of the blocks that the stored certificates name, each once. */
  public static List<BlockId> listTips(ChainStore store) {
    return load(store::getDocument).stream().map(Certificate::getBlockId).distinct().toList();
  }

  /** Returns the certificate of the greatest height of each epoch, oldest epoch first. */
  public static List<Certificate> selectHighestPerEpoch(Stream<Certificate> certificates) {
    Map<Integer, Certificate> highest = new TreeMap<>();
    certificates.forEach(
        certificate ->
            highest.merge(
                certificate.statement().epoch(),
                certificate,
                BinaryOperator.maxBy(Comparator.comparingLong(held -> held.getRank().height()))));
    return List.copyOf(highest.values());
  }

  /** An absent document has no certificates. */
  public static List<Certificate> decodeDocument(byte @Nullable [] document) {
    if (document == null) {
      return List.of();
    }
    return ByteReader.decode(
        document,
        reader -> {
          reader.readVersion(DOCUMENT_NAME, FORMAT_VERSION);
          return reader.readList("certificates", MAXIMUM_COUNT, Certificate::read);
        });
  }
}
