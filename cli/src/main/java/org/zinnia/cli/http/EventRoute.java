package org.zinnia.cli.http;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.client.EventFeed;
import org.zinnia.client.EventId;
import org.zinnia.client.LostBranchException;
import org.zinnia.client.QueryClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import tools.jackson.core.JsonGenerator;

/** Serves the bank's feed by long polling. The cursor has all of its state. */
final class EventRoute {
  /** A replica serves 16 feeds of a bank, which all of its instances share. */
  private static final int MAXIMUM_IDLE_FEED_COUNT = 2;

  private static final long IDLE_FEED_MILLIS = 2_000;

  /** A feed's first batch can wait 3 s for a quorum, and shows whether the feed is stale. */
  private static final long FIRST_BATCH_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The receipts and the JSON of a usual batch. */
  private static final long BATCH_BYTES = 8 << 20;

  private final QueryClient queries;

  /**
   * Open feeds by the cursor that they continue from. This cache saves the next request a round
   * trip to a quorum, and keeps the feed's choice of replica. Whoever removes a feed owns it.
   */
  private final Map<String, EventFeed> idleFeeds = new ConcurrentHashMap<>();

  EventRoute(QueryClient queries) {
    this.queries = queries;
  }

  /** Blocks until a batch has events, or until the timeout. */
  Response pollEvents(Request request) throws IOException, InterruptedException {
    WaitOptions wait = request.getWaitOptions();
    SubmissionResult.Finality finality = wait.getFinality();
    String cursorText = request.query().getOrDefault("cursor", "");
    long startHeight = request.getInteger("start_height", Long.MAX_VALUE, 0);
    Wire.EventCursor cursor =
        cursorText.isEmpty()
            ? Wire.EventCursor.newBuilder().setStartHeight(startHeight).build()
            : CursorCodec.decodeCursor(cursorText, finality);
    request.memory().requireBytes(BATCH_BYTES);
    EventFeed idleFeed = idleFeeds.remove(cursorText);
    boolean includesSaved = finality == SubmissionResult.Finality.SAVED;
    EventFeed feed = idleFeed == null ? queries.watchEvents(cursor, includesSaved) : idleFeed;
    boolean isKept = false;
    try {
      EventFeed.Batch batch = awaitEvents(feed, request, wait.getTimeout().toNanos());
      if (idleFeed != null && batch != null && !hasEvents(batch) && !batch.isStale()) {
        // The caller takes this for the end. Only a new feed is confirmed to be current as of now.
        feed.close();
        cursor = batch.cursor();
        feed = queries.watchEvents(cursor, includesSaved);
        batch = awaitEvents(feed, request, 0);
      }
      if (batch == null) {
        return createResponse(CursorCodec.encodeCursor(cursor, finality), null, null);
      }
      String nextCursor = CursorCodec.encodeCursor(batch.cursor(), finality);
      isKept = keepFeed(nextCursor, feed);
      return createResponse(nextCursor, batch, null);
    } catch (LostBranchException lost) {
      return createResponse(CursorCodec.encodeCursor(lost.getCursor(), finality), null, lost);
    } catch (InvalidDataException refusal) {
      throw LogAccess.convertRefusal(refusal);
    } finally {
      if (!isKept) {
        feed.close();
      }
    }
  }

  /** Returns the first batch with events, or else the last one, or null if none has arrived. */
  private static EventFeed.@Nullable Batch awaitEvents(
      EventFeed feed, Request request, long timeoutNanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    EventFeed.Batch last = null;
    while (!request.isAbandoned().getAsBoolean()
        && System.nanoTime() - startNanos
            < (last == null ? Math.max(timeoutNanos, FIRST_BATCH_NANOS) : timeoutNanos)) {
      EventFeed.Batch batch = feed.pollBatch();
      last = batch == null ? last : batch;
      if (batch != null && hasEvents(batch)) {
        break;
      }
    }
    return last;
  }

  private static boolean hasEvents(EventFeed.Batch batch) {
    return !batch.transfers().isEmpty() || !batch.reversals().isEmpty();
  }

  private boolean keepFeed(String cursor, EventFeed feed) {
    if (idleFeeds.size() >= MAXIMUM_IDLE_FEED_COUNT
        || idleFeeds.putIfAbsent(cursor, feed) != null) {
      return false;
    }
    CompletableFuture.delayedExecutor(IDLE_FEED_MILLIS, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              if (idleFeeds.remove(cursor, feed)) {
                feed.close();
              }
            });
    return true;
  }

  private static Response createResponse(
      String cursor, EventFeed.@Nullable Batch batch, @Nullable LostBranchException lost) {
    return Response.ofJson(
        200,
        Response.JSON_TYPE,
        json -> {
          json.writeStartObject().writeArrayPropertyStart("events");
          if (lost != null) {
            json.writeStartObject()
                .writeStringProperty("type", "rollback")
                .writeNumberProperty("height", lost.getHeight())
                .writeEndObject();
          }
          if (batch != null) {
            batch.reversals().forEach(reversal -> writeReversal(json, reversal));
            batch.transfers().forEach(receipt -> writeTransfer(json, receipt));
          }
          json.writeEndArray()
              .writeStringProperty("cursor", cursor)
              .writeBooleanProperty("stale", batch == null || batch.isStale())
              .writeBooleanProperty("may_repeat", batch != null && batch.mayRepeat());
          if (batch != null) {
            json.writeNumberProperty("complete_height", batch.completeHeight());
          }
          json.writeEndObject();
        });
  }

  private static void writeTransfer(JsonGenerator json, Receipt receipt) {
    startEvent(json, "transfer", receipt);
    json.writeEndObject();
  }

  private static void writeReversal(JsonGenerator json, ReversalProof reversal) {
    startEvent(json, "reversal", reversal.displacedReceipt());
    json.writeStringProperty("disposition", reversal.getDisposition().name());
    if (reversal.current() != null) {
      ResultJson.writeEntry(json.writeName("current"), reversal.current());
    }
    json.writeEndObject();
  }

  private static void startEvent(JsonGenerator json, String type, Receipt receipt) {
    json.writeStartObject()
        .writeStringProperty("type", type)
        .writeStringProperty("id", EventId.of(receipt).toString());
    ResultJson.writeEntryFields(json, receipt);
  }
}
