package org.zinnia.protocol.document;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.protocol.hash.Digest;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.util.DefaultIndenter;
import tools.jackson.core.util.DefaultPrettyPrinter;
import tools.jackson.core.util.Separators;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads and writes {@link Document} files. Reading checks the form and throws {@link
 * InvalidDataException}; only {@link #verify} checks signatures.
 */
public final class Documents {
  public static final int FORMAT_VERSION = 1;
  public static final int MAXIMUM_LENGTH = 128 << 20;

  private static final List<Class<? extends Document>> TYPES =
      List.of(
          GenesisDocument.class,
          TrustAnchorDocument.class,
          ReceiptDocument.class,
          EvidenceDocument.class,
          ReversalDocument.class,
          UnusedSequenceDocument.class,
          MemberDocument.class,
          SeatDocument.class,
          ProposalDocument.class);

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .defaultPrettyPrinter(
              new DefaultPrettyPrinter(
                      Separators.createDefaultInstance()
                          .withObjectNameValueSpacing(Separators.Spacing.AFTER)
                          .withArrayEmptySeparator(""))
                  .withArrayIndenter(DefaultIndenter.SYSTEM_LINEFEED_INSTANCE))
          .build();

  private Documents() {}

  public static void writeGenesis(Path file, Genesis genesis) throws IOException {
    write(file, GenesisDocument.of(genesis));
  }

  /** Reads a genesis file or a trust anchor. Prefer {@link #readAnchor}, which keeps the epochs. */
  public static Genesis readGenesis(Path file) throws IOException {
    return readAnchor(file).getGenesis();
  }

  /**
   * Reads and verifies a genesis file or a trust anchor. Its record source is {@link AnchorFile}.
   * The summary of a compact anchor counts only once the epoch records confirm it.
   */
  public static EpochHistory readAnchor(Path file) throws IOException {
    return readAnchor(file, LibraryVerifier.INSTANCE);
  }

  /**
   * Like {@link #readAnchor(Path)}, but a summary needs no records.
   *
   * @param fingerprint the one that 'zinnia trust export' prints, from a source that the caller
   *     trusts. Throws {@link InvalidDataException} if the file has another.
   */
  public static EpochHistory readAnchor(Path file, @Nullable Digest fingerprint)
      throws IOException {
    return readAnchor(file, LibraryVerifier.INSTANCE, fingerprint);
  }

  public static EpochHistory readAnchor(Path file, SignatureVerifier verifier) throws IOException {
    return readAnchor(file, verifier, null);
  }

  private static EpochHistory readAnchor(
      Path file, SignatureVerifier verifier, @Nullable Digest fingerprint) throws IOException {
    TrustAnchorDocument anchor = TrustAnchorDocument.readFile(file);
    try {
      return anchor.verifyHistory(verifier, fingerprint).withRecordSource(new AnchorFile(file));
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(file + ": " + exception.getMessage());
    }
  }

  /** Throws {@link java.nio.file.FileAlreadyExistsException} instead of replacing a file. */
  public static void create(Path file, Document document) throws IOException {
    DurableFiles.createFile(file, format(document));
  }

  /** Creates {@code file}, or atomically replaces what {@link #resolveOutput} allows. */
  public static void write(Path file, Document document) throws IOException {
    DurableFiles.replaceFile(resolveOutput(file, document.getClass()), format(document));
  }

  /** Throws if {@code file} exists and is neither empty nor a document of {@code type}. */
  public static Path resolveOutput(Path file, Class<? extends Document> type) throws IOException {
    String typeName = getTypeName(type);
    return DurableFiles.resolveOutput(
        file,
        typeName,
        MAXIMUM_LENGTH,
        content -> {
          try {
            return parseJson(content).path("type").asString("").equals(typeName);
          } catch (InvalidDataException exception) {
            return false;
          }
        });
  }

  /** Reads a document of any type in this package. */
  public static Document read(Path file) throws IOException {
    return read(file, Document.class);
  }

  public static <T extends Document> T read(Path file, Class<T> type) throws IOException {
    return type.cast(read(file, listTypes(type)));
  }

  static Document read(Path file, List<Class<? extends Document>> expectedTypes)
      throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return parse(input.readNBytes(MAXIMUM_LENGTH + 1), expectedTypes);
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(file + ": " + exception.getMessage());
    }
  }

  public static byte[] format(Document document) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (PrintWriter output = new PrintWriter(content, false, StandardCharsets.UTF_8)) {
      printJson(output, createHeader(document).setAll(RecordMapper.toStreamingJson(document)));
    }
    return content.toByteArray();
  }

  public static ObjectNode toJson(Document document) {
    return createHeader(document).setAll(RecordMapper.toJson(document));
  }

  private static ObjectNode createHeader(Document document) {
    return MAPPER
        .createObjectNode()
        .put("type", getTypeName(document.getClass()))
        .put("version", FORMAT_VERSION);
  }

  /** {@code type} is a document record, or {@code Document.class} for any type in this package. */
  public static <T extends Document> T parse(byte[] content, Class<T> type) {
    return type.cast(parse(content, listTypes(type)));
  }

  private static List<Class<? extends Document>> listTypes(Class<? extends Document> type) {
    return type == Document.class ? TYPES : List.of(type);
  }

  private static Document parse(byte[] content, List<Class<? extends Document>> expectedTypes) {
    if (!(parseJson(content) instanceof ObjectNode node)) {
      throw new InvalidDataException("the document is not a JSON object");
    }
    JsonNode typeName = node.path("type");

    List<String> expectedNames = expectedTypes.stream().map(Documents::getTypeName).toList();
    int index = typeName.isString() ? expectedNames.indexOf(typeName.stringValue()) : -1;
    InvalidDataException.require(
        index >= 0,
        "the type field is [%s], expected one of %s",
        describeValue(typeName),
        expectedNames);
    JsonNode version = node.path("version");
    InvalidDataException.require(
        version.isInt() && version.intValue() == FORMAT_VERSION,
        "the version field is [%s], expected %d",
        describeValue(version),
        FORMAT_VERSION);
    return RecordMapper.fromJson(node.remove(List.of("type", "version")), expectedTypes.get(index));
  }

  /** An array or an object can be as large as the document. */
  private static String describeValue(JsonNode value) {
    return value.isContainer() ? value.getNodeType().toString() : value.toString();
  }

  /** Returns indented JSON with a final line break. */
  public static String formatJson(JsonNode node) {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(node) + "\n";
  }

  /** Prints what {@link #formatJson} returns, without holding it in memory. */
  public static void printJson(PrintWriter output, JsonNode node) {
    MAPPER
        .writerWithDefaultPrettyPrinter()
        .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
        .writeValue(output, node);
    output.print("\n");
  }

  /** Rejects duplicate keys, trailing content and more than {@link #MAXIMUM_LENGTH} bytes. */
  public static JsonNode parseJson(byte[] content) {
    InvalidDataException.require(
        content.length <= MAXIMUM_LENGTH,
        "the document is larger than the limit of %d bytes",
        MAXIMUM_LENGTH);
    // Jackson would detect UTF-16 and UTF-32 by these zero bytes, and accept them.
    for (int index = 0; index < Math.min(4, content.length); index++) {
      InvalidDataException.require(content[index] != 0, "invalid JSON: the encoding is not UTF-8");
    }
    try {
      return MAPPER.readTree(content);
    } catch (JacksonException exception) {
      String line =
          exception.getLocation() == null ? "" : " at line " + exception.getLocation().getLineNr();
      throw new InvalidDataException("invalid JSON" + line + ": " + exception.getOriginalMessage());
    }
  }

  /**
   * Returns what {@code document} proves, or throws {@link InvalidDataException} with the cause.
   */
  public static List<String> verify(Document document, Genesis genesis) {
    return verify(document, new EpochHistory(genesis, LibraryVerifier.INSTANCE));
  }

  /** {@code anchor} holds the trusted epochs, which the document must not contradict. */
  public static List<String> verify(Document document, EpochHistory anchor) {
    return createVerdict(document, anchor, anchor).findings();
  }

  /** Returns the results as data too. {@code known} is {@code anchor}, or extends it. */
  public static Verdict createVerdict(Document document, EpochHistory anchor, EpochHistory known) {
    Digest chainId = document.chainId();
    if (chainId != null) {
      requireChain(chainId, anchor);
    }
    return document.createVerdict(anchor, known);
  }

  public static void requireChain(Digest chainId, EpochHistory history) {
    InvalidDataException.require(
        chainId.equals(history.getChainId()),
        "the document is for chain %s, but the genesis is chain %s",
        chainId.toHex(),
        history.getChainId().toHex());
  }

  /** Returns {@code history} extended by {@code records}, or throws if one is invalid. */
  public static EpochHistory appendRecords(EpochHistory history, List<EpochRecord> records) {
    EpochHistory result = history;
    for (EpochRecord record : records) {
      result = result.appendRecord(record);
    }
    return result;
  }

  /** Returns the proofs of an evidence or reversal document, and throws for any other type. */
  public static List<Proof> extractProofs(Document document) {
    return switch (document) {
      case EvidenceDocument evidence -> evidence.proofs();
      case ReversalDocument reversal -> reversal.reversal().proofs();
      default ->
          throw new InvalidDataException(
              "a " + getTypeName(document.getClass()) + " file is not evidence");
    };
  }

  public static String getTypeName(Class<? extends Document> type) {
    return RecordMapper.toSnakeCase(type.getSimpleName().replaceFirst("Document$", ""));
  }
}
