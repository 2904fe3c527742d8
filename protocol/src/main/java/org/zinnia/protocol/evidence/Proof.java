package org.zinnia.protocol.evidence;

import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/**
 * Two statements that no replica following the signing rules signs together, and the keys that did.
 * Its validity depends only on its own bytes and the chain id.
 *
 * @param first the commit vote of a lock violation, or the lower vote of an equivocation
 * @param divergence present exactly for an equivocation at different heights
 */
public record Proof(
    Statement first, Statement second, @Nullable Divergence divergence, List<Culprit> culprits)
    implements Encodable {

  /** A key with its signatures over both statements. */
  public record Culprit(PublicKey key, Signature firstSignature, Signature secondSignature)
      implements Encodable {
    static Culprit read(ByteReader reader) {
      return new Culprit(reader.readKey(), reader.readSignature(), reader.readSignature());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeKey(key).writeSignature(firstSignature).writeSignature(secondSignature);
    }
  }

  /** Shows that the higher block has {@code ancestorHash} at the height of the lower block. */
  public record Divergence(BlockHeader higherHeader, Digest ancestorHash, List<Digest> historyPath)
      implements Encodable {
    static Divergence read(ByteReader reader) {
      return new Divergence(
          BlockHeader.read(reader),
          Digest.read(reader),
          reader.readList("historyPath", Merkle.MAXIMUM_PATH_LENGTH, Digest::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(higherHeader).write(ancestorHash).writeList(historyPath);
    }
  }

  public static Proof read(ByteReader reader) {
    return new Proof(
        Statement.read(reader),
        Statement.read(reader),
        reader.readOptional(Divergence::read),
        reader.readList("culprits", Ids.MAXIMUM_BANK_COUNT, Culprit::read));
  }

  /** Reads a list with room for one proof for each key of two full committees. */
  public static List<Proof> readList(ByteReader reader) {
    return reader.readList("proofs", 2 * Ids.MAXIMUM_BANK_COUNT, Proof::read);
  }

  /** Returns the keys that {@code proofs} name, without verifying them. */
  public static NavigableSet<PublicKey> collectKeys(Collection<Proof> proofs) {
    NavigableSet<PublicKey> keys = new TreeSet<>();
    proofs.forEach(proof -> proof.culprits.forEach(culprit -> keys.add(culprit.key)));
    return keys;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(first).write(second).writeOptional(divergence).writeList(culprits);
  }

  /** Returns the offense, or throws unless the proof holds against every key that it names. */
  public Offense verify(CertificateVerifier verifier) {
    Offense offense =
        divergence == null ? Offense.find(first, second) : verifyDivergence(divergence);
    if (offense == null) {
      throw new InvalidDataException("the two statements do not contradict each other");
    }
    InvalidDataException.require(!culprits.isEmpty(), "proof names no key");
    InvalidDataException.require(
        collectKeys(List.of(this)).size() == culprits.size(), "proof names a key twice");
    for (Culprit culprit : culprits) {
      // Ed25519 libraries disagree on other keys, and the sender of a proof chooses its keys.
      InvalidDataException.require(
          verifier.signatureVerifier().isValidKey(culprit.key),
          "key %s is not a valid public key",
          culprit.key);
      InvalidDataException.require(
          verifier.isSignedBy(first, culprit.key, culprit.firstSignature),
          "key %s did not sign the first statement",
          culprit.key);
      InvalidDataException.require(
          verifier.isSignedBy(second, culprit.key, culprit.secondSignature),
          "key %s did not sign the second statement",
          culprit.key);
    }
    return offense;
  }

  private Offense verifyDivergence(Divergence branch) {
    InvalidDataException.require(
        Offense.isSameView(first, second), "the two statements are not block votes of one view");
    InvalidDataException.require(
        branch.higherHeader.computeId().equals(second.getBlockId()),
        "the header is not the block of the second statement");
    // The leaf index and the tree size are the signed heights; the proof cannot choose them.
    branch.higherHeader.verifyAncestor(
        new BlockId(first.getHeight(), branch.ancestorHash), branch.historyPath);
    InvalidDataException.require(
        !branch.ancestorHash.equals(first.blockHash()), "the two blocks are on one chain");
    return Offense.EQUIVOCATION;
  }
}
