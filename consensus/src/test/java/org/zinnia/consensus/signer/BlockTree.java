package org.zinnia.consensus.signer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.hash.Digest;

/** Headers with known ancestry. Its certificates have no signatures; the signer checks none. */
final class BlockTree implements Ancestry {
  static final Digest CHAIN_ID = Digest.compute(new byte[] {1});
  static final BlockHeader ROOT = BlockHeader.createRoot(CHAIN_ID, 0, Instance.MAIN);

  private final Map<BlockId, BlockId> parents = new HashMap<>();
  private final Map<BlockId, BlockHeader> justifyBlocks = new HashMap<>();

  static Certificate createCertificate(Statement statement) {
    return new Certificate(statement, BankSet.EMPTY, List.of());
  }

  static VerifiedCertificate verifyStatement(Statement statement) {
    SignerRule anySigners =
        new SignerRule() {
          @Override
          public List<PublicKey> getKeys(int bank) {
            return List.of();
          }

          @Override
          public boolean isSufficient(BankSet signers) {
            return true;
          }
        };
    return new CertificateVerifier(CHAIN_ID, LibraryVerifier.INSTANCE)
        .verifyCertificate(createCertificate(statement), anySigners);
  }

  static VerifiedCertificate verifyPrepared(BlockHeader header) {
    return verifyStatement(Statement.forBlock(StatementKind.PREPARE, header));
  }

  static VerifiedCertificate verifyCommitted(BlockHeader header) {
    return verifyStatement(Statement.forBlock(StatementKind.COMMIT, header));
  }

  static Certificate createPrepared(BlockHeader header) {
    return createCertificate(Statement.forBlock(StatementKind.PREPARE, header));
  }

  /** Adds a new block whose justify block is its parent. */
  BlockHeader addBlock(BlockHeader parent, long view) {
    return addBlock(parent, view, parent, 0);
  }

  BlockHeader addBlock(BlockHeader parent, long view, BlockHeader justify, int flags) {
    BlockHeader header =
        new BlockHeader(
            CHAIN_ID,
            parent.epoch(),
            parent.instance(),
            view,
            parent.height() + 1,
            parent.computeId().hash(),
            justify.getRank(parent.epoch()),
            justify.computeId().hash(),
            Digest.ZERO,
            Digest.ZERO,
            0,
            Digest.ZERO,
            0,
            0,
            flags,
            parents.size(),
            null);
    parents.put(header.computeId(), parent.computeId());
    justifyBlocks.put(header.computeId(), justify);
    return header;
  }

  /** A root is its own justify block. */
  BlockHeader getJustifyBlock(BlockHeader header) {
    return justifyBlocks.getOrDefault(header.computeId(), header);
  }

  @Override
  public boolean isAncestor(BlockId ancestor, BlockId descendant) {
    return Stream.iterate(descendant, Objects::nonNull, parents::get).anyMatch(ancestor::equals);
  }
}
