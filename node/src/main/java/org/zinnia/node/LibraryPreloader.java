package org.zinnia.node;

import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.zinnia.io.NettyTransport;
import org.zinnia.io.TlsIdentity;
import org.zinnia.protocol.crypto.FixedKeyVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.transport.datagram.PacketCipher;

/**
 * Initializes the large libraries at the same time, while the main thread parses its arguments and
 * files. It changes no result. A failure recurs where the library is used.
 */
public final class LibraryPreloader {
  /** With fewer, a warm-up would delay the start. */
  private static final int MINIMUM_WARM_UP_CORE_COUNT = 4;

  private static volatile CompletableFuture<?> network = CompletableFuture.completedFuture(true);
  private static volatile CompletableFuture<?> verifier = CompletableFuture.completedFuture(true);

  private LibraryPreloader() {}

  public static void startForClient() {
    startTask(() -> Documents.parseJson(new byte[] {'{', '}'}));
    CompletableFuture<SigningKey> key = startSupplier(LibraryPreloader::createKey);
    network =
        startTask(
            () -> {
              NettyTransport.getChannelType();
              ReferenceCountUtil.release(
                  TlsIdentity.createGrpcClientContext(key.join().getPublicKey()));
            });
  }

  public static void startForNode() {
    // Only one task may use the logger: events during its initialization cause a warning.
    verifier = startTask(() -> FixedKeyVerifier.create().warmUp(Duration.ZERO));
    if (Runtime.getRuntime().availableProcessors() >= MINIMUM_WARM_UP_CORE_COUNT) {
      startTask(PacketCipher::warmUp);
    }
    CompletableFuture<SigningKey> key = startSupplier(LibraryPreloader::createKey);
    network =
        startTask(
            () -> {
              NettyTransport.getChannelType();
              ReferenceCountUtil.release(TlsIdentity.create(key.join()).createGrpcServerContext());
            });
  }

  /** Call this before any use of Netty: two threads that initialize its classes can deadlock. */
  public static void awaitNetwork() {
    network.exceptionally(_ -> null).join();
  }

  /** Until this returns, a logger can be a substitute that has no configuration. */
  public static void awaitAll() {
    awaitNetwork();
    verifier.exceptionally(_ -> null).join();
  }

  private static SigningKey createKey() {
    return SoftwareSigningKey.fromSeed(new byte[PublicKey.LENGTH]);
  }

  private static CompletableFuture<?> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, LibraryPreloader::startThread);
  }

  private static <T> CompletableFuture<T> startSupplier(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, LibraryPreloader::startThread);
  }

  private static void startThread(Runnable task) {
    Thread.ofPlatform().name("zinnia-preload").daemon().start(task);
  }
}
