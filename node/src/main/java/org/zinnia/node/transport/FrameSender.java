package org.zinnia.node.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.zinnia.io.DeadlineTimer;
import org.zinnia.io.MonotonicClock;

/**
 * The outbound frames of the connections of one loop. The core thread stages frames and hands them
 * over once for each iteration, so each connection gets at most one write for each iteration.
 */
final class FrameSender {
  static final long NO_DELAY = Long.MIN_VALUE;

  /** {@code bytes} is shared by all receivers of a broadcast. */
  record Frame(Connection connection, byte[] bytes, long releaseMillis) {}

  private final EventLoop loop;
  private final DeadlineTimer releaseTimer;
  private final List<Connection> unflushedConnections = new ArrayList<>();

  /** The first delayed frame of each connection that has one. */
  private final PriorityQueue<Frame> firstDelayedFrames =
      new PriorityQueue<>(
          (first, second) -> Long.compare(first.releaseMillis, second.releaseMillis));

  /** Confined to the core thread; every other field is confined to {@link #loop}. */
  private List<Frame> stagedFrames = new ArrayList<>();

  FrameSender(EventLoop loop) {
    this.loop = loop;
    releaseTimer = new DeadlineTimer(loop, () -> writeFrames(List.of()));
  }

  void stageFrame(Frame frame) {
    stagedFrames.add(frame);
  }

  void submitStagedFrames() {
    if (stagedFrames.isEmpty()) {
      return;
    }
    List<Frame> frames = stagedFrames;
    stagedFrames = new ArrayList<>();
    if (loop.inEventLoop()) {
      writeFrames(frames);
    } else {
      loop.execute(() -> writeFrames(frames));
    }
  }

  private void writeFrames(List<Frame> frames) {
    for (Frame frame : frames) {
      ArrayDeque<Frame> delayedFrames = frame.connection.delayedFrames;
      if (frame.releaseMillis == NO_DELAY && delayedFrames.isEmpty()) {
        appendFrame(frame);
      } else {
        delayedFrames.add(frame);
        if (delayedFrames.size() == 1) {
          firstDelayedFrames.add(frame);
        }
      }
    }
    releaseDelayedFrames();
    unflushedConnections.forEach(Connection::flushFrames);
    unflushedConnections.clear();
  }

  private void releaseDelayedFrames() {
    long now = MonotonicClock.getMillis();
    while (!firstDelayedFrames.isEmpty() && firstDelayedFrames.element().releaseMillis <= now) {
      ArrayDeque<Frame> delayedFrames = firstDelayedFrames.remove().connection.delayedFrames;
      appendFrame(delayedFrames.remove());
      if (!delayedFrames.isEmpty()) {
        firstDelayedFrames.add(delayedFrames.element());
      }
    }
    if (!firstDelayedFrames.isEmpty()) {
      releaseTimer.requestRun(firstDelayedFrames.element().releaseMillis);
    }
  }

  private void appendFrame(Frame frame) {
    if (frame.connection.appendFrame(frame.bytes)) {
      unflushedConnections.add(frame.connection);
    }
  }
}
