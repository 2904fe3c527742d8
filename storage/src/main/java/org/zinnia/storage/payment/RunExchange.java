package org.zinnia.storage.payment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.disk.Disk;

/** Serves the runs in use to other replicas, and stores theirs. */
record RunExchange(RunFiles files, IndexState state, Runnable onChange) implements PaymentRunStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunExchange.class);

  /** Bounds the dirty pages of a download, whose writeback delays the syncs of the log. */
  private static final int CHUNKS_PER_SYNC = 16;

  @Override
  public List<Descriptor> listRuns() {
    return listWholeRuns().stream().map(Run::getDescriptor).toList().reversed();
  }

  @Override
  public @Nullable List<Digest> findChunkDigests(Digest digest) {
    Run run = findRun(digest);
    return run == null ? null : run.getSummary().chunkDigests();
  }

  @Override
  public byte @Nullable [] readChunk(Digest digest, int chunkIndex) {
    Run run = findRun(digest);
    try {
      return run == null || chunkIndex >= run.getSummary().chunkDigests().size()
          ? null
          : run.readChunk(chunkIndex);
    } catch (CorruptRunException exception) {
      if (run != null && state.removeRun(run)) {
        files.reportDamage(exception);
        onChange.run();
      }
      return null;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read a run in " + files.getDirectory(), exception);
    }
  }

  @Override
  public List<Gap> listGaps() {
    return state.listGaps();
  }

  @Override
  public List<Descriptor> listUnconfirmedRuns() {
    return state.listUnconfirmedRuns().stream().map(Run::getDescriptor).toList();
  }

  @Override
  public void confirmRuns(BlockId lastId) {
    state.confirmRuns(lastId);
    onChange.run();
  }

  @Override
  public Download startDownload(Descriptor run) {
    return new FileDownload(run, files.createPath(run.firstHeight(), run.lastId().height()));
  }

  private List<Run> listWholeRuns() {
    return state.getView().coverage().parts().stream()
        .filter(part -> part.source() instanceof Run run && run.getRange().equals(part.range()))
        .map(part -> (Run) part.source())
        .toList();
  }

  private @Nullable Run findRun(Digest digest) {
    return listWholeRuns().stream()
        .filter(run -> run.getDescriptor().digest().equals(digest))
        .findFirst()
        .orElse(null);
  }

  /** Holds no descriptor between calls, so an abandoned one leaves only a temporary file. */
  private final class FileDownload implements Download {
    private final Descriptor descriptor;
    private final Path path;
    private final Path temporaryPath;
    private final long startNanos = System.nanoTime();
    private int chunkCount;

    FileDownload(Descriptor descriptor, Path path) {
      this.descriptor = descriptor;
      this.path = path;
      temporaryPath = Disk.getTemporaryPath(path);
    }

    @Override
    public void writeChunk(int chunkIndex, byte[] chunk) {
      try (Disk.OpenFile file = files.getDisk().openForWriting(temporaryPath)) {
        file.writeBytes(ByteBuffer.wrap(chunk), (long) chunkIndex * CHUNK_BYTES);
        if (++chunkCount % CHUNKS_PER_SYNC == 0) {
          file.syncData();
        }
      } catch (IOException exception) {
        throw reportFailure("write", exception);
      }
    }

    @Override
    public void finishRun() {
      try {
        files.getDisk().syncPath(temporaryPath);
        long fetchMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        files.getDisk().renameFile(temporaryPath, path);
        Run run = openRun();
        if (!run.getDescriptor().equals(descriptor)) {
          files.deleteRun(run);
          throw new IOException(path + " differs from the run that the peers have named");
        }
        files.getDisk().getMetrics().fetchedPaymentRunCount.increment();
        LOGGER
            .atInfo()
            .addKeyValue("first_height", descriptor.firstHeight())
            .addKeyValue("bytes", descriptor.byteCount())
            .addKeyValue("fetch_ms", fetchMillis)
            .log("fetched a run of the payment index");
        state.addUnconfirmedRun(run);
        onChange.run();
      } catch (IOException exception) {
        throw reportFailure("finish", exception);
      }
    }

    @Override
    public void discardChunks() {
      try {
        Files.deleteIfExists(temporaryPath);
      } catch (IOException exception) {
        throw reportFailure("delete", exception);
      }
    }

    private UncheckedIOException reportFailure(String action, IOException cause) {
      String message = "cannot " + action + " the download of " + path;
      LOGGER.warn("{}: {}", message, cause.toString());
      return new UncheckedIOException(message, cause);
    }

    private Run openRun() throws IOException {
      try {
        return files.openFetchedRun(path);
      } catch (IOException exception) {
        Files.deleteIfExists(path);
        throw exception;
      }
    }
  }
}
