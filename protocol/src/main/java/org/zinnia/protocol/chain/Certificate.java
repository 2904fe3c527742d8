package org.zinnia.protocol.chain;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;

/**
 * Signatures over one statement, in ascending order of bank id. The bitmap makes a repeated signer
 * impossible to express. Whether they are valid and enough is for {@link CertificateVerifier}.
 */
public record Certificate(Statement statement, BankSet signers, List<Signature> signatures)
    implements Encodable {
  public Certificate {
    InvalidDataException.require(
        signers.size() == signatures.size(),
        "certificate has %d signers and %d signatures",
        signers.size(),
        signatures.size());
  }

  public static Certificate of(
      Statement statement, BankSet signers, IntFunction<Signature> signatureOfBank) {
    return new Certificate(
        statement, signers, Arrays.stream(signers.toArray()).mapToObj(signatureOfBank).toList());
  }

  public static Certificate read(ByteReader reader) {
    Statement statement = Statement.read(reader);
    return of(statement, BankSet.read(reader), unused -> reader.readSignature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(statement).write(signers);
    signatures.forEach(writer::writeSignature);
  }

  public Signature getSignature(int bank) {
    if (!signers.contains(bank)) {
      throw new IllegalArgumentException("bank=" + bank + " is not among signers=" + signers);
    }
    return signatures.get(signers.countBelow(bank));
  }

  public Certificate retainSigners(BankSet banks) {
    return banks.containsAll(signers)
        ? this
        : of(statement, signers.intersect(banks), this::getSignature);
  }

  public Rank getRank() {
    return statement.rank();
  }

  public BlockId getBlockId() {
    return statement.getBlockId();
  }
}
