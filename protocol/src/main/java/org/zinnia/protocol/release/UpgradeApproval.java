package org.zinnia.protocol.release;

import java.util.List;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;

/**
 * A governance document that makes every node switch to its staged release of {@code
 * protocolVersion}. A node receives it from peers of any later version, so its encoding never
 * changes.
 *
 * @param omittedSeats the seats that need not have staged the release when this is submitted
 */
public record UpgradeApproval(
    int epoch, int protocolVersion, BankSet omittedSeats, List<AdminSignature> signatures)
    implements Encodable {
  public static UpgradeApproval read(ByteReader reader) {
    return new UpgradeApproval(
        reader.readEpoch(),
        reader.readByte(),
        BankSet.read(reader),
        AdminSignature.readList(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writeTerms(writer).writeList(signatures);
  }

  public byte[] createSignedBytes(Digest chainId) {
    return writeTerms(Domain.UPGRADE_APPROVAL.createWriter().write(chainId)).toBytes();
  }

  /**
   * Returns whether a committee change has revoked this approval. A recovery does not, because it
   * can end while some nodes have switched and the others have not received the approval.
   */
  public boolean isRevoked(EpochHistory history) {
    return history.getRecords().stream()
        .anyMatch(record -> record.getClosedEpoch() >= epoch && record.decision().change() != null);
  }

  /**
   * Throws unless a quorum of the newest admin keys in {@code history} has signed. Those need not
   * be the keys of {@code epoch}, which a late node does not know, so other signatures are ignored.
   */
  public void verify(EpochHistory history) {
    InvalidDataException.require(
        !isRevoked(history), "a committee change has revoked the approval of epoch %d", epoch);
    requireAdminQuorum(history, history.getCommittee());
  }

  /**
   * Returns whether {@link #verify} passes. Throws unless a quorum of the newest admin keys, or of
   * those of {@code epoch}, has signed.
   */
  public boolean verifyInAnyEpoch(EpochHistory history) {
    Committee newest = history.getCommittee();
    if (countSigners(history, newest) >= Thresholds.getQuorum(newest.getAdminKeys().size())) {
      return !isRevoked(history);
    }
    requireAdminQuorum(history, history.getCommittee(Math.min(epoch, history.getEpoch())));
    return false;
  }

  private void requireAdminQuorum(EpochHistory history, Committee committee) {
    long signerCount = countSigners(history, committee);
    int quorum = Thresholds.getQuorum(committee.getAdminKeys().size());
    InvalidDataException.require(
        signerCount >= quorum,
        "%d admin keys of epoch %d have signed the upgrade, %d required",
        signerCount,
        committee.getEpoch(),
        quorum);
  }

  private long countSigners(EpochHistory history, Committee committee) {
    List<PublicKey> adminKeys = committee.getAdminKeys();
    byte[] message = createSignedBytes(history.getChainId());
    SignatureVerifier verifier = history.getVerifier().signatureVerifier();
    return signatures.stream()
        .filter(
            each ->
                each.bank() < adminKeys.size()
                    && verifier.verify(adminKeys.get(each.bank()), message, each.signature()))
        .map(AdminSignature::bank)
        .distinct()
        .count();
  }

  private ByteWriter writeTerms(ByteWriter writer) {
    return writer.writeInt(epoch).writeByte(protocolVersion).write(omittedSeats);
  }
}
