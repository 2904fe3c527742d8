package org.zinnia.node.gateway.common;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.entry.Horizon;

/**
 * Keeps a proof of the horizon that gateways must sign, which changes at most once a minute. Not
 * thread-safe.
 */
public final class HorizonProver {
  private int epoch = -1;
  private Horizon horizon = Horizon.ZERO;
  private ByteString proof = ByteString.EMPTY;

  /** Returns an encoded {@link BlockProof}, or no bytes if the epoch's start has the horizon. */
  public ByteString getProof() {
    return proof;
  }

  /**
   * Returns whether {@code head} has given a new proof. It reads only the header of the committed
   * tip.
   */
  public boolean updateProof(ChainStore store, ChainHead head) {
    int headEpoch = head.history().getEpoch();
    if (headEpoch != epoch) {
      epoch = headEpoch;
      horizon = head.history().getStartHeader(epoch).getHorizon();
      proof = ByteString.EMPTY;
    }
    Certificate certificate = head.commitCertificate();
    if (certificate == null
        || certificate.statement().epoch() != epoch
        || head.payments().horizon().equals(horizon)) {
      return false;
    }
    BlockHeader header = findHeader(store, certificate.getBlockId());
    if (header == null || header.getHorizon().equals(horizon)) {
      return false;
    }
    horizon = header.getHorizon();
    proof = WireCodec.encodeValue(new BlockProof(header, null, certificate));
    return true;
  }

  /** The store is closed while the host reloads its replica. */
  private static @Nullable BlockHeader findHeader(ChainStore store, BlockId id) {
    try {
      return store.getHeader(id);
    } catch (UncheckedIOException _) {
      return null;
    }
  }
}
