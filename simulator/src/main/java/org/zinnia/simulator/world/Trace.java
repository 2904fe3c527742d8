package org.zinnia.simulator.world;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.simulator.adversary.Messages;

/** The readable record of one run. Recording never changes the run. */
public final class Trace {
  /** Each level includes the lower ones. */
  public enum Level {
    OFF,
    /** Faults, status changes, rollbacks and rejected messages. */
    EVENTS,
    /** Also commits and transfers. */
    COMMITS,
    /** Also every message that is sent. */
    MESSAGES
  }

  private final Level level;
  private final Scheduler scheduler;
  private final Consumer<String> output;

  Trace(Level level, Scheduler scheduler, Consumer<String> output) {
    this.level = level;
    this.scheduler = scheduler;
    this.output = output;
  }

  public void record(Level lineLevel, Object source, Supplier<String> text) {
    if (lineLevel.compareTo(level) <= 0) {
      output.accept(
          String.format(
              Locale.ROOT,
              "%8.3f %-6s %s",
              scheduler.getTimeMillis() / 1000.0,
              source,
              text.get()));
    }
  }

  public void recordEvent(Object source, String text) {
    record(Level.EVENTS, source, () -> text);
  }

  public static String formatStatus(ReplicaStatus status) {
    return "%s epoch=%d view=%d leader=%d height=%d checkpoint=%d signing=%b proven=%s%s: %s"
        .formatted(
            status.state(),
            status.epoch(),
            status.view(),
            status.leader(),
            status.committedTip().height(),
            status.checkpointHeight(),
            status.isSigning(),
            status.provenFaulty(),
            status.recovery() == null ? "" : " " + status.recovery(),
            status.reason());
  }

  static String formatMessage(Message message) {
    StringBuilder text = new StringBuilder(message.getClass().getSimpleName());
    Vote vote = Messages.findVote(message);
    if (vote != null) {
      text.append(' ').append(formatStatement(vote.statement()));
    }
    text.append(
        switch (message) {
          case GossipMessage.Status status ->
              " nonce=%d epoch=%d proven=%s reporters=%s"
                  .formatted(
                      status.nonce(), status.epoch(), status.provenSeats(), status.reporters());
          case OrderingMessage.Proposal proposal ->
              " results=" + proposal.block().header().resultCount();
          case DisseminationMessage.BatchMessage(Batch batch, _, _) -> " " + batch.getDigest();
          case SyncMessage.BlockResponse response ->
              " " + response.firstId() + " count=" + response.blocks().size();
          case SyncMessage.ContentResponse response ->
              " " + response.firstId() + " count=" + response.blocks().size();
          case SyncMessage.HeaderResponse response ->
              " " + response.tip() + " count=" + response.headers().size();
          case GossipMessage.Hello _,
              SyncMessage.HeaderRequest _,
              SyncMessage.BlockRequest _,
              SyncMessage.ContentRequest _,
              SyncMessage.PartialBlockRequest _,
              DisseminationMessage.BatchRequest _,
              DisseminationMessage.Heartbeat _,
              OrderingMessage.ProposalRequest _,
              SyncMessage.ChunkRequest _ ->
              " " + message;
          default -> "";
        });
    Messages.listCertificates(message)
        .forEach(certificate -> text.append(" +").append(formatStatement(certificate.statement())));
    return text.toString();
  }

  public static String formatStatement(Statement statement) {
    return "%s(e%d%s v%d h%d %.6s justify=v%dh%d%s)"
        .formatted(
            statement.kind(),
            statement.epoch(),
            statement.instance() == Instance.MAIN ? "" : " change",
            statement.getView(),
            statement.getHeight(),
            statement.blockHash(),
            statement.justifyRank().view(),
            statement.justifyRank().height(),
            statement.isLastInView() ? " last" : "");
  }
}
