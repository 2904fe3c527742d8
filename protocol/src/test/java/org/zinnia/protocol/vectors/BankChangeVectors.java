package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.fixture.FourEpochs.createSavedReceipt;
import static org.zinnia.protocol.vectors.DocumentVector.createInvalid;
import static org.zinnia.protocol.vectors.DocumentVector.createValid;

import java.util.List;
import java.util.stream.Stream;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.BankChanges.KeyReset;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.fixture.Consortium;
import org.zinnia.protocol.fixture.Keys;

/** Receipts after an epoch record that adds a bank or resets an admin key. */
final class BankChangeVectors {
  private static final EpochHistory GENESIS = CONSORTIUM.getHistory();
  private static final PublicKey NEW_KEY = Keys.getKey("reset admin").getPublicKey();
  private static final ReplicaIdentity REPLICA = GENESIS.getMembers().getFirst().replica();

  private BankChangeVectors() {}

  static Stream<DocumentVector> createVectors() {
    Member member = new Member("Bank 7", "TESTZZ07", Keys.getAdminKey(7).getPublicKey(), REPLICA);
    KeyReset reset = KeyReset.create(GENESIS, 3, NEW_KEY, Keys.getReplicaKey(3));
    BankChanges both = new BankChanges(List.of(member), List.of(reset));
    List<PublicKey> oldKeys = GENESIS.getCommittee().getAdminKeys();
    return Stream.of(
        createValid("banks-added-and-reset", createDocument(both)),
        createInvalid(
            "banks-reset-without-consent",
            createDocument(new KeyReset(3, NEW_KEY, null)),
            "replica key has not signed the reset"),
        createInvalid(
            "banks-reset-by-another-seat",
            createDocument(KeyReset.create(GENESIS, 3, NEW_KEY, Keys.getReplicaKey(2))),
            "replica key has not signed the reset"),
        createInvalid(
            "banks-reset-to-a-used-key",
            createDocument(KeyReset.create(GENESIS, 3, oldKeys.get(2), Keys.getReplicaKey(3))),
            "was used before"),
        createInvalid(
            "banks-repeated-bic",
            createDocument(
                new BankChanges(
                    List.of(new Member("Bank 7", "TESTZZ00XXX", NEW_KEY, REPLICA)), List.of())),
            "already has the name"),
        createInvalid(
            "banks-reset-not-in-admin-keys",
            createDocument(new BankChanges(List.of(), List.of(reset)), oldKeys),
            "lacks an admin key"));
  }

  private static Document createDocument(KeyReset reset) {
    return createDocument(new BankChanges(List.of(), List.of(reset)));
  }

  private static Document createDocument(BankChanges banks) {
    return createDocument(banks, banks.applyTo(GENESIS.getCommittee().getAdminKeys()));
  }

  private static Document createDocument(BankChanges banks, List<PublicKey> adminKeys) {
    byte[] message =
        new CommitteeChange(0, 0, List.of(), banks, List.of())
            .createSignedBytes(GENESIS.getChainId());
    var change =
        new CommitteeChange(0, 0, List.of(), banks, Consortium.signAsAdmins(message, QUORUM));
    var decision =
        new Decision(List.of(), List.of(), change, WINNER.getHeader(), List.of(), adminKeys);
    EpochRecord record =
        CONSORTIUM.createRecord(0, decision, SUPERMAJORITY, Keys::getReplicaKey, null);
    return new ReceiptDocument(
        GENESIS.getChainId(), createSavedReceipt(WINNER, 0, QUORUM), List.of(record));
  }
}
