package org.zinnia.protocol.document;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;

/**
 * A bank's statement of its name, keys and addresses, signed by its admin key. A genesis is built
 * from those without a {@code chainId}. An observer presents one with it to its peers.
 */
public record MemberDocument(
    Member member, Signature signature, @OmittedIfNull @Nullable Digest chainId)
    implements Document, Encodable {
  public static MemberDocument sign(Member member, SigningKey adminKey) {
    return sign(member, null, adminKey);
  }

  public static MemberDocument sign(Member member, @Nullable Digest chainId, SigningKey adminKey) {
    return new MemberDocument(member, adminKey.sign(createSignedBytes(member, chainId)), chainId);
  }

  public static MemberDocument read(ByteReader reader) {
    return new MemberDocument(
        Member.read(reader), reader.readSignature(), reader.readOptional(Digest::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(member).writeSignature(signature).writeOptional(chainId);
  }

  public void verifySignature(SignatureVerifier verifier) {
    InvalidDataException.require(
        verifier.verify(member.adminKey(), createSignedBytes(member, chainId), signature),
        "the member statement is not signed by its admin key %s",
        member.adminKey());
  }

  /** Throws unless this statement is for that chain. An admin key can also serve a rehearsal. */
  public void requireChain(Digest expectedChainId) {
    InvalidDataException.require(
        expectedChainId.equals(chainId),
        "the member file is for %s, expected chain %s; create it with 'zinnia member create --genesis FILE'",
        chainId == null ? "a genesis ceremony" : "chain " + chainId.toHex(),
        expectedChainId.toHex());
  }

  /** Returns the bank whose admin key in the newest epoch signed this statement, or throws. */
  public int verifyBank(EpochHistory history) {
    if (chainId != null) {
      requireChain(history.getChainId());
    }
    int bank = history.getCommittee().getAdminKeys().indexOf(member.adminKey());
    InvalidDataException.require(
        bank >= 0, "key %s is not the admin key of a bank", member.adminKey());
    verifySignature(history.getVerifier().signatureVerifier());
    return bank;
  }

  @Override
  public List<String> verify(EpochHistory genesisHistory) {
    return List.of(
        "The admin key of bank %d signed this statement of replica key %s and transport key %s."
            .formatted(
                verifyBank(genesisHistory),
                member.replica().replicaKey(),
                member.replica().transportKey()));
  }

  private static byte[] createSignedBytes(Member member, @Nullable Digest chainId) {
    return chainId == null ? member.createSignedBytes() : member.createSignedBytes(chainId);
  }

  /**
   * Throws unless {@code genesis} has this member unchanged. Approvals are checked with the admin
   * keys of the same file, so only a known key shows that the file is the one that its bank signed.
   */
  public void requireInGenesis(Genesis genesis) {
    InvalidDataException.require(
        genesis.members().contains(member),
        "chain %s is not the genesis that %s signed: none of its members has the name, keys and addresses of this member file, with admin key %s",
        genesis.computeChainId().toHex(),
        member.bic(),
        member.adminKey());
  }
}
