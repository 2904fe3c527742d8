package org.zinnia.client.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.client.Credentials;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;

class GroupSignerTest {
  private static final SigningKey KEY = createKey(0);
  private static final EpochHistory HISTORY =
      new EpochHistory(
          new Genesis(
              "test",
              IntStream.range(0, 4).mapToObj(GroupSignerTest::createMember).toList(),
              List.of(),
              List.of()),
          LibraryVerifier.INSTANCE);
  private static final List<List<Group.Item>> GROUPS =
      IntStream.range(0, 300)
          .mapToObj(index -> List.of(new Group.Item(new EntryId(1, index), new Operation.Cancel())))
          .toList();

  @Test
  void givesTheSameBytesWithIdleBusyAndStoppedWorkers() {
    ByteString expected =
        ByteString.copyFrom(
            GROUPS.stream().map(group -> signGroups(KEY, _ -> {}, List.of(group))).toList());
    var workers = Executors.newFixedThreadPool(3);

    try (workers) {
      assertThat(signGroups(KEY, workers, GROUPS)).isEqualTo(expected);
    }
    assertThat(signGroups(KEY, _ -> {}, GROUPS)).isEqualTo(expected);
    assertThat(signGroups(KEY, workers, GROUPS)).isEqualTo(expected);
  }

  @Test
  void throwsTheFailureOfTheKeyOnAWorker() {
    var failingKey =
        new SigningKey() {
          @Override
          public PublicKey getPublicKey() {
            return KEY.getPublicKey();
          }

          @Override
          public Signature sign(byte[] message) {
            throw new KeyUnavailableException("the device failed", new IOException());
          }
        };

    assertThatThrownBy(() -> signGroups(failingKey, Runnable::run, GROUPS))
        .isInstanceOf(KeyUnavailableException.class);
  }

  private static ByteString signGroups(
      SigningKey key, Executor workers, List<List<Group.Item>> groups) {
    return new GroupSigner(new Credentials(1, key), workers)
        .signGroups(
            HISTORY,
            groups.stream()
                .map(items -> new GroupSigner.UnsignedGroup(Horizon.ZERO, items))
                .toList());
  }

  private static SigningKey createKey(int number) {
    return SoftwareSigningKey.fromSeed(Digest.compute(new byte[] {(byte) number}).encode());
  }

  private static Member createMember(int bank) {
    var replica =
        new ReplicaIdentity(
            createKey(10 + bank).getPublicKey(),
            createKey(20 + bank).getPublicKey(),
            "127.0.0.1:0",
            "127.0.0.1:0");
    return new Member("Bank " + bank, "BANKDEFF", createKey(30 + bank).getPublicKey(), replica);
  }
}
