package org.zinnia.node.gateway.submit;

import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.node.gateway.SubmitMessages;
import org.zinnia.protocol.entry.EntryContent;

/** Keeps the responses of a session. */
final class RecordingStream implements ResponseStream {
  final List<Wire.SubmitResponse> responses = new CopyOnWriteArrayList<>();
  volatile boolean isReady = true;
  volatile Status status;

  List<Long> listRefused() {
    return responses.stream()
        .flatMap(response -> response.getRefusalsList().stream())
        .flatMap(refusal -> SubmitMessages.listNumbers(refusal).stream())
        .toList();
  }

  List<Long> listReceipts() {
    return responses.stream()
        .flatMap(response -> response.getBlocksList().stream())
        .flatMap(block -> block.getResultsList().stream())
        .map(result -> WireCodec.decodeValue(result.getContent(), EntryContent::read).id().low())
        .toList();
  }

  @Override
  public void requestMessages(int count) {}

  @Override
  public boolean isReady() {
    return isReady;
  }

  @Override
  public void sendResponse(Wire.SubmitResponse response) {
    responses.add(response);
  }

  @Override
  public void closeStream(Status status) {
    this.status = status;
  }
}
