package org.zinnia.testbed.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.Message;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.PeerAccess;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.adversary.Adversary;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.AdversaryEvent;
import org.zinnia.simulator.adversary.AdversaryHost;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.WallClock;

/** Hosts an {@link Adversary} on the core thread of a malicious replica's node. */
final class AdversaryInterceptor implements MessageInterceptor, AdversaryHost {
  private final Adversary adversary;
  private final SigningKey adminKey;
  private final Path hiddenReceiptFile;
  private volatile @Nullable PeerAccess access;
  private volatile long attackFlags;

  AdversaryInterceptor(
      SigningKey replicaKey, SigningKey adminKey, ReplicaConfig config, Path hiddenReceiptFile) {
    this.adminKey = adminKey;
    this.hiddenReceiptFile = hiddenReceiptFile;
    adversary = new Adversary(replicaKey, config, this);
  }

  /** Callable from any thread once the node has started. */
  void executeCommand(AdversaryCommand command) {
    getAccess().scheduleTask(0, () -> adversary.executeCommand(command));
  }

  /** Returns the value for {@link StatusSample#attackFlags}. */
  long getAttackFlags() {
    return attackFlags;
  }

  @Override
  public void onStart(PeerAccess peerAccess) {
    access = peerAccess;
    peerAccess.scheduleTask(Adversary.TICK_MILLIS, this::runTasks);
  }

  @Override
  public @Nullable Message interceptOutbound(PublicKey peer, Message message) {
    adversary.sendOutbound(List.of(peer), message);
    return null;
  }

  @Override
  public @Nullable Message interceptInbound(PublicKey peer, Message message) {
    return adversary.acceptInbound(peer, message) ? message : null;
  }

  @Override
  public long getTimeMillis() {
    return WallClock.getMicros() / 1000;
  }

  @Override
  public SigningKey getAdminKey() {
    return adminKey;
  }

  @Override
  public ChainHead getHead() {
    return getAccess().getHost().getHead();
  }

  @Override
  public void send(List<PublicKey> peers, Message message) {
    getAccess().sendMessage(peers, message);
  }

  @Override
  public void reportEvent(AdversaryEvent event) {
    switch (event) {
      // Every process derives the partition from the fork event itself.
      case AdversaryEvent.PartitionRequired _ -> {}
      case AdversaryEvent.SideSigned signed ->
          setFlag(StatusSample.getSideFlag(signed.sideIndex()));
      case AdversaryEvent.Misbehaved misbehaved ->
          setFlag(StatusSample.getModeFlag(misbehaved.mode()));
      case AdversaryEvent.HiddenReceipt hidden -> writeReceipt(hidden.receipt());
    }
  }

  private synchronized void setFlag(long flag) {
    attackFlags |= flag;
  }

  private void writeReceipt(Receipt receipt) {
    try {
      Documents.write(hiddenReceiptFile, ReceiptDocument.of(receipt, getHead().history()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void runTasks() {
    getAccess().scheduleTask(Adversary.TICK_MILLIS, this::runTasks);
    adversary.runTasks();
  }

  private PeerAccess getAccess() {
    return Objects.requireNonNull(access, "the node has not started");
  }
}
