package org.zinnia.client.submit;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import org.zinnia.client.Credentials;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.epoch.EpochHistory;

/** Signs and encodes the groups of a request. Idle workers help with a backlog of small groups. */
record GroupSigner(Credentials credentials, Executor workers) {
  /** Fewer groups are not worth the waking of a thread. */
  private static final int PARALLEL_GROUP_COUNT = 128;

  private static final int TASK_GROUP_COUNT = 32;

  /** The content of a group that is not signed yet. */
  record UnsignedGroup(Horizon horizon, List<Group.Item> items) {}

  /** Throws {@link KeyUnavailableException} while the key's device fails. */
  ByteString signGroups(EpochHistory history, List<UnsignedGroup> groups) {
    if (groups.size() < PARALLEL_GROUP_COUNT) {
      return signSerially(history, groups);
    }
    List<FutureTask<ByteString>> tasks =
        Lists.partition(groups, TASK_GROUP_COUNT).stream()
            .map(part -> new FutureTask<>(() -> signSerially(history, part)))
            .toList();
    try {
      tasks.subList(1, tasks.size()).reversed().forEach(workers::execute);
    } catch (RejectedExecutionException exception) {
      return signSerially(history, groups);
    }
    // This does nothing for a task that a worker has begun.
    tasks.forEach(FutureTask::run);
    return ByteString.copyFrom(tasks.stream().map(GroupSigner::awaitTask).toList());
  }

  private ByteString signSerially(EpochHistory history, List<UnsignedGroup> groups) {
    int byteCount = 0;
    for (UnsignedGroup group : groups) {
      byteCount += Group.HEADER_LENGTH + Signature.LENGTH + group.items.size() * Group.Item.LENGTH;
    }
    ByteWriter writer = new ByteWriter(byteCount);
    for (UnsignedGroup group : groups) {
      writer.write(
          Group.sign(
              history.getChainId(),
              history.getEpoch(),
              credentials.gatewayId(),
              group.horizon,
              group.items,
              credentials.key()));
    }
    return UnsafeByteOperations.unsafeWrap(writer.toBuffer());
  }

  private static ByteString awaitTask(FutureTask<ByteString> task) {
    try {
      return Uninterruptibles.getUninterruptibly(task);
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(exception);
    }
  }
}
