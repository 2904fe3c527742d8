package org.zinnia.simulator.world;

import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.receipt.Receipt;

/** Sees what honest replicas and gateways do, while they do it. */
public interface ClusterObserver {
  void onReplicaStarting(Host host);

  void onMessageSent(Host host, Message message);

  void onBlockCommitted(Host host, FullBlock block);

  void onHeadChanged(Host host, ChainHead head);

  /** A gateway got {@code receipt} from {@code host}. */
  void onReceiptServed(Host host, Receipt receipt);
}
