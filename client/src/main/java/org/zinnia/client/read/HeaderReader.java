package org.zinnia.client.read;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;

/** Reads final block headers by height or by time. Thread-safe. */
public final class HeaderReader {
  private final RuntimeCore runtime;
  private final QueryRouter router;

  public HeaderReader(QueryRouter router) {
    runtime = router.getRuntime();
    this.router = router;
  }

  public @Nullable BlockHeader getFinalHeader(long height) {
    return router
        .createBlockFanOut(Wire.GetBlockProofRequest.newBuilder().setHeight(height))
        .findAnswer(response -> verifyFinalHeader(runtime, response, height));
  }

  /** Returns null if {@code response} has no proof. */
  static @Nullable BlockHeader verifyFinalHeader(
      RuntimeCore runtime, Wire.GetBlockProofResponse response, long height) {
    BlockHeader header = verifyFinalHeader(runtime, response.getBlockProof());
    InvalidDataException.require(
        header == null || header.height() == height, "the proof is not of height %d", height);
    return header;
  }

  public @Nullable BlockHeader findFinalHeader(Instant time) {
    long timeMillis = time.toEpochMilli();
    Wire.GetBlockProofRequest.Builder request =
        Wire.GetBlockProofRequest.newBuilder().setNotBeforeMillis(timeMillis);
    BlockHeader header =
        router.createBlockFanOut(request).findAnswer(response -> verifyFirstHeader(response, time));
    EpochHistory history = runtime.getHistory();
    List<BlockHeader> winners =
        history.getRecords().stream().map(record -> record.decision().winner()).toList();
    if (header == null
        || !TimeSearch.isAmbiguous(header, timeMillis, winners, this::getFinalHeader)) {
      return header;
    }
    return TimeSearch.selectAnswer(
        router
            .createBlockFanOut(request)
            .collectAnswers(response -> Optional.ofNullable(verifyFirstHeader(response, time))),
        router.getFaultBound());
  }

  private @Nullable BlockHeader verifyFirstHeader(
      Wire.GetBlockProofResponse response, Instant time) {
    BlockHeader header = verifyFinalHeader(runtime, response.getBlockProof());
    if (header == null) {
      return null;
    }
    BlockHeader parent = verifyFinalHeader(runtime, response.getParentProof());
    boolean isFirst =
        parent == null
            ? header.height() == 1
            : parent.computeId().equals(header.getParentId())
                && parent.timestampMillis() < time.toEpochMilli();
    InvalidDataException.require(
        isFirst && header.timestampMillis() >= time.toEpochMilli(),
        "the block at height %d is not the first at %s",
        header.height(),
        time);
    return header;
  }

  static @Nullable BlockHeader verifyFinalHeader(RuntimeCore runtime, ByteString bytes) {
    if (bytes.isEmpty()) {
      return null;
    }
    BlockProof proof = WireCodec.decodeValue(bytes, BlockProof::read);
    InvalidDataException.require(
        runtime.getHistory().verifyBlockProof(proof) == BlockVerdict.FINAL,
        "the block at height %d is not proven final",
        proof.header().height());
    return proof.header();
  }
}
