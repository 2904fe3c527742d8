package org.zinnia.ledger;

import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.hash.Digest;
import java.util.List;
import org.jspecify.annotations.Nullable;

public final class LedgerSnapshot {
  public static LedgerSnapshot fromChunks(List<byte[]> chunks) { throw new UnsupportedOperationException(); }
  public long getHeight() { throw new UnsupportedOperationException(); }
  public int getEpoch() { throw new UnsupportedOperationException(); }
  public Digest getStateRoot() { throw new UnsupportedOperationException(); }
  public List<Digest> getChunkHashes() { throw new UnsupportedOperationException(); }
  public int getChunkCount() { throw new UnsupportedOperationException(); }
  public byte[] getChunk(int index) { throw new UnsupportedOperationException(); }
  public @Nullable Account getAccount(long id) { throw new UnsupportedOperationException(); }
  public @Nullable GatewayState getGateway(int id) { throw new UnsupportedOperationException(); }
  public List<GatewayState> listGateways(int bank) { throw new UnsupportedOperationException(); }
  public @Nullable AccountProof proveAccount(long id) { throw new UnsupportedOperationException(); }
}
