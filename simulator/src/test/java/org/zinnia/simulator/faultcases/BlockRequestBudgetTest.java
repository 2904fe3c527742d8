package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaSetup;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.SimulatedConsortium;

class BlockRequestBudgetTest {
  /** One second of a peer's budget for the consensus lane. */
  private static final int REQUEST_COUNT = 10_000;

  /** The burst of the budget for requested blocks: 64 MiB, at 128 KiB for each request. */
  private static final int ADMITTED_REQUEST_COUNT = 512;

  @Test
  void readsNoIndexOnTheCoreThreadForRequestsBeyondTheBudget() {
    var disk = new MemoryDisk(null);
    var callCount = new AtomicLong();
    var store =
        (ChainStore)
            Proxy.newProxyInstance(
                ChainStore.class.getClassLoader(),
                new Class<?>[] {ChainStore.class},
                (_, method, arguments) -> {
                  callCount.incrementAndGet();
                  return method.invoke(disk, arguments);
                });
    var replica =
        new Replica(
            new ReplicaSetup(
                ReplicaConfig.DEFAULT,
                TrustState.of(new ScriptedCluster(4, BankSet.EMPTY).cluster.getGenesisHistory()),
                SimulatedConsortium.getTransportKey(0),
                List.of(),
                null,
                store,
                new IdleEnvironment(),
                new ReplicaListener() {}));
    PublicKey peer = SimulatedConsortium.getTransportKey(1);
    replica.onPeerConnected(peer);
    var request =
        new SyncMessage.BlockRequest(
            Instance.MAIN,
            LongStream.range(0, Message.MAXIMUM_BLOCK_COUNT)
                .mapToObj(height -> new BlockId(height, Digest.ZERO))
                .toList());
    callCount.set(0);
    for (int index = 0; index < REQUEST_COUNT; index++) {
      replica.onMessage(peer, request);
    }

    assertThat(callCount.get())
        .as("store lookups on the core thread")
        .isLessThanOrEqualTo(2L * ADMITTED_REQUEST_COUNT * Message.MAXIMUM_BLOCK_COUNT);
  }

  /** Its clock stands still, and it runs no background work. */
  private static final class IdleEnvironment implements Environment {
    @Override
    public void saveTrustState(TrustState trust) {}

    @Override
    public long getTimeMillis() {
      return 0;
    }

    @Override
    public long getWallClockMillis() {
      return 0;
    }

    @Override
    public long createNonce() {
      return 1;
    }

    @Override
    public void send(List<PublicKey> peers, Message message) {}

    @Override
    public void syncStorage(byte[] signerState, Runnable onDurable) {}

    @Override
    public <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {}
  }
}
