package org.zinnia.protocol.chain;

import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.hash.Digest;

/** The content of a block: entries on the main chain, or the decision of an epoch change. */
public interface Payload extends Encodable {
  int ENTRIES = 0;
  int DECISION = 1;

  int getType();

  default Digest computeDigest() {
    return Digest.compute(Domain.PAYLOAD.createWriter().writeByte(getType()).write(this));
  }
}
