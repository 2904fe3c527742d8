package org.zinnia.node;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinnia.io.PortRanges;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;

/**
 * The keys, loopback addresses and genesis of a few banks, each with one gateway and two accounts.
 */
public record TestNetwork(List<Bank> banks, Genesis genesis) {
  public static final long OPENING_BALANCE = 1_000_000;

  public static final Duration TIMEOUT = Duration.ofSeconds(90);

  public record Bank(
      SoftwareSigningKey adminKey,
      SoftwareSigningKey replicaKey,
      SoftwareSigningKey transportKey,
      SoftwareSigningKey gatewayKey,
      String peerAddress,
      String gatewayAddress) {
    public static Bank generate() {
      return new Bank(
          SoftwareSigningKey.generate(),
          SoftwareSigningKey.generate(),
          SoftwareSigningKey.generate(),
          SoftwareSigningKey.generate(),
          PortRanges.reserveAddress(),
          PortRanges.reserveAddress());
    }

    public Member createMember(PublicKey admin) {
      return new Member(
          "Bank <img src=x>",
          "TESTUS00",
          admin,
          new ReplicaIdentity(
              replicaKey.getPublicKey(), transportKey.getPublicKey(), peerAddress, gatewayAddress));
    }
  }

  public static TestNetwork generate(int bankCount) {
    List<Bank> banks = Stream.generate(Bank::generate).limit(bankCount).toList();
    return new TestNetwork(
        banks,
        new Genesis(
            "test",
            banks.stream().map(bank -> bank.createMember(bank.adminKey.getPublicKey())).toList(),
            IntStream.range(0, bankCount)
                .mapToObj(
                    bank ->
                        new Genesis.Gateway(
                            Ids.createGatewayId(bank, 1),
                            banks.get(bank).gatewayKey.getPublicKey()))
                .toList(),
            IntStream.range(0, bankCount)
                .mapToObj(
                    bank ->
                        new Genesis.AccountRange(
                            Ids.createAccountId(bank, 0),
                            2,
                            Currency.parseCode("EUR"),
                            OPENING_BALANCE,
                            0))
                .toList()));
  }

  /** Returns a payment id that a test can name by a small {@code number}. */
  public static EntryId createPaymentId(long number) {
    return new EntryId(1, number);
  }

  public static EntryContent createPayment(int gatewayId, long number, Operation operation) {
    return new EntryContent(gatewayId, createPaymentId(number), operation);
  }

  public TestNetwork withRetention(Retention retention) {
    return new TestNetwork(
        banks,
        new Genesis(
            genesis.name(), genesis.members(), genesis.gateways(), genesis.accounts(), retention));
  }

  /** Returns the statement by which {@code bank} vouches for {@code observer}. */
  public MemberDocument signObserver(int bank, Bank observer) {
    SoftwareSigningKey adminKey = banks.get(bank).adminKey;
    return MemberDocument.sign(
        observer.createMember(adminKey.getPublicKey()), genesis.computeChainId(), adminKey);
  }

  public Proof createEquivocation(int epoch, int... banks) {
    Digest chainId = genesis.computeChainId();
    List<Statement> statements =
        Stream.of(chainId, Digest.ZERO)
            .map(id -> BlockHeader.createRoot(id, epoch, Instance.MAIN))
            .map(header -> Statement.forBlock(StatementKind.PREPARE, header))
            .toList();
    List<Proof.Culprit> culprits = new ArrayList<>();
    for (int bank : banks) {
      var key = this.banks.get(bank).replicaKey();
      culprits.add(
          new Proof.Culprit(
              key.getPublicKey(),
              key.sign(statements.get(0).createSignedBytes(chainId)),
              key.sign(statements.get(1).createSignedBytes(chainId))));
    }
    return new Proof(statements.get(0), statements.get(1), null, culprits);
  }

  public static void waitUntil(String description, BooleanSupplier condition) {
    await(description)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .atMost(TIMEOUT)
        .until(condition::getAsBoolean);
  }
}
