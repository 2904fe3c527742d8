package org.zinnia.protocol.epoch;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/**
 * The part of a committee change that adds banks and replaces admin keys. Both take effect when the
 * next epoch begins, before its replay. Version 0.1.0 cannot decode it.
 *
 * @param newMembers get the next bank ids, and no seat
 */
public record BankChanges(List<Member> newMembers, List<KeyReset> keyResets) implements Encodable {
  public static final BankChanges NONE = new BankChanges(List.of(), List.of());

  /**
   * A new admin key for a bank that cannot rotate its own.
   *
   * @param consent the signature of the bank's seat, or null if it has none. Without it an admin
   *     quorum could take the bank's admin key, and with that its seat.
   */
  public record KeyReset(int bank, PublicKey key, @Nullable Signature consent)
      implements Encodable {
    /** Returns a reset for the newest epoch of {@code history}. */
    public static KeyReset create(
        EpochHistory history, int bank, PublicKey key, @Nullable SigningKey replicaKey) {
      byte[] message = createConsentBytes(history.getChainId(), history.getEpoch(), bank, key);
      return new KeyReset(bank, key, replicaKey == null ? null : replicaKey.sign(message));
    }

    static KeyReset read(ByteReader reader) {
      return new KeyReset(
          BankSet.readBank(reader),
          reader.readKey(),
          reader.readOptional(ByteReader::readSignature));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(bank).writeKey(key).writeBoolean(consent != null);
      if (consent != null) {
        writer.writeSignature(consent);
      }
    }

    private static byte[] createConsentBytes(Digest chainId, int epoch, int bank, PublicKey key) {
      return Domain.ADMIN_KEY_RESET
          .createWriter()
          .write(chainId)
          .writeInt(epoch)
          .writeByte(bank)
          .writeKey(key)
          .toBytes();
    }

    private void verifyConsent(Committee committee, CertificateVerifier verifier) {
      InvalidDataException.require(
          bank >= 0 && bank < committee.getAdminKeys().size(), "there is no bank %d", bank);
      ReplicaIdentity seat = committee.getSeats().get(bank);
      if (seat == null) {
        InvalidDataException.require(
            consent == null, "bank %d has no seat that could consent to the reset", bank);
        return;
      }
      byte[] message = createConsentBytes(verifier.chainId(), committee.getEpoch(), bank, key);
      InvalidDataException.require(
          consent != null
              && verifier.signatureVerifier().verify(seat.replicaKey(), message, consent),
          "bank %d has a seat, and that seat's replica key has not signed the reset of its admin key",
          bank);
    }
  }

  public static BankChanges read(ByteReader reader) {
    BankChanges changes =
        new BankChanges(
            reader.readList("newMembers", Ids.MAXIMUM_BANK_COUNT, Member::read),
            reader.readList("keyResets", Ids.MAXIMUM_BANK_COUNT, KeyReset::read));
    InvalidDataException.require(!changes.equals(NONE), "the change of banks is empty");
    return changes;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeList(newMembers).writeList(keyResets);
  }

  /** Returns {@code adminKeys}, which has one key for each present bank, after these changes. */
  public List<PublicKey> applyTo(List<PublicKey> adminKeys) {
    List<PublicKey> result = new ArrayList<>(adminKeys);
    keyResets.forEach(reset -> result.set(reset.bank, reset.key));
    newMembers.forEach(member -> result.add(member.adminKey()));
    return result;
  }

  /** Throws unless these changes are valid in {@code epoch}, which {@code history} must contain. */
  void verify(EpochHistory history, int epoch) {
    EpochHistory prefix = history.getPrefix(epoch);
    keyResets.forEach(reset -> reset.verifyConsent(prefix.getCommittee(), prefix.getVerifier()));
    InvalidDataException.require(
        keyResets.stream().map(KeyReset::bank).distinct().count() == keyResets.size(),
        "a bank's admin key is reset twice");
    verifyNewKeys(prefix);
    verifyNewMembers(prefix.getMembers());
  }

  /** Documents identify a bank by its admin key, and a key that was replaced may be stolen. */
  private void verifyNewKeys(EpochHistory history) {
    Set<PublicKey> newKeys = new TreeSet<>();
    Stream.concat(keyResets.stream().map(KeyReset::key), newMembers.stream().map(Member::adminKey))
        .forEach(
            key ->
                InvalidDataException.require(
                    history.getVerifier().signatureVerifier().isValidKey(key)
                        && newKeys.add(key)
                        && !history.wasAdminKeyUsed(key),
                    "the new admin key %s is invalid or was used before",
                    key));
  }

  private void verifyNewMembers(List<Member> presentMembers) {
    List<Member> members = new ArrayList<>(presentMembers);
    for (Member member : newMembers) {
      String bic = Member.normalizeBic(member.bic());
      InvalidDataException.require(
          members.stream()
              .noneMatch(
                  other ->
                      other.name().equals(member.name())
                          || (!bic.isEmpty() && Member.normalizeBic(other.bic()).equals(bic))),
          "a bank already has the name \"%s\" or the BIC \"%s\"",
          member.name(),
          member.bic());
      members.add(member);
    }
    InvalidDataException.require(
        members.size() <= Ids.MAXIMUM_BANK_COUNT,
        "%d banks, at most %d allowed",
        members.size(),
        Ids.MAXIMUM_BANK_COUNT);
  }
}
