package org.zinnia.node.operator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.io.MonotonicClock;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.storage.FileChainStore;
import tools.jackson.databind.JsonNode;

/**
 * Reads a range of the store's files or blocks, and has the replica repair what is damaged. One
 * request takes a few seconds and the read of one file, and the caller continues where it ends.
 */
public final class ScrubRoute {
  public static final String PATH = "/v1/scrub";

  private static final long STEP_MILLIS = 2_000;

  public record Request(long fromHeight) {}

  /** {@code nextHeight} is above {@code tipHeight} after the last step. */
  public record Progress(long nextHeight, long tipHeight, long unavailableBlockCount) {}

  /**
   * Checks the files after {@code afterFile}, which is empty at first. They come before the blocks.
   */
  public record FileRequest(String afterFile) {}

  /** {@code lastFile} is empty after the last step. */
  public record FileProgress(String lastFile, List<String> failures) {}

  private ScrubRoute() {}

  static Route createRoute(ReplicaHost host) {
    return new Route(
        "POST",
        PATH,
        (_, body) -> {
          JsonNode json = Documents.parseJson(body);
          if (json.has("after_file")) {
            String afterFile = RecordMapper.fromJson(json, FileRequest.class).afterFile;
            return Response.ofJson(
                200, RecordMapper.toJson(checkFiles((FileChainStore) host.getStore(), afterFile)));
          }
          Request request = RecordMapper.fromJson(json, Request.class);
          return Response.ofJson(200, RecordMapper.toJson(readBlocks(host, request.fromHeight)));
        });
  }

  private static FileProgress checkFiles(FileChainStore store, String afterFile) {
    long endMillis = MonotonicClock.getMillis() + STEP_MILLIS;
    List<String> failures = new ArrayList<>();
    try {
      for (var check : store.createScrubber().listChecks().tailMap(afterFile, false).entrySet()) {
        try {
          check.getValue().run();
        } catch (IOException | UncheckedIOException exception) {
          failures.add(check.getKey() + ": " + exception.getMessage());
        }
        if (MonotonicClock.getMillis() >= endMillis) {
          return new FileProgress(check.getKey(), failures);
        }
      }
    } catch (IOException exception) {
      failures.add("cannot list the files: " + exception.getMessage());
    }
    return new FileProgress("", failures);
  }

  private static Progress readBlocks(ReplicaHost host, long fromHeight) {
    ChainStore store = host.getStore();
    long tipHeight = host.getStatus().committedTip().height();
    long endMillis = MonotonicClock.getMillis() + STEP_MILLIS;
    long unavailableCount = 0;
    long height = Math.max(fromHeight, store.getLowestHeight());
    for (; height <= tipHeight && MonotonicClock.getMillis() < endMillis; height++) {
      unavailableCount += store.readCommittedBlock(height) instanceof StoreRead.Unavailable ? 1 : 0;
    }
    for (EpochRecord record : host.getHead().history().getRecords()) {
      for (DisplacedSegment segment : record.decision().displaced()) {
        unavailableCount +=
            readSegment(store, segment, fromHeight, height > tipHeight ? Long.MAX_VALUE : height);
      }
    }
    return new Progress(height, tipHeight, unavailableCount);
  }

  /** Returns how many blocks from {@code fromHeight} to below {@code endHeight} are unavailable. */
  private static long readSegment(
      ChainStore store, DisplacedSegment segment, long fromHeight, long endHeight) {
    long unavailableCount = 0;
    long lowestHeight = Math.max(fromHeight, segment.parentHeight() + 1);
    BlockId id = segment.tip();
    while (id.height() >= lowestHeight && lowestHeight < endHeight) {
      BlockHeader header = store.getHeader(id);
      if (header == null) {
        return unavailableCount + 1;
      }
      unavailableCount += id.height() < endHeight && store.getBlock(id) == null ? 1 : 0;
      id = header.getParentId();
    }
    return unavailableCount;
  }
}
