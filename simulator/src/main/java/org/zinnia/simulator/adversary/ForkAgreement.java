package org.zinnia.simulator.adversary;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;

/**
 * A barrier at which the malicious replicas agree where a fork starts. Each stops voting and
 * announces its view and its highest prepare certificate; the result is the maximum of each. A
 * replica that has the result sends it before any vote of the fork, and a receiver adopts it.
 *
 * <p>An announcement is a status message whose nonce holds a tag and the view, so that it needs no
 * channel besides the replicas' links.
 */
final class ForkAgreement {
  private static final long PROPOSED_TAG = 0x464f_524b_0000_0000L;
  private static final long AGREED_TAG = 0x464f_524c_0000_0000L;
  private static final long VIEW_MASK = 0xffff_ffffL;

  /** A replica that has not announced within this many request timeouts is taken to be down. */
  private static final int MAXIMUM_TIMEOUT_COUNT = 5;

  private final AttackContext context;
  private final int epoch;
  private final BankSet members;
  private final long commandMillis;
  private final long ownView;
  private BankSet announcers;
  private long lastVotedView;
  private @Nullable Certificate commonPrepare;
  private long nextAnnouncementMillis;
  private boolean isAgreed;

  ForkAgreement(AdversaryCommand.Fork plan, AttackContext context) {
    this.context = context;
    epoch = context.getCommittee().getEpoch();
    members = plan.malicious().intersect(context.getCommittee().getBanks());
    commandMillis = context.getTimeMillis();
    nextAnnouncementMillis = commandMillis + Adversary.PARTITION_DEADLINE_MILLIS;
    announcers = BankSet.of(context.getBank());
    ownView = context.getView();
    lastVotedView = ownView;
    Certificate prepared = context.getHighestPrepare();
    if (prepared != null) {
      mergeCertificate(prepared);
    }
  }

  boolean isAgreed() {
    return isAgreed;
  }

  /** Returns the view in which this replica stopped voting. */
  long getOwnView() {
    return ownView;
  }

  /** Returns the highest view in which a malicious replica voted before the fork. */
  long getLastVotedView() {
    return lastVotedView;
  }

  /** Returns a certificate that is not below any malicious commit vote from before the fork. */
  @Nullable Certificate getCommonPrepare() {
    return commonPrepare;
  }

  /** Returns whether {@code message} is an announcement of {@code bank}. */
  boolean consumeAnnouncement(int bank, Message message) {
    if (!(message instanceof GossipMessage.Status status) || !members.contains(bank)) {
      return false;
    }
    long tag = status.nonce() & ~VIEW_MASK;
    if (status.epoch() != epoch || (tag != PROPOSED_TAG && tag != AGREED_TAG)) {
      return false;
    }
    if (!isAgreed) {
      mergeAnnouncement(bank, status);
      if (tag == AGREED_TAG) {
        announceResult();
      }
    } else if (tag == PROPOSED_TAG) {
      sendAnnouncement(BankSet.of(bank), AGREED_TAG);
    }
    return true;
  }

  void runTasks() {
    long nowMillis = context.getTimeMillis();
    long elapsedMillis = nowMillis - commandMillis;
    if (isAgreed || elapsedMillis < Adversary.PARTITION_DEADLINE_MILLIS) {
      return;
    }
    adoptLastBlock();
    if (announcers.containsAll(members)
        || elapsedMillis > MAXIMUM_TIMEOUT_COUNT * context.getTimeouts().getRequestMillis()) {
      announceResult();
    } else if (nowMillis >= nextAnnouncementMillis) {
      nextAnnouncementMillis = nowMillis + context.getConfig().gossipIntervalMillis();
      sendAnnouncement(members, PROPOSED_TAG);
    }
  }

  /** Votes that were under way at the command can still have ended the view. */
  private void adoptLastBlock() {
    Certificate prepared = context.getHighestPrepare();
    if (prepared != null && prepared.statement().isLastInView()) {
      mergeCertificate(prepared);
    }
  }

  private void mergeCertificate(Certificate prepared) {
    lastVotedView = Math.max(lastVotedView, context.getProvenView(prepared.statement()));
    if (commonPrepare == null || commonPrepare.getRank().isBelow(prepared.getRank())) {
      commonPrepare = prepared;
    }
  }

  private void mergeAnnouncement(int bank, GossipMessage.Status status) {
    announcers = announcers.add(bank);
    lastVotedView = Math.max(lastVotedView, status.nonce() & VIEW_MASK);
    status.certificates().forEach(this::mergeCertificate);
  }

  private void announceResult() {
    isAgreed = true;
    sendAnnouncement(members, AGREED_TAG);
    if (commonPrepare != null && commonPrepare.statement().isLastInView()) {
      // All replicas must count their timeouts from the same view.
      context.sendToPeers(context.getAllPeers(), new OrderingMessage.NewView(commonPrepare, null));
    }
  }

  private void sendAnnouncement(BankSet banks, long tag) {
    context.sendToBanks(
        banks,
        new GossipMessage.Status(
            tag | lastVotedView,
            epoch,
            BankSet.EMPTY,
            0,
            BankSet.EMPTY,
            0,
            commonPrepare == null ? List.of() : List.of(commonPrepare),
            List.of()));
  }
}
