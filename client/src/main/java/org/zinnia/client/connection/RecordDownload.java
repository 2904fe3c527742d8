package org.zinnia.client.connection;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.zinnia.client.ClientEnvironment;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.MissingRecordsException;

/**
 * Fetches the records that a compact trust anchor omits. It has its own threads and connections,
 * because the thread that waits for it can be the runtime's only event loop.
 */
final class RecordDownload {
  /**
   * Added to the timeout of one replica for each record, so that small responses cannot extend it.
   */
  private static final long TIMEOUT_MILLIS_PER_RECORD = 20;

  private RecordDownload() {}

  /**
   * Returns {@code anchor} with all of its records, from the first seat of {@code committee} whose
   * records match the anchor's hash. If there is none, throws {@link InvalidDataException} if more
   * seats than may be faulty have valid records that contradict {@code anchor}, and otherwise
   * {@link MissingRecordsException}.
   */
  static EpochHistory fetchHistory(EpochHistory anchor, Committee committee) {
    try {
      return CompletableFuture.supplyAsync(
              () -> fetchFromAnySeat(anchor, committee),
              task -> Thread.ofPlatform().name("zinnia-client-records").daemon().start(task))
          .join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  private static EpochHistory fetchFromAnySeat(EpochHistory anchor, Committee committee) {
    List<ReplicaIdentity> replicas = new ArrayList<>(committee.getSeats().values());
    Collections.shuffle(replicas);
    ClientEnvironment environment = ClientEnvironment.create(1);
    String lastFailure = "";
    List<String> contradictions = new ArrayList<>();
    try {
      for (ReplicaIdentity replica : replicas) {
        EpochHistory history = null;
        try {
          history =
              fetchFromSeat(
                  anchor,
                  GatewayServiceGrpc.newBlockingStub(
                      environment.transport().getSharedChannel(replica)));
          return anchor.mergeHistory(history);
        } catch (StatusRuntimeException | InvalidDataException exception) {
          lastFailure = replica.gatewayAddress() + ": " + exception.getMessage();
          if (history != null) {
            contradictions.add(lastFailure);
          }
        }
      }
    } finally {
      environment.shutdown().run();
    }
    if (contradictions.size() > Thresholds.getFaultBound(committee.getSize())) {
      throw new InvalidDataException(
          "The epoch records of %d of %d replicas contradict the trust anchor of epoch %d, and no replica confirms it (%s). Compare the anchor's fingerprint with other banks."
              .formatted(
                  contradictions.size(),
                  committee.getSize(),
                  anchor.getEpoch(),
                  contradictions.getLast()));
    }
    throw new MissingRecordsException(
        "the epoch records before epoch %d are required, but no replica supplied them (%s). Try again, or write ANCHOR.records with 'zinnia trust records'"
            .formatted(anchor.getEpoch(), lastFailure));
  }

  private static EpochHistory fetchFromSeat(
      EpochHistory anchor, GatewayServiceGrpc.GatewayServiceBlockingStub stub) {
    long remainingMillis =
        Caller.CALL_TIMEOUT_MILLIS + TIMEOUT_MILLIS_PER_RECORD * anchor.getEpoch();
    EpochHistory history = anchor.getPrefix(0);
    while (history.getEpoch() < anchor.getEpoch()) {
      long startNanos = System.nanoTime();
      List<ByteString> records =
          stub.withDeadlineAfter(
                  Math.min(remainingMillis, Caller.CALL_TIMEOUT_MILLIS), TimeUnit.MILLISECONDS)
              .listEpochs(
                  Wire.ListEpochsRequest.newBuilder().setKnownEpoch(history.getEpoch()).build())
              .getView()
              .getEpochRecordsList();
      remainingMillis -= TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      InvalidDataException.require(
          !records.isEmpty(), "its records end at epoch %d", history.getEpoch());
      int missingCount = anchor.getEpoch() - history.getEpoch();
      for (ByteString record : records.subList(0, Math.min(records.size(), missingCount))) {
        history = history.appendRecord(WireCodec.decodeValue(record, EpochRecord::read));
      }
    }
    return history;
  }
}
