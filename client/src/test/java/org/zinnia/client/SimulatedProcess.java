package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.ReversalProof;

/** Runs the library against mock replicas on the test's thread, in simulated time. */
final class SimulatedProcess implements ClientLoop, ClientTransport, AutoCloseable {
  private static final long DELAY_MILLIS = 20;
  private static final long TIMEOUT_MILLIS = 120_000;

  private record Task(long timeMillis, long number, Runnable action) {}

  final ClientRuntime runtime;
  final List<ReversalProof> reversals = new ArrayList<>();

  /** Added to each response with receipts on a submit stream, as by a slow cluster. */
  long receiptDelayMillis;

  /** If positive, each such response has a further random delay below this. */
  int receiptJitterMillis;

  /** Gives the responses that the client gets instead of one with receipts. */
  Function<Wire.SubmitResponse, List<Wire.SubmitResponse>> mapReceiptResponse = List::of;

  private final MockCluster cluster;
  private final Queue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::timeMillis).thenComparingLong(Task::number));
  private final RandomGenerator random;
  private final List<GatewayClient> clients = new ArrayList<>();
  private long nowMillis;
  private long taskCount;

  /** Starts from the genesis. */
  SimulatedProcess(MockCluster cluster) {
    this(cluster, cluster.chain.getHistory().getPrefix(0));
  }

  SimulatedProcess(MockCluster cluster, EpochHistory anchor) {
    this.cluster = cluster;
    // Each process needs its own random payment ids.
    random = new SplittableRandom(++cluster.processCount);
    InstantSource clock = () -> Instant.ofEpochMilli(nowMillis);
    runtime =
        new ClientRuntime(
            anchor,
            new ClientEnvironment(
                List.of(this), this, this, clock, tasks::clear, /* isDeterministic= */ true),
            cluster.shaper);
  }

  GatewayClient openClient() {
    return openClient(builder -> builder);
  }

  GatewayClient openClient(UnaryOperator<GatewayClient.Builder> options) {
    return openClient(MockChain.GATEWAY_ID, options);
  }

  GatewayClient openClient(int gatewayId) {
    return openClient(gatewayId, builder -> builder);
  }

  /** Like {@link #openClient()}, with the stored epoch records of {@code directory}. */
  GatewayClient openClient(Path directory) {
    try {
      runtime.persistEpochs(directory.resolve("epochs"));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return openClient();
  }

  private GatewayClient openClient(int gatewayId, UnaryOperator<GatewayClient.Builder> options) {
    GatewayListener listener =
        new GatewayListener() {
          @Override
          public void onReversal(Submission submission, ReversalProof proof) {
            reversals.add(proof);
          }
        };
    clients.add(
        options
            .apply(
                GatewayClient.builder(
                        runtime, new Credentials(gatewayId, MockChain.createKey("gateway")))
                    .setListener(listener))
            .open());
    runFor(3_000);
    return clients.getLast();
  }

  void runFor(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    runUntil(() -> nowMillis >= endMillis);
  }

  void runUntil(BooleanSupplier condition) {
    long deadlineMillis = nowMillis + TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      assertThat(nowMillis)
          .as(
              () ->
                  "the condition is still false, with "
                      + clients.stream().map(GatewayClient::getStatus).toList())
          .isLessThan(deadlineMillis);
      Task task = tasks.poll();
      nowMillis = task == null ? nowMillis + 1_000 : Math.max(nowMillis, task.timeMillis);
      if (task != null) {
        task.action.run();
      }
    }
  }

  Instant getNow() {
    return Instant.ofEpochMilli(nowMillis);
  }

  <T> T awaitFuture(CompletableFuture<T> future) {
    runUntil(future::isDone);
    return future.join();
  }

  SubmissionResult awaitSaved(Submission submission) {
    runUntil(() -> submission.getSaved().isDone());
    return submission.getSaved().join();
  }

  /** Certifies checkpoints until {@code submission} is final. */
  SubmissionResult awaitFinal(Submission submission) {
    runUntil(
        () -> {
          cluster.chain.certifyCheckpoint();
          return submission.getFinal().isDone();
        });
    return submission.getFinal().join();
  }

  /** Like {@link #awaitFinal}, for a submission that must fail with {@code type}. */
  <T extends RuntimeException> T awaitFailure(Submission submission, Class<T> type) {
    assertThatThrownBy(() -> awaitFinal(submission)).hasCauseInstanceOf(type);
    return type.cast(submission.getFinal().exceptionNow());
  }

  @Override
  public void close() {
    clients.forEach(GatewayClient::close);
    runtime.close();
  }

  @Override
  public void execute(Runnable task) {
    scheduleAt(nowMillis, task);
  }

  @Override
  public long getNowMillis() {
    return nowMillis;
  }

  @Override
  public void scheduleAt(long timeMillis, Runnable task) {
    tasks.add(new Task(timeMillis, taskCount++, task));
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public boolean isCurrentThread() {
    return true;
  }

  @Override
  public boolean isClosed() {
    return false;
  }

  @Override
  public void runAndWait(Runnable task) {
    task.run();
  }

  @Override
  public <RequestT, ResponseT> ClientCall<RequestT, ResponseT> createCall(
      ReplicaIdentity replica, MethodDescriptor<RequestT, ResponseT> method, long timeoutMillis) {
    int bank = runtime.getHistory().findBank(replica.replicaKey());
    @SuppressWarnings("unchecked")
    var definition =
        (ServerMethodDefinition<RequestT, ResponseT>)
            cluster.replicas.get(bank).createService().getMethod(method.getFullMethodName());
    return new DelayedCall<>(definition, timeoutMillis);
  }

  @Override
  public ClientCall<Wire.SubmitRequest, Wire.SubmitResponse> createSubmitCall(
      ReplicaIdentity replica, ClientLoop loop) {
    return createCall(replica, GatewayServiceGrpc.getSubmitTransfersMethod(), 0);
  }

  @Override
  public Channel getSharedChannel(ReplicaIdentity replica) {
    throw new UnsupportedOperationException("blocking calls cannot run in simulated time");
  }

  @Override
  public void resetBackoff(ReplicaIdentity replica) {}

  private void deliver(Runnable delivery) {
    scheduleAt(nowMillis + DELAY_MILLIS, delivery);
  }

  private final class DelayedCall<RequestT, ResponseT> extends ClientCall<RequestT, ResponseT> {
    private final ServerMethodDefinition<RequestT, ResponseT> definition;
    private final long timeoutMillis;
    private ServerCall.Listener<RequestT> server;
    private Runnable onTimeout;
    private boolean isUnanswered = true;

    DelayedCall(ServerMethodDefinition<RequestT, ResponseT> definition, long timeoutMillis) {
      this.timeoutMillis = timeoutMillis;
      this.definition = definition;
    }

    @Override
    public void start(Listener<ResponseT> listener, Metadata headers) {
      var responses =
          new ServerCall<RequestT, ResponseT>() {
            @Override
            public void request(int messageCount) {}

            @Override
            public void sendHeaders(Metadata responseHeaders) {}

            @Override
            @SuppressWarnings("unchecked")
            public void sendMessage(ResponseT response) {
              if (response instanceof Wire.SubmitResponse submitted
                  && submitted.getBlocksCount() > 0) {
                for (Wire.SubmitResponse mapped : mapReceiptResponse.apply(submitted)) {
                  int jitterMillis =
                      receiptJitterMillis > 0 ? random.nextInt(receiptJitterMillis) : 0;
                  scheduleAt(
                      nowMillis + DELAY_MILLIS + receiptDelayMillis + jitterMillis,
                      () -> listener.onMessage((ResponseT) mapped));
                }
              } else {
                deliver(() -> listener.onMessage(response));
              }
            }

            @Override
            public void close(Status status, Metadata trailers) {
              isUnanswered = false;
              deliver(() -> listener.onClose(status, trailers));
            }

            @Override
            public boolean isCancelled() {
              return false;
            }

            @Override
            public MethodDescriptor<RequestT, ResponseT> getMethodDescriptor() {
              return definition.getMethodDescriptor();
            }
          };
      server = definition.getServerCallHandler().startCall(responses, headers);
      onTimeout = () -> listener.onClose(Status.DEADLINE_EXCEEDED, new Metadata());
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void sendMessage(RequestT request) {
      deliver(() -> server.onMessage(request));
    }

    @Override
    public void halfClose() {
      deliver(
          () -> {
            server.onHalfClose();
            if (isUnanswered) {
              scheduleAt(nowMillis + timeoutMillis, onTimeout);
            }
          });
    }

    @Override
    public void cancel(String message, Throwable cause) {}
  }
}
