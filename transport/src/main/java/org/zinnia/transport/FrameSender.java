package org.zinnia.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.zinnia.transport.api.Lane;

/**
 * Hands the outbound messages of one core iteration to the connections of one loop, so that each
 * connection packs them together. Confined to the core thread.
 */
final class FrameSender {
  /** {@code bytes} is shared by all receivers of a broadcast. */
  private record Frame(Connection connection, Lane lane, byte[] bytes) {}

  private final EventLoop loop;
  private List<Frame> stagedFrames = new ArrayList<>();

  FrameSender(EventLoop loop) {
    this.loop = loop;
  }

  void stageFrame(Connection connection, Lane lane, byte[] bytes) {
    connection.backlog.recordStagedBytes(lane, bytes.length);
    stagedFrames.add(new Frame(connection, lane, bytes));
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

  private static void writeFrames(List<Frame> frames) {
    Set<Connection> connections = new LinkedHashSet<>();
    for (Frame frame : frames) {
      frame.connection.addMessage(frame.lane, frame.bytes);
      connections.add(frame.connection);
    }
    connections.forEach(Connection::sendPackets);
  }
}
