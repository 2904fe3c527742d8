package org.zinnia.consensus.message;

import java.util.List;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;

/** A seat's signed list of its abandoned blocks, which other seats can relay. It is no evidence. */
public record CitationNotice(Body body, Signature signature) implements Encodable {
  /**
   * The signed part of a notice.
   *
   * @param highestRank that of {@code blockIds}. A seat's lock only rises, so a notice supersedes
   *     those with a lower one.
   */
  public record Body(int epoch, int bank, Rank highestRank, List<BlockId> blockIds)
      implements Encodable {
    /** {@code decisionHash} tells two successors of an epoch apart. It is zero in epoch 0. */
    public byte[] createSignedBytes(Digest chainId, Digest decisionHash) {
      return Domain.CITATION_NOTICE
          .createWriter()
          .write(chainId)
          .write(decisionHash)
          .write(this)
          .toBytes();
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeInt(epoch).writeInt(bank).write(highestRank).writeList(blockIds);
    }
  }

  public static CitationNotice read(ByteReader reader) {
    return new CitationNotice(
        new Body(
            reader.readEpoch(),
            reader.readInt("bank", Ids.MAXIMUM_BANK_COUNT),
            Rank.read(reader),
            reader.readList("blockIds", Report.Body.MAXIMUM_BRANCH_COUNT, BlockId::read)),
        reader.readSignature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(body).writeSignature(signature);
  }
}
