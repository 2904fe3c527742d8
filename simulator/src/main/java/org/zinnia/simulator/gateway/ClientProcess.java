package org.zinnia.simulator.gateway;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientEnvironment;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.ClientTransport;
import org.zinnia.client.Credentials;
import org.zinnia.client.LinkShaper;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.simulator.world.Scheduler;
import org.zinnia.simulator.world.SimulatedConsortium;

/** One run of a program with the client library, from its start to its crash. */
final class ClientProcess implements ClientLoop, ClientTransport {

  private final GatewayNetwork network;
  private final Scheduler scheduler;
  private final IntSupplier sideIndex;
  private final ClientRuntime runtime;

  private boolean isInBlockingCall;
  private boolean isTerminated;

  /** It knows only the genesis. {@code sideIndex} selects its side of a fork, 0 or 1. */
  ClientProcess(GatewayNetwork network, IntSupplier sideIndex) {
    this.network = network;
    this.sideIndex = sideIndex;
    scheduler = network.getCluster().getScheduler();
    InstantSource clock = () -> Instant.ofEpochMilli(network.getCluster().getWallClockMillis());
    runtime =
        new ClientRuntime(
            network.getCluster().getGenesisHistory(),
            new ClientEnvironment(
                List.of(this), this, this, clock, () -> {}, /* isDeterministic= */ true),
            LinkShaper.NONE);
  }

  static Credentials createCredentials(int gatewayId) {
    return new Credentials(gatewayId, SimulatedConsortium.getGatewayKey(gatewayId));
  }

  ClientRuntime getRuntime() {
    return runtime;
  }

  int getSideIndex() {
    return sideIndex.getAsInt();
  }

  boolean isInBlockingCall() {
    return isInBlockingCall;
  }

  /** Drops all later events. */
  void terminate() {
    isTerminated = true;
  }

  /** Runs a blocking call in one instant, without delays. Returns null if no replica answers it. */
  <T> @Nullable T callBlocking(Supplier<@Nullable T> call) {
    isInBlockingCall = true;
    try {
      return call.get();
    } catch (UnavailableException | InvalidDataException exception) {
      return null;
    } finally {
      isInBlockingCall = false;
    }
  }

  void scheduleAfter(long delayMillis, Runnable task) {
    if (isInBlockingCall) {
      task.run();
    } else {
      scheduleAt(getNowMillis() + delayMillis, task);
    }
  }

  @Override
  public void execute(Runnable task) {
    scheduleAfter(0, task);
  }

  @Override
  public void scheduleAt(long timeMillis, Runnable task) {
    scheduler.scheduleAt(
        timeMillis,
        () -> {
          if (!isTerminated) {
            task.run();
          }
        });
  }

  @Override
  public long getNowMillis() {
    return scheduler.getTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return network.getRandom();
  }

  @Override
  public boolean isCurrentThread() {
    return true;
  }

  @Override
  public boolean isClosed() {
    return isTerminated;
  }

  @Override
  public void runAndWait(Runnable task) {
    task.run();
  }

  @Override
  public <RequestT, ResponseT> ClientCall<RequestT, ResponseT> createCall(
      ReplicaIdentity replica, MethodDescriptor<RequestT, ResponseT> method, long timeoutMillis) {
    return new SimulatedCall<>(this, network, replica, timeoutMillis);
  }

  @Override
  public ClientCall<Wire.SubmitRequest, Wire.SubmitResponse> createSubmitCall(
      ReplicaIdentity replica, ClientLoop loop) {
    return new SimulatedCall<>(this, network, replica, 0);
  }

  @Override
  public Channel getSharedChannel(ReplicaIdentity replica) {
    return new Channel() {
      @Override
      public <RequestT, ResponseT> ClientCall<RequestT, ResponseT> newCall(
          MethodDescriptor<RequestT, ResponseT> method, CallOptions options) {
        return createCall(replica, method, 0);
      }

      @Override
      public String authority() {
        return replica.gatewayAddress();
      }
    };
  }

  @Override
  public void resetBackoff(ReplicaIdentity replica) {}
}
