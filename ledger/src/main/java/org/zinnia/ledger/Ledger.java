package org.zinnia.ledger;

import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.committee.Genesis;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.crypto.PublicKey;

public final class Ledger {
  public static final int SEQUENCE_GAP_BOUND = 65_536;
  public static Ledger fromGenesis(Genesis genesis, CertificateVerifier verifier) { throw new UnsupportedOperationException(); }
  public static Ledger fromSnapshot(LedgerSnapshot snapshot, CertificateVerifier verifier, GatewayKeys keys) { throw new UnsupportedOperationException(); }
  public int getEpoch() { throw new UnsupportedOperationException(); }
  public long getHeight() { throw new UnsupportedOperationException(); }
  public byte[] execute(List<Batch> batches) { throw new UnsupportedOperationException(); }
  public byte[] executeCertified(List<Batch> batches, byte[] certifiedOutcomes) { throw new UnsupportedOperationException(); }
  public void undo(List<Batch> batches, byte[] outcomes) { throw new UnsupportedOperationException(); }
  public void beginEpoch(Decision decision, BlockSource blocks) { throw new UnsupportedOperationException(); }
  public boolean isReplaying() { throw new UnsupportedOperationException(); }
  public List<Batch> getReplayBatches() { throw new UnsupportedOperationException(); }
  public long getReplayBlocksRemaining() { throw new UnsupportedOperationException(); }
  public List<PublicKey> getAdminKeys(long height) { throw new UnsupportedOperationException(); }
  public @Nullable Outcome checkAdmission(Batch batch, int index) { throw new UnsupportedOperationException(); }
  public @Nullable Account getAccount(long accountId) { throw new UnsupportedOperationException(); }
  public @Nullable GatewayState getGateway(int gatewayId) { throw new UnsupportedOperationException(); }
  public GatewayKeys getGatewayKeys() { throw new UnsupportedOperationException(); }
  public LedgerSnapshot takeSnapshot() { throw new UnsupportedOperationException(); }
}
