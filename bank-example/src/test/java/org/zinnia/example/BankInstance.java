package org.zinnia.example;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.zinnia.client.LinkShaper;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.testbed.layout.ClusterDirectory;

/**
 * A process of {@link BankFaultTest}. It serves, and adds one payment for each interval of the wall
 * clock, so that a bank's two instances add the same ones. In its directory, the file {@code
 * unreachable} lists the replicas that it cannot reach, and {@code idle} ends the payments.
 */
final class BankInstance {
  static final List<Integer> BANKS = List.of(0, 4);
  static final int BANK_ACCOUNT_COUNT = 10;
  private static final long INTERVAL_MILLIS = 20;

  private static volatile String unreachableReplicas = "";

  private BankInstance() {}

  /** Takes the cluster's directory, the bank, the instance's directory and the database's URL. */
  static void main(String[] arguments) throws Exception {
    ProcessHandle.current().parent().orElseThrow().onExit().thenRun(() -> System.exit(1));
    int bank = Integer.parseInt(arguments[1]);
    Path directory = Path.of(arguments[2]);
    unreachableReplicas = Files.readString(directory.resolve("unreachable"));
    var instance =
        new TestBank(
            new ClusterDirectory(Path.of(arguments[0])),
            bank,
            directory,
            arguments[3],
            (_, replica, _) ->
                unreachableReplicas.contains(Integer.toString(replica)) ? LinkShaper.CUT : 0);
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    Thread.ofPlatform().daemon().start(() -> addPayments(instance.service, bank, directory));
    instance.service.runRelays();
  }

  private static void addPayments(CoreBankingService service, int bank, Path directory) {
    try {
      while (!Files.exists(directory.resolve("idle"))) {
        unreachableReplicas = Files.readString(directory.resolve("unreachable"));
        addPayment(service, bank, System.currentTimeMillis() / INTERVAL_MILLIS);
        Thread.sleep(INTERVAL_MILLIS / 2);
      }
    } catch (IOException | InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static void addPayment(CoreBankingService service, int bank, long interval) {
    var random = new SplittableRandom(31 * interval + bank);
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(bank, random.nextInt(BANK_ACCOUNT_COUNT)),
            Ids.createAccountId(
                BANKS.get(random.nextInt(BANKS.size())), random.nextInt(BANK_ACCOUNT_COUNT)),
            random.nextInt(1, 1_000),
            new UUID(bank, interval));
    Instant deadline = Instant.ofEpochMilli(interval * INTERVAL_MILLIS + random.nextInt(3_000));
    try {
      service.addPayment(
          bank + "-" + interval,
          random.nextInt(3) == 0 ? transfer.withDeadline(deadline) : transfer,
          Instant.ofEpochMilli(interval * INTERVAL_MILLIS));
    } catch (SQLException exception) {
      System.out.println("the payment failed with SQL state " + exception.getSQLState());
    }
  }
}
