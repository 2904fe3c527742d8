package org.zinnia.ledger;

import org.zinnia.protocol.entry.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.PublicKey;

public final class GatewayKeys {
  public @Nullable PublicKey getKey(int gatewayId) { throw new UnsupportedOperationException(); }
  public List<PublicKey> listKeys() { throw new UnsupportedOperationException(); }
  public void checkSignatures(Batch batch) { throw new UnsupportedOperationException(); }
  public void checkSignatures(List<Batch> batches) { throw new UnsupportedOperationException(); }
}
