package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.NEW_GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE_GATEWAY;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_ALREADY_EXISTS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_MALFORMED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_NOT_AUTHORIZED;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.ledger.state.legacy.ReservationPage;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

class LegacyReservationTest {
  private final TestChain chain = new TestChain(RuleVersion.VERSION_3);

  @BeforeEach
  void registerSecondGateway() {
    chain.executeEntries(
        Fixtures.createRegistration(0, NEW_GATEWAY, Fixtures.getDefaultKey(NEW_GATEWAY)));
  }

  @Test
  void givesAnOnlyAttemptToTheFirstGatewayAndKeyOfTheBank() {
    assertThat(
            chain.executeEntries(
                createReservation(GATEWAY, 0, 7, 1, 0),
                createReservation(NEW_GATEWAY, 0, 7, 1, 0),
                createReservation(GATEWAY, 1, 7, 2, 0),
                createReservation(GATEWAY, 2, 7, 1, 0),
                createReservation(PAYEE_GATEWAY, 0, 7, 1, 0)))
        .containsExactly(
            APPLIED, REJECTED_ALREADY_EXISTS, REJECTED_ALREADY_EXISTS, APPLIED, APPLIED);
  }

  @Test
  void replacesAnOwnReservationOnlyWithAHigherAttempt() {
    assertThat(
            chain.executeEntries(
                createReservation(GATEWAY, 0, 7, 1, 1),
                createReservation(GATEWAY, 1, 7, 2, 1),
                createReservation(GATEWAY, 2, 7, 2, 5),
                createReservation(GATEWAY, 3, 7, 3, 5),
                createReservation(NEW_GATEWAY, 0, 7, 3, 0),
                createReservation(NEW_GATEWAY, 1, 7, 3, 1)))
        .containsExactly(
            APPLIED,
            REJECTED_ALREADY_EXISTS,
            APPLIED,
            REJECTED_ALREADY_EXISTS,
            REJECTED_ALREADY_EXISTS,
            APPLIED);
  }

  @Test
  void keepsAHolderForEachGateway() {
    assertThat(
            chain.executeEntries(
                createReservation(GATEWAY, 0, 7, 1, 0),
                createReservation(NEW_GATEWAY, 0, 7, 2, 1),
                createReservation(GATEWAY, 1, 7, 1, 0),
                createReservation(GATEWAY, 2, 7, 3, 1),
                createReservation(NEW_GATEWAY, 1, 7, 4, 1),
                createReservation(NEW_GATEWAY, 2, 7, 2, 0)))
        .containsExactly(
            APPLIED,
            APPLIED,
            APPLIED,
            REJECTED_ALREADY_EXISTS,
            REJECTED_ALREADY_EXISTS,
            REJECTED_ALREADY_EXISTS);
  }

  @Test
  void keepsTheAttemptOfAHolderThatRepeatsItsReservation() {
    assertThat(
            chain.executeEntries(
                createReservation(GATEWAY, 0, 7, 1, 5),
                createReservation(GATEWAY, 1, 7, 1, 1),
                createReservation(GATEWAY, 2, 7, 2, 5)))
        .containsExactly(APPLIED, APPLIED, REJECTED_ALREADY_EXISTS);
  }

  @Test
  void rejectsASenderThatCannotPayANegativeAttemptAndEarlierRules() {
    var limits =
        new GatewayLimits(
            1,
            GatewayLimits.Role.READ_ONLY,
            0,
            -1,
            GatewayLimits.NO_LIMIT,
            GatewayLimits.NO_LIMIT,
            0);
    assertThat(
            chain.executeEntries(
                createEntry(ADMIN, 1, new Operation.LimitGateway(NEW_GATEWAY, limits)),
                createReservation(NEW_GATEWAY, 0, 7, 1, 0),
                createReservation(ADMIN, 2, 7, 1, 0),
                createReservation(GATEWAY, 0, 7, 1, -1)))
        .containsExactly(
            APPLIED, REJECTED_NOT_AUTHORIZED, REJECTED_NOT_AUTHORIZED, REJECTED_MALFORMED);
    for (RuleVersion rules : List.of(RuleVersion.ORIGINAL, RuleVersion.VERSION_2)) {
      TestChain earlier = new TestChain(RuleVersion.VERSION_3);
      earlier.rules = rules;
      assertThat(
              earlier.executeEntries(
                  createReservation(GATEWAY, 0, 7, 1, 0), createReservation(ADMIN, 0, 7, 1, 0)))
          .containsOnly(REJECTED_MALFORMED);
    }
  }

  @Test
  void restoresReservationsFromASnapshotThatLaterBlocksDoNotChange() {
    Digest emptyRoot = chain.getStateRoot();
    chain.executeEntries(createReservations(1500, 0));
    LedgerSnapshot snapshot = chain.ledger.takeSnapshot();
    Digest root = chain.getStateRoot();
    chain.rollBackTo(1);
    assertThat(chain.getStateRoot()).isEqualTo(emptyRoot);
    assertThat(chain.executeEntries(createReservations(1500, 1))).containsOnly(APPLIED);

    Ledger restored = chain.restoreLedger(snapshot);

    assertThat(restored.takeSnapshot().getStateRoot()).isEqualTo(root);
    assertThat(snapshot.getChunkHashes())
        .isEqualTo(Fixtures.listChunks(snapshot).stream().map(Merkle::hashLeaf).toList());
    assertThat(snapshot.proveAccount(Fixtures.PAYER).getBalance())
        .isEqualTo(chain.getBalance(Fixtures.PAYER));
    List<TestEntry> entries =
        List.of(
            createReservation(NEW_GATEWAY, 0, 0, 1, 0),
            createReservation(NEW_GATEWAY, 1, 1499, 1, 0),
            createReservation(NEW_GATEWAY, 2, 1500, 1, 0));
    assertThat(
            Fixtures.decodeOutcomes(
                restored.execute(Fixtures.createLegacyBatches(entries, 3), 0, chain.rules)))
        .containsExactly(REJECTED_ALREADY_EXISTS, REJECTED_ALREADY_EXISTS, APPLIED);
  }

  @Test
  void refusesASnapshotWithAPartialPageBeforeAnother() {
    chain.executeEntries(createReservations(1500, 0));
    List<byte[]> chunks = new ArrayList<>(Fixtures.listChunks(chain.ledger.takeSnapshot()));
    int index =
        IntStream.range(0, chunks.size())
            .filter(candidate -> ReservationPage.isReservationChunk(chunks.get(candidate)))
            .findFirst()
            .orElseThrow();
    chunks.add(index + 1, chunks.remove(index));

    assertThatThrownBy(() -> LedgerSnapshot.fromChunks(chunks))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("not canonical");
  }

  @Test
  void replaysADisplacedReservationUnlessTheWinnerHasTheReference() {
    var displaced =
        chain.displaceEntries(
            createReservation(GATEWAY, 0, 7, 1, 0), createReservation(GATEWAY, 1, 8, 1, 0));
    chain.executeEntries(createReservation(NEW_GATEWAY, 0, 7, 1, 0));

    assertThat(chain.replaySegments(displaced)).containsExactly(REJECTED_ALREADY_EXISTS, APPLIED);
    assertThat(
            chain.executeEntries(
                Fixtures.signForEpoch(1, createReservation(NEW_GATEWAY, 1, 8, 1, 0))))
        .containsExactly(REJECTED_ALREADY_EXISTS);
  }

  private static List<TestEntry> createReservations(int count, long keyHash) {
    return IntStream.range(0, count)
        .mapToObj(index -> createReservation(GATEWAY, index, index, keyHash, 0))
        .toList();
  }

  private static TestEntry createReservation(
      int gatewayId, long sequence, long reference, long keyHash, long attempt) {
    return createEntry(
        gatewayId,
        sequence,
        new Operation.Reservation(new UUID(0, reference), new UUID(0, keyHash), attempt));
  }
}
