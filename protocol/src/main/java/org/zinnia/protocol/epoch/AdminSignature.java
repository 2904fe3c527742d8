package org.zinnia.protocol.epoch;

import java.util.List;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.entry.Ids;

/** One bank's admin signature over a governance document. */
public record AdminSignature(int bank, Signature signature) implements Encodable {
  public static List<AdminSignature> readList(ByteReader reader) {
    return reader.readList(
        "signatures",
        Ids.MAXIMUM_BANK_COUNT,
        element -> new AdminSignature(BankSet.readBank(element), element.readSignature()));
  }

  /** Returns the signers, or throws unless all signatures are valid and form an admin quorum. */
  static BankSet verifyQuorum(
      List<AdminSignature> signatures,
      byte[] message,
      Committee committee,
      SignatureVerifier verifier) {
    List<PublicKey> adminKeys = committee.getAdminKeys();
    BankSet signers = BankSet.EMPTY;
    for (AdminSignature signature : signatures) {
      int bank = signature.bank;
      InvalidDataException.require(!signers.contains(bank), "bank %d signed twice", bank);
      InvalidDataException.require(
          bank < adminKeys.size()
              && verifier.verify(adminKeys.get(bank), message, signature.signature),
          "the admin signature of bank %d is invalid",
          bank);
      signers = signers.add(bank);
    }
    int quorum = Thresholds.getQuorum(adminKeys.size());
    InvalidDataException.require(
        signers.size() >= quorum, "%d admin signatures, %d required", signers.size(), quorum);
    return signers;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeByte(bank).writeSignature(signature);
  }
}
