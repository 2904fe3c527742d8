package org.zinnia.testbed.record;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;

/**
 * One replica's committed chain without its entries, and the evidence that it holds.
 *
 * @param links one for each committed block that the replica could read, in ascending order. An
 *     intact generated history has only its last.
 */
public record ChainExport(List<Link> links, List<EpochRecord> epochRecords, List<Proof> proofs) {
  private static final String FORMAT = "zinnia-chain-export-2";

  /** {@code id} is computed from the stored header. */
  public record Link(BlockId id, Digest parentHash) {}

  public static ChainExport readFile(Path file) throws IOException {
    try (VarintInput input = new VarintInput(file, FORMAT)) {
      List<Link> links = new ArrayList<>();
      for (int count = input.readInt(); count > 0; count--) {
        links.add(new Link(input.readValue(BlockId::read), input.readValue(Digest::read)));
      }
      return new ChainExport(
          links,
          input.readValue(
              reader -> reader.readList("epochRecords", Integer.MAX_VALUE, EpochRecord::read)),
          input.readValue(reader -> reader.readList("proofs", Integer.MAX_VALUE, Proof::read)));
    }
  }

  public void writeFile(Path file) throws IOException {
    try (VarintOutput output = new VarintOutput(file, FORMAT)) {
      output.writeNumber(links.size());
      links.forEach(link -> output.writeValue(link.id).writeValue(link.parentHash));
      output
          .writeValue(writer -> writer.writeList(epochRecords))
          .writeValue(writer -> writer.writeList(proofs));
    }
  }

  /** Returns -1 for an empty chain. */
  public long getTipHeight() {
    return links.isEmpty() ? -1 : links.getLast().id.height();
  }

  /** Assumes a gap-free chain. */
  public boolean containsBlock(BlockId id) {
    return id.equals(findId(id.height()));
  }

  /** Assumes a gap-free chain. */
  public @Nullable BlockId findId(long height) {
    long index = links.isEmpty() ? -1 : height - links.getFirst().id.height();
    return index < 0 || index >= links.size() ? null : links.get((int) index).id;
  }

  /** Returns the number of leading links that each follow the one before. */
  public static int countConnectedLinks(List<Link> links) {
    int count = Math.min(1, links.size());
    while (count < links.size()
        && new BlockId(links.get(count).id.height() - 1, links.get(count).parentHash)
            .equals(links.get(count - 1).id)) {
      count++;
    }
    return count;
  }

  /** Returns the proofs that the replica holds and those in its epoch records. */
  public List<Proof> getAllProofs() {
    return Stream.concat(
            epochRecords.stream().flatMap(record -> record.getAllProofs().stream()),
            proofs.stream())
        .distinct()
        .toList();
  }
}
