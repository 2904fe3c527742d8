package org.zinnia.node.gateway;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.List;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.PackedResults;
import org.zinnia.client.grpc.SharedProofs;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.receipt.Receipt;

/** Encodes the requests of a submit stream, and decodes its answers. */
public final class SubmitMessages {
  private SubmitMessages() {}

  public static Wire.SubmitRequest.Builder createRequest(List<Group> groups) {
    return Wire.SubmitRequest.newBuilder()
        .setFormatVersion(Limits.FORMAT_VERSION)
        .setGroups(ByteString.copyFrom(WireCodec.encodeValues(groups)));
  }

  /** Returns the sequence numbers, or the numbers of {@link TestNetwork#createPaymentId}. */
  public static List<Long> listNumbers(Wire.Refusal refusal) {
    return WireCodec.decodeIds(refusal.getIds()).stream().map(EntryId::low).toList();
  }

  /** Returns a line such as {@code "3 EXPIRED"} for each refused entry. */
  public static List<String> listRefusals(Wire.SubmitResponse response) {
    return response.getRefusalsList().stream()
        .flatMap(
            refusal ->
                listNumbers(refusal).stream()
                    .map(
                        number -> number + " " + refusal.getReason().name().replace("REASON_", "")))
        .toList();
  }

  public static List<Receipt> listReceipts(Wire.SubmitResponse response) {
    return listReceipts(response.getBlocksList());
  }

  /** Verifies that each result is in its block. */
  public static List<Receipt> listPackedReceipts(Wire.SubmitResponse response) {
    return Streams.stream(SharedProofs.restoreProofs(response.getBlocksList()))
        .flatMap(
            block ->
                PackedResults.verifyReceipts(
                    block,
                    WireCodec.decodeValue(block.getBlockProof(), BlockProof::read),
                    _ -> true)
                    .stream())
        .toList();
  }

  public static List<Receipt> listReceipts(List<Wire.BlockReceipts> blocks) {
    return blocks.stream()
        .flatMap(
            block ->
                WireCodec.decodeResults(
                    block, WireCodec.decodeValue(block.getBlockProof(), BlockProof::read))
                    .stream())
        .toList();
  }
}
