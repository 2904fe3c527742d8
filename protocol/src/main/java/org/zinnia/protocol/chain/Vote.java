package org.zinnia.protocol.chain;

import java.util.List;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.hash.Digest;

/** One replica's signature over a statement. */
public record Vote(Statement statement, int bank, Signature signature) implements Encodable {
  public static Vote sign(Digest chainId, Statement statement, int bank, SigningKey key) {
    return new Vote(statement, bank, key.sign(statement.createSignedBytes(chainId)));
  }

  public static Vote read(ByteReader reader) {
    return new Vote(Statement.read(reader), BankSet.readBank(reader), reader.readSignature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(statement).writeByte(bank).writeSignature(signature);
  }

  /** Returns this vote as a certificate with one signer, the form in which evidence is compared. */
  public Certificate toCertificate() {
    return new Certificate(statement, BankSet.of(bank), List.of(signature));
  }
}
