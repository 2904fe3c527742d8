package org.zinnia.node.gateway.submit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.io.ThrottledLog;
import org.zinnia.node.gateway.common.FairQueue;
import org.zinnia.node.gateway.submit.BulkReader.Run;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.memory.HeapShare;
import org.zinnia.storage.archive.ArchiveWaits;

/**
 * Answers the {@code lookup_ids} of all streams. After a fork, every gateway needs a few results of
 * nearly every block. So the ids wait without a timeout, and one sweep reads each block once for
 * all. See journal/displaced-receipts.md. Intake thread only.
 */
final class BulkLookups {
  private static final ThrottledLog LOG = new ThrottledLog(BulkLookups.class);

  /** An id takes this much if it is a {@link Run} of its own. */
  private static final int ID_BYTES = 100;

  /** The ids that a bank can have waiting, whatever the others have. */
  private static final int BANK_ID_COUNT = 8 * Limits.MAXIMUM_REQUEST_ENTRY_COUNT;

  /** The answers of one task share one message and one certificate for each stream. */
  private static final int TASK_BLOCK_COUNT = 128;

  private static final int TASK_ID_COUNT = 4 * Limits.MAXIMUM_REQUEST_ENTRY_COUNT;

  /** Only repeated ids reach these two, which bound the memory of one block's answers. */
  private static final int MAXIMUM_BLOCK_RUN_COUNT = 8_192;

  private static final int MAXIMUM_TASK_ID_COUNT = 8 * TASK_ID_COUNT;

  /** The streams share this equally. It is half of what makes the replica close streams. */
  private static final long MAXIMUM_UNREAD_BYTES = SessionTable.MAXIMUM_TOTAL_UNREAD_BYTES / 2;

  private static final long MAXIMUM_STREAM_UNREAD_BYTES = 8 << 20;

  private final BulkReader reader;
  private final SessionTable sessions;
  private final Responder responder;
  private final LookupPacer pacer;
  private final BooleanSupplier isPaused;
  private final BooleanSupplier hasLateReceipts;
  private final Executor readerThreads;
  private final FairQueue indexTasks;
  private final Executor intakeThread;

  /** A second task for each thread covers the time in which the intake thread answers. */
  private final int maximumTaskCount;

  private final LookupSweep<Run> sweep = new LookupSweep<>();

  /** The sweep has passed these while their callers had too much unread. */
  private final Map<SubmitSession, List<Run>> postponedRuns = new HashMap<>();

  private final Multiset<SubmitSession> idCountsBySession = HashMultiset.create();
  private final Multiset<Integer> idCountsByBank = HashMultiset.create();
  private final SweepProgress progress = new SweepProgress();
  private int taskCount;
  private int unlocatedRequestCount;

  /**
   * While {@code isPaused}, ids are only located, and no block is read. While {@code
   * hasLateReceipts}, the sweep takes only one processor.
   */
  BulkLookups(
      BulkReader reader,
      SessionTable sessions,
      Responder responder,
      LookupPacer pacer,
      BooleanSupplier isPaused,
      BooleanSupplier hasLateReceipts,
      Executor readerThreads,
      int threadCount,
      Executor intakeThread) {
    this.reader = reader;
    this.sessions = sessions;
    this.responder = responder;
    this.pacer = pacer;
    this.isPaused = isPaused;
    this.hasLateReceipts = hasLateReceipts;
    this.readerThreads = readerThreads;
    this.intakeThread = intakeThread;
    indexTasks = new FairQueue(readerThreads, threadCount);
    maximumTaskCount = 2 * threadCount;
  }

  /** Throws {@link InvalidDataException} unless {@code ids} is a valid {@code lookup_ids}. */
  static void requireValidIds(ByteString ids) {
    InvalidDataException.require(
        ids.size() % EntryId.LENGTH == 0
            && ids.size() / EntryId.LENGTH <= Limits.MAXIMUM_REQUEST_ENTRY_COUNT,
        "lookup_ids has %d bytes, expected at most %d ids of %d bytes",
        ids.size(),
        Limits.MAXIMUM_REQUEST_ENTRY_COUNT,
        EntryId.LENGTH);
  }

  void addRequest(SubmitSession session, ByteString ids) {
    int bank = session.getPrincipal().getBank();
    if (idCountsByBank.size() >= HeapShare.WAITING_LOOKUPS.getBytes() / ID_BYTES
        && idCountsByBank.count(bank) >= BANK_ID_COUNT) {
      responder.refuseLookups(session, ids, Wire.Refusal.Reason.REASON_OVERLOADED);
      return;
    }
    updateCounts(session, ids.size() / EntryId.LENGTH);
    progress.requestedIdCount += ids.size() / EntryId.LENGTH;
    unlocatedRequestCount++;
    indexTasks.addTask(
        session.getPrincipal().getOwner().party(),
        () -> {
          Optional<BulkReader.Locations> found =
              readLocally(
                  () -> Optional.ofNullable(reader.locateIds(session, ids)), Optional::empty);
          BulkReader.Locations locations = found.orElse(null);
          intakeThread.execute(
              () -> {
                if (locations == null) {
                  updateCounts(session, -ids.size() / EntryId.LENGTH);
                  responder.refuseLookups(session, ids, Wire.Refusal.Reason.REASON_NOT_WRITABLE);
                } else {
                  reportMissingIds(session, locations.missingIds());
                  locations.runs().forEach(this::addRun);
                }
                unlocatedRequestCount--;
                continueSweep();
              });
        });
  }

  /** Call this several times a second. */
  void resumeSweep() {
    for (SubmitSession session : List.copyOf(postponedRuns.keySet())) {
      if (session.isClosed() || session.getLookupBytes() < computeUnreadLimit() / 2) {
        Objects.requireNonNull(postponedRuns.remove(session)).forEach(this::addRun);
      }
    }
    startTasks();
    progress.logIfDue(
        idCountsByBank.size(),
        idCountsBySession.elementSet().size(),
        postponedRuns.size(),
        pacer.getBytesPerMillisecond(),
        isPaused.getAsBoolean());
  }

  private void addRun(Run run) {
    sweep.addLookup(run.session.getPrincipal().getBank(), run.height, run);
  }

  private void postponeRun(Run run) {
    postponedRuns.computeIfAbsent(run.session, _ -> new ArrayList<>()).add(run);
  }

  private void startTasks() {
    while (sweep.getBlockCount() > 0
        && !pacer.isFull()
        && !isPaused.getAsBoolean()
        && taskCount < (hasLateReceipts.getAsBoolean() ? 1 : maximumTaskCount)) {
      List<LookupSweep.Step<Run>> steps = takeSteps();
      if (!steps.isEmpty()) {
        taskCount++;
        progress.readBlockCount += steps.size();
        readerThreads.execute(() -> runTask(steps));
      }
    }
  }

  private List<LookupSweep.Step<Run>> takeSteps() {
    List<LookupSweep.Step<Run>> steps = new ArrayList<>();
    long unreadLimit = computeUnreadLimit();
    int idCount = 0;
    while (steps.size() < TASK_BLOCK_COUNT && idCount < TASK_ID_COUNT) {
      LookupSweep.Step<Run> step = sweep.pollStep();
      if (step == null) {
        break;
      }
      List<Run> runs = new ArrayList<>();
      for (Run run : step.lookups()) {
        if (run.session.isClosed()) {
          updateCounts(run.session, -run.getIdCount());
          progress.droppedIdCount += run.getIdCount();
        } else if (run.session.getLookupBytes() > unreadLimit) {
          postponeRun(run);
        } else if (runs.size() == MAXIMUM_BLOCK_RUN_COUNT || idCount > MAXIMUM_TASK_ID_COUNT) {
          addRun(run);
        } else {
          runs.add(run);
          idCount += run.getIdCount();
        }
      }
      if (!runs.isEmpty()) {
        steps.add(new LookupSweep.Step<>(step.height(), runs));
      }
    }
    return steps;
  }

  private long computeUnreadLimit() {
    int sessionCount = Math.max(1, idCountsBySession.elementSet().size());
    return Math.min(MAXIMUM_STREAM_UNREAD_BYTES, MAXIMUM_UNREAD_BYTES / sessionCount);
  }

  /** Runs on a reader thread. */
  private void runTask(List<LookupSweep.Step<Run>> steps) {
    BulkReader.Answers answers =
        readLocally(
            () -> reader.readReceipts(steps),
            () ->
                new BulkReader.Answers(
                    Map.of(), steps.stream().flatMap(step -> step.lookups().stream()).toList()));
    intakeThread.execute(() -> finishTask(answers));
  }

  private void finishTask(BulkReader.Answers answers) {
    taskCount--;
    for (BulkReader.Answer answer : answers.answers().values()) {
      pacer.addMessage(
          answer.session.getPrincipal().getBank(), answer.getByteCount(), () -> sendAnswer(answer));
    }
    answers.missingRuns().forEach(run -> reportMissingIds(run.session, run.listIds()));
    continueSweep();
  }

  /** The stream can have filled since the task began, and its blocks are then read again. */
  private void sendAnswer(BulkReader.Answer answer) {
    if (answer.session.getLookupBytes() > computeUnreadLimit() * 3 / 2) {
      answer.runs.forEach(this::postponeRun);
      return;
    }
    int idCount = answer.runs.stream().mapToInt(Run::getIdCount).sum();
    updateCounts(answer.session, -idCount);
    progress.answeredIdCount += idCount;
    responder.addLookupReceipts(answer.session, answer.proofs, answer.blocks);
  }

  /**
   * A block that is read before all ids are located may be read again. Meanwhile only {@link
   * #resumeSweep} starts tasks, so that endless requests cannot stop the sweep.
   */
  private void continueSweep() {
    if (unlocatedRequestCount == 0) {
      startTasks();
    }
  }

  private void reportMissingIds(SubmitSession session, List<EntryId> ids) {
    if (!ids.isEmpty()) {
      updateCounts(session, -ids.size());
      sessions.beginResponse(session).getRefusals().addMissingIds(ids);
    }
  }

  private void updateCounts(SubmitSession session, int difference) {
    int bank = session.getPrincipal().getBank();
    session.addPendingCount(difference);
    idCountsBySession.setCount(session, idCountsBySession.count(session) + difference);
    idCountsByBank.setCount(bank, idCountsByBank.count(bank) + difference);
  }

  /**
   * What is only in the object store is reported as missing. The caller then sends the entry, and
   * {@link ReceiptLookup} waits for the store.
   */
  private static <T> T readLocally(Supplier<T> read, Supplier<T> afterFailure) {
    ArchiveWaits.forbidWaits();
    try {
      return read.get();
    } catch (RuntimeException exception) {
      LOG.atWarn().setCause(exception).log("cannot read the index or a block for lookup_ids");
      return afterFailure.get();
    }
  }
}
