package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.CHAIN_ID;
import static org.zinnia.ledger.Fixtures.EUR;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.NEW_GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.PAYER;
import static org.zinnia.ledger.Fixtures.UNOPENED;
import static org.zinnia.ledger.Fixtures.USD;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createGenesis;
import static org.zinnia.ledger.Fixtures.createPayment;
import static org.zinnia.ledger.Fixtures.createRegistration;
import static org.zinnia.ledger.Fixtures.createTransfer;
import static org.zinnia.ledger.Fixtures.getDefaultKey;
import static org.zinnia.ledger.Fixtures.listChunks;

import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.ledger.state.AccountPage;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.RegistryProof;

class SnapshotTest {
  private final TestChain chain =
      new TestChain(createGenesis(new Genesis.AccountRange(500, 2000, USD, 7, 3)));

  @Test
  void isolatesSnapshotsAndPagesThatShareGenesisBalances() {
    var before = chain.ledger.takeSnapshot();
    var rootBefore =
        new TestChain(createGenesis(new Genesis.AccountRange(500, 2000, USD, 7, 3))).getStateRoot();
    chain.executeEntries(
        createEntry(GATEWAY, 0, createTransfer(600, 601, 10)),
        createEntry(ADMIN, 0, Fixtures.CANCEL));
    var after = chain.ledger.takeSnapshot();
    assertThat(before.getStateRoot()).isEqualTo(rootBefore);
    assertThat(before.getAccount(600)).isEqualTo(new Account(600, USD, 7, 3));
    assertThat(before.getGateway(ADMIN).isUsed(0)).isFalse();
    assertThat(after.getAccount(600).balance()).isEqualTo(-3);
    assertThat(after.getAccount(600 + AccountPage.SIZE).balance()).isEqualTo(7);
    assertThat(after.getChunkHashes().getLast()).isSameAs(before.getChunkHashes().getLast());
  }

  @Test
  void derivesTheRootFromTheChunks() {
    var snapshot = chain.ledger.takeSnapshot();
    var hashes = listChunks(snapshot).stream().map(Merkle::hashLeaf).toList();
    assertThat(snapshot.getChunkHashes()).isEqualTo(hashes);
    assertThat(snapshot.getStateRoot()).isEqualTo(MerkleTree.fromLeafHashes(hashes).getRoot());
  }

  @Test
  void encodesTheDocumentedLayout() {
    var chunks =
        listChunks(new TestChain().ledger.takeSnapshot()).stream()
            .map(HexFormat.of()::formatHex)
            .toList();
    String adminKey = getDefaultKey(ADMIN).toHex();
    String zero = "0000000000000000";
    assertThat(chunks.get(0))
        .isEqualTo("0101" + CHAIN_ID.toHex() + "00000000" + zero + "00000004" + "00000004");
    assertThat(chunks.get(1))
        .isEqualTo(
            "010200"
                + "00000096"
                + "00000001"
                + zero
                + adminKey
                + "00000000"
                + "00000002"
                + "00000000"
                + adminKey
                + "00"
                + zero
                + "00000000"
                + "00000001"
                + getDefaultKey(GATEWAY).toHex()
                + "00"
                + zero
                + "00000000");
    assertThat(chunks.get(6))
        .isEqualTo(
            "0100"
                + "0000000100000000"
                + "00000002"
                + "00000003"
                + "00455552"
                + zero
                + "000001fd"
                + "00000000"
                + zero
                + "0000000000000064".repeat(3));
  }

  @Test
  void doesNotDependOnHowTheGenesisSplitsRanges() {
    var split =
        new TestChain(
            createGenesis(
                new Genesis.AccountRange(700, 1800, USD, 7, 3),
                new Genesis.AccountRange(500, 200, USD, 7, 3)));
    assertThat(split.getStateRoot()).isEqualTo(chain.getStateRoot());
  }

  @Test
  void rejectsOrChangesTheRootForEveryAlteredByte() {
    var smallChain = new TestChain();
    smallChain.executeEntries(
        createPayment(3, 1),
        createEntry(ADMIN, 9, new Operation.ApproveFundingAccount(UNOPENED, EUR, 5)),
        createEntry(ADMIN, 5, new Operation.RotateAdminKey(FakeVerifier.createKey("new"))));
    var chunks = listChunks(smallChain.ledger.takeSnapshot());
    var root = smallChain.getStateRoot();
    int acceptedCount = 0;
    for (byte[] chunk : chunks) {
      for (int offset = 0; offset < chunk.length; offset++) {
        for (byte mask : new byte[] {1, -128}) {
          chunk[offset] ^= mask;
          var altered = decodeIfValid(chunks);
          if (altered != null) {
            acceptedCount++;
            assertThat(altered.getStateRoot()).isNotEqualTo(root);
            assertThat(altered.getChunkHashes())
                .isEqualTo(chunks.stream().map(Merkle::hashLeaf).toList());
          }
          chunk[offset] ^= mask;
        }
      }
    }
    assertThat(acceptedCount).isPositive();
  }

  @Test
  void rejectsMissingRepeatedReorderedAndResizedChunks() {
    var snapshot = chain.ledger.takeSnapshot();
    List<BiConsumer<List<byte[]>, Integer>> alterations =
        List.of(
            (chunks, index) -> chunks.remove((int) index),
            (chunks, index) -> chunks.add(index, chunks.get(index)),
            (chunks, index) -> Collections.swap(chunks, index, (index + 1) % chunks.size()),
            (chunks, index) -> chunks.set(index, new byte[0]),
            (chunks, index) ->
                chunks.set(index, Arrays.copyOf(chunks.get(index), chunks.get(index).length - 1)),
            (chunks, index) ->
                chunks.set(index, Arrays.copyOf(chunks.get(index), chunks.get(index).length + 1)));
    for (int index = 0; index < snapshot.getChunkCount(); index++) {
      for (var alteration : alterations) {
        var chunks = listChunks(snapshot);
        alteration.accept(chunks, index);
        assertThatThrownBy(() -> LedgerSnapshot.fromChunks(chunks))
            .isInstanceOf(InvalidDataException.class);
      }
    }
    assertThatThrownBy(() -> LedgerSnapshot.fromChunks(List.of()))
        .hasMessage("snapshot lacks a chunk");
  }

  @Test
  void refillsTheGatewayKeysAndRefusesAnotherChain() {
    var snapshot = chain.ledger.takeSnapshot();
    var keys = chain.ledger.getGatewayKeys();

    chain.executeEntries(
        createRegistration(0, NEW_GATEWAY, getDefaultKey(NEW_GATEWAY)),
        createEntry(ADMIN, 1, new Operation.RevokeGateway(GATEWAY)));
    assertThatThrownBy(
            () ->
                Ledger.fromSnapshot(
                    snapshot, new CertificateVerifier(Digest.ZERO, chain.verifier), keys))
        .hasMessageContaining("snapshot is of chain");
    assertThat(Ledger.fromSnapshot(snapshot, chain.certificateVerifier, keys).getGatewayKeys())
        .isSameAs(keys);
    assertThat(keys.getKey(GATEWAY)).isEqualTo(getDefaultKey(GATEWAY));
    assertThat(keys.getKey(NEW_GATEWAY)).isNull();
  }

  @Test
  void provesAnAccountUnderTheStateRoot() {
    var snapshot = chain.ledger.takeSnapshot();
    var proof = ByteReader.decode(snapshot.proveAccount(505).encode(), AccountProof::read);
    proof.verify(snapshot.getStateRoot());
    assertThat(new Account(505, proof.getCurrency(), proof.getBalance(), proof.getCreditLimit()))
        .isEqualTo(new Account(505, USD, 7, 3));
    assertThat(snapshot.proveAccount(UNOPENED)).isNull();
    assertThat(snapshot.proveAccount(-1)).isNull();
  }

  @Test
  void provesWhichNumbersARevokedGatewayCanNeverUse() {
    chain.rules = RuleVersion.VERSION_3;
    // Each isolated number takes 16 bytes, so the registry has two fragments.
    chain.executeEntries(
        LongStream.range(0, 5_000)
            .mapToObj(index -> createEntry(GATEWAY, 100 + 2 * index, new Operation.Cancel()))
            .toArray(TestEntry[]::new));
    PublicKey adminKey = getDefaultKey(ADMIN);
    var before = chain.ledger.takeSnapshot();
    chain.executeEntries(createEntry(ADMIN, 100, new Operation.RevokeGateway(GATEWAY)));
    var snapshot = chain.ledger.takeSnapshot();
    Digest root = snapshot.getStateRoot();
    var proof = ByteReader.decode(snapshot.proveRegistry(0).encode(), RegistryProof::read);

    assertThat(proof.fragments()).hasSize(2);
    assertThat(
            LongStream.range(100, 104)
                .filter(proof.verifyGateway(root, GATEWAY, adminKey)::excludesSequence))
        .containsExactly(101L, 103L);
    assertThat(
            before
                .proveRegistry(0)
                .verifyGateway(before.getStateRoot(), GATEWAY, adminKey)
                .excludesSequence(101))
        .isFalse();
    var alteredProofs =
        Stream.concat(
            IntStream.of(0, 1)
                .mapToObj(
                    index ->
                        new RegistryProof(
                            proof.firstChunkIndex() + index,
                            proof.chunkCount(),
                            List.of(proof.fragments().get(index)),
                            List.of(proof.paths().get(index)))),
            Stream.of(before.proveRegistry(0), snapshot.proveRegistry(1)));
    assertThat(alteredProofs)
        .allSatisfy(
            altered ->
                assertThatThrownBy(() -> altered.verifyGateway(root, GATEWAY, adminKey))
                    .isInstanceOf(InvalidDataException.class));
  }

  @Test
  void provesTheStartOfEveryRegistryFromTheFirstBlockOfVersion3() {
    chain.rules = RuleVersion.VERSION_2;
    chain.executeEntries(
        LongStream.range(0, 5_000)
            .mapToObj(index -> createEntry(GATEWAY, 2 * index, new Operation.Cancel()))
            .toList());
    var released = chain.ledger.takeSnapshot();
    chain.rules = RuleVersion.VERSION_3;
    chain.executeEntries();
    var current = chain.restoreLedger(chain.ledger.takeSnapshot()).takeSnapshot();

    assertThat(listChunks(released))
        .extracting(chunk -> (int) chunk[1])
        .startsWith(1, 2, 2, 2, 2, 2, 0);
    assertThat(listChunks(current))
        .extracting(chunk -> (int) chunk[1])
        .startsWith(1, 3, 3, 2, 2, 3, 3, 2, 3, 2, 3, 2, 0);
    assertThat(HexFormat.of().formatHex(current.getChunk(6))).isEqualTo("01030100000006");
    assertThat(IntStream.range(0, 4).filter(bank -> released.proveRegistry(bank).hasProvenStart()))
        .containsExactly(0);
    for (int bank = 0; bank < 4; bank++) {
      int adminId = Ids.createAdminId(bank);
      assertThat(
              current
                  .proveRegistry(bank)
                  .verifyGateway(chain.getStateRoot(), adminId, getDefaultKey(adminId)))
          .isNotNull();
    }
    chain.rollBackTo(1);
    assertThat(chain.getStateRoot()).isEqualTo(released.getStateRoot());
  }

  @Test
  void rejectsAlteredAccountProofs() {
    var snapshot = chain.ledger.takeSnapshot();
    var root = snapshot.getStateRoot();
    var proof = snapshot.proveAccount(PAYER);
    for (long accountId : new long[] {PAYEE, UNOPENED, -1}) {
      var altered =
          new AccountProof(
              accountId, proof.page(), proof.chunkIndex(), proof.chunkCount(), proof.path());
      assertThatThrownBy(() -> altered.verify(root)).isInstanceOf(InvalidDataException.class);
    }
    proof.page().balances()[0]++;
    assertThatThrownBy(() -> proof.verify(root)).hasMessageContaining("not under state root");
    assertThat(chain.getBalance(PAYER)).isEqualTo(100);
  }

  private static LedgerSnapshot decodeIfValid(List<byte[]> chunks) {
    try {
      return LedgerSnapshot.fromChunks(chunks);
    } catch (InvalidDataException exception) {
      return null;
    }
  }
}
