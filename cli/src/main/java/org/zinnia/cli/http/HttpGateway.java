package org.zinnia.cli.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.GatewayClient;

/** The routes of openapi.json on one server, with the limits that bound its memory. */
final class HttpGateway implements AutoCloseable {
  /** How long a request in progress can wait for its result after SIGTERM. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAXIMUM_READ_COUNT = 1_024;
  private static final int MAXIMUM_PROBE_COUNT = 64;
  private static final int MAXIMUM_BULK_COUNT = 256;
  private static final int MAXIMUM_POLL_COUNT = 16;

  /**
   * The shares of the heap.
   *
   * @param budgetBytes for bulk requests and feeds; see {@link MemoryBudget}
   * @param openCount see {@link LogAccess#maximumOpenCount}
   */
  record Limits(long budgetBytes, int openCount, int connectionCount) {
    /** A submission and its receipt. */
    private static final int SUBMISSION_BYTES = 2 << 10;

    private static final int MAXIMUM_OPEN_COUNT = 1 << 19;

    /** A watched receipt has its own block proof, so it is larger than a payment. */
    private static final int WATCH_DIVISOR = 16;

    private static final int MAXIMUM_CONNECTION_COUNT = 50_000;

    /** For libraries and the connections to the replicas. */
    private static final int RESERVED_DESCRIPTOR_COUNT = 1_024;

    static Limits ofCurrentProcess() {
      long descriptorLimit =
          ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
              ? system.getMaxFileDescriptorCount()
              : 0;
      return ofProcess(
          Runtime.getRuntime().maxMemory(), descriptorLimit > 0 ? descriptorLimit : Long.MAX_VALUE);
    }

    /** The buffers of connections are outside the heap, where the JVM allows as much again. */
    static Limits ofProcess(long heapBytes, long descriptorLimit) {
      long freeDescriptorCount =
          descriptorLimit - Math.min(descriptorLimit / 2, RESERVED_DESCRIPTOR_COUNT);
      return new Limits(
          heapBytes / 3,
          Math.clamp(heapBytes / 4 / SUBMISSION_BYTES, 1, MAXIMUM_OPEN_COUNT),
          Math.clamp(
              Math.min(heapBytes / 2 / HttpServer.CONNECTION_BYTES, freeDescriptorCount),
              1,
              MAXIMUM_CONNECTION_COUNT));
    }

    /** Returns the part of {@link #openCount} that lookups can take from payments. */
    int getWatchCount() {
      return openCount / WATCH_DIVISOR;
    }
  }

  private final GatewayClient client;
  private final HttpServer server;

  /** The gateway closes the client of {@code log}. */
  HttpGateway(
      LogAccess log, BearerTokens tokens, @Nullable Path settlementAccountsFile, Limits limits)
      throws IOException {
    client = log.client();
    HttpMetrics metrics = new HttpMetrics();
    MemoryBudget budget = new MemoryBudget(limits.budgetBytes);
    Router router = new Router(listRoutes(log, settlementAccountsFile, metrics), tokens);
    server = new HttpServer(router, metrics, budget, limits.connectionCount);
    metrics.addGauge("zinnia_http_connections", "Open connections.", server::getConnectionCount);
    metrics.addGauge(
        "zinnia_http_reserved_bytes", "Memory that large requests hold.", budget::getUsedBytes);
    metrics.addGauge(
        "zinnia_http_pending_payments",
        "Payments without a receipt.",
        () -> client.getStatus().pendingCount());
    metrics.addGauge(
        "zinnia_http_non_final_payments",
        "Payments with a saved receipt.",
        () -> client.getStatus().nonFinalCount());
  }

  /** Returns the bound address. */
  InetSocketAddress startListening(InetSocketAddress address, @Nullable SslContext tls)
      throws IOException {
    return server.startListening(address, tls);
  }

  /** A payment that is still undecided after {@link #DRAIN_TIMEOUT} gets the outcome UNKNOWN. */
  @Override
  public void close() {
    server.drainConnections(DRAIN_TIMEOUT);
    client.close();
    server.drainConnections(FLUSH_TIMEOUT);
    server.close();
  }

  private static List<Route> listRoutes(
      LogAccess log, @Nullable Path settlementAccountsFile, HttpMetrics metrics)
      throws IOException {
    // Bulk requests and feeds compute for long, which would hold the carriers of virtual threads.
    Executor reads = createExecutor("read", Thread.ofVirtual(), MAXIMUM_READ_COUNT);
    Executor probes = createExecutor("probe", Thread.ofVirtual(), MAXIMUM_PROBE_COUNT);
    Executor bulks = createExecutor("bulk", Thread.ofPlatform().daemon(), MAXIMUM_BULK_COUNT);
    Executor polls = createExecutor("feed", Thread.ofPlatform().daemon(), MAXIMUM_POLL_COUNT);
    PaymentRoutes payments = new PaymentRoutes(log, reads);
    StatusRoutes status = new StatusRoutes(log);
    Response openApi = StatusRoutes.readOpenApi();
    List<String> writeParameters = List.of("wait", "timeout", "receipt");
    return List.of(
        new Route("PUT", "/v1/payments/{key}", writeParameters, payments::submitPayment),
        new Route(
            "GET",
            "/v1/payments/{key}",
            List.of("wait", "timeout", "created_at"),
            payments::getPayment),
        new Route("POST", "/v1/payments/{key}/cancel", writeParameters, payments::cancelPayment),
        new Route(
            "GET",
            "/v1/payments",
            List.of("reference", "wait", "timeout"),
            Route.runOn(reads, payments::findReference)),
        new Route(
            "POST",
            "/v1/payments",
            List.of("wait", "timeout", "created_at", "decimal_comma"),
            BulkRoute.MAXIMUM_BODY_LENGTH,
            Route.runOn(bulks, new BulkRoute(log, settlementAccountsFile)::submitPayments)),
        new Route(
            "GET",
            "/v1/events",
            List.of("cursor", "start_height", "wait", "timeout"),
            Route.runOn(polls, new EventRoute(log.queries())::pollEvents)),
        new Route("GET", "/v1/accounts/{id}", List.of(), Route.runOn(reads, status::getAccount)),
        new Route("GET", "/v1/status", List.of(), Route.runOn(reads, _ -> status.getStatus())),
        new Route(
            "GET", "/openapi.json", List.of(), _ -> CompletableFuture.completedFuture(openApi)),
        new Route(
            "GET", "/livez", List.of(), _ -> CompletableFuture.completedFuture(StatusRoutes.OK)),
        new Route("GET", "/readyz", List.of(), Route.runOn(probes, _ -> status.checkReadiness())),
        new Route(
            "GET", "/metrics", List.of(), Route.runOn(probes, _ -> metrics.createResponse())));
  }

  /** Starts a thread for each task, and throws 503 while {@code maximumCount} are running. */
  private static Executor createExecutor(String kind, Thread.Builder threads, int maximumCount) {
    ThreadFactory factory = threads.name("zinnia-http-" + kind).factory();
    Semaphore permits = new Semaphore(maximumCount);
    return task -> {
      if (!permits.tryAcquire()) {
        throw ProblemException.ofUnavailability(
            "the gateway has its limit of %d %s requests in progress"
                .formatted(maximumCount, kind));
      }
      factory
          .newThread(
              () -> {
                try {
                  task.run();
                } finally {
                  permits.release();
                }
              })
          .start();
    };
  }
}
