package org.zinnia.node.operator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.io.MonotonicClock;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.FileScrubber;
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
    FileChainStore store = (FileChainStore) host.getStore();
    FileScrubber scrubber = store.createScrubber();
    long tipHeight = host.getStatus().committedTip().height();
    long endMillis = MonotonicClock.getMillis() + STEP_MILLIS;
    long unavailableCount = 0;
    long height = Math.max(fromHeight, store.getLowestHeight());
    for (; height <= tipHeight && MonotonicClock.getMillis() < endMillis; height++) {
      unavailableCount += scrubber.checkCommittedBlock(height) ? 0 : 1;
    }
    long endHeight = height > tipHeight ? Long.MAX_VALUE : height;
    Set<BlockId> displacedIds = new HashSet<>();
    for (EpochRecord record : host.getHead().history().getRecords()) {
      for (DisplacedSegment segment : record.decision().displaced()) {
        boolean isStored =
            addBranch(
                store,
                segment.tip(),
                Math.max(fromHeight, segment.parentHeight() + 1),
                endHeight,
                displacedIds);
        unavailableCount += isStored ? 0 : 1;
      }
    }
    // Retired keys can certify a branch that nobody holds, so only its stored blocks count.
    for (BlockId tip : LateCertificates.listTips(store)) {
      addBranch(store, tip, fromHeight, endHeight, displacedIds);
    }
    unavailableCount += displacedIds.stream().filter(id -> !scrubber.checkBlock(id)).count();
    return new Progress(height, tipHeight, unavailableCount);
  }

  /**
   * Adds to {@code ids} the uncommitted blocks of the branch of {@code tip} from {@code fromHeight}
   * to below {@code endHeight}. Returns false if a header is missing.
   */
  private static boolean addBranch(
      ChainStore store, BlockId tip, long fromHeight, long endHeight, Set<BlockId> ids) {
    if (fromHeight >= endHeight) {
      return true;
    }
    List<BlockId> descending = new ArrayList<>();
    BlockId end = Branch.walkAncestors(store, tip, descending, height -> height >= fromHeight);
    descending.stream().filter(id -> id.height() < endHeight).forEach(ids::add);
    return end.height() < fromHeight || Branch.isCommitted(store, end);
  }
}
