package org.zinnia.node.audit;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.zinnia.history.audit.BundleFile;
import org.zinnia.history.audit.BundleFile.FrameType;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The frames of a bundle, to be changed and written again with a correct checksum. */
final class EditableBundle {
  final ObjectNode manifest;
  private final Map<FrameType, List<byte[]>> frames = new EnumMap<>(FrameType.class);

  EditableBundle(byte[] content) throws IOException {
    var reader = new BundleFile.Reader(new ByteArrayInputStream(content));
    manifest = (ObjectNode) Documents.parseJson(reader.pollFrame(FrameType.MANIFEST));
    for (var type :
        List.of(FrameType.SURVIVING_BLOCK, FrameType.DISPLACED_BLOCK, FrameType.STATE_CHUNK)) {
      frames.put(type, new ArrayList<>());
      for (byte[] payload; (payload = reader.pollFrame(type)) != null; ) {
        frames.get(type).add(payload);
      }
    }
  }

  List<byte[]> getFrames(FrameType type) {
    return frames.get(type);
  }

  ObjectNode getObject(String pointer) {
    return (ObjectNode) manifest.at(pointer);
  }

  ArrayNode getArray(String pointer) {
    return (ArrayNode) manifest.at(pointer);
  }

  /** Changes the first digit of a hexadecimal field. */
  void changeHex(String pointer, String field) {
    String hex = getObject(pointer).get(field).asString();
    getObject(pointer).put(field, (hex.startsWith("0") ? "1" : "0") + hex.substring(1));
  }

  /** Changes the last entry of the first block that has one. */
  void changeEntry(FrameType type) {
    byte[] block =
        frames.get(type).stream()
            .filter(frame -> ByteReader.decode(frame, FullBlock::read).getOutcomes().length > 0)
            .findFirst()
            .orElseThrow();
    byte[] operation =
        ByteReader.decode(block, FullBlock::read).batches().getFirst().getOperation(0).encode();
    block[Bytes.indexOf(block, operation) + Long.BYTES] ^= 1;
  }

  /** Removes or replaces one part of the manifest, or nothing. Outer parts are the most likely. */
  void changeRandomPart(Random random) {
    JsonNode parent = manifest;
    JsonNode part = selectChild(parent, random);
    while (!part.isEmpty() && random.nextBoolean()) {
      parent = part;
      part = selectChild(parent, random);
    }
    JsonNode selected = part;
    if (parent instanceof ArrayNode array) {
      array.removeIf(selected::equals);
      return;
    }
    String name =
        parent
            .propertyStream()
            .filter(field -> field.getValue().equals(selected))
            .findFirst()
            .orElseThrow()
            .getKey();
    List<JsonNode> sameNameValues = manifest.findValues(name);
    JsonNode replacement =
        switch (random.nextInt(3)) {
          case 0 -> selected.isArray() ? manifest.arrayNode() : manifest.nullNode();
          case 1 -> sameNameValues.get(random.nextInt(sameNameValues.size())).deepCopy();
          default -> selected;
        };
    ((ObjectNode) parent).set(name, replacement);
  }

  private static JsonNode selectChild(JsonNode parent, Random random) {
    return parent.valueStream().toList().get(random.nextInt(parent.size()));
  }

  byte[] encode() throws IOException {
    var output = new ByteArrayOutputStream();
    var writer = new BundleFile.Writer(output);
    writer.writeFrame(FrameType.MANIFEST, manifest.toString().getBytes(StandardCharsets.UTF_8));
    for (var entry : frames.entrySet()) {
      for (byte[] payload : entry.getValue()) {
        writer.writeFrame(entry.getKey(), payload);
      }
    }
    writer.finishFile();
    return output.toByteArray();
  }
}
