package org.zinnia.pkcs11;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.KeyFiles;

/** Runs against SoftHSM. A login lasts for the process, so tests of a PIN have their own token. */
class Pkcs11ProviderTest {
  private static final Path MODULE = Path.of("/usr/lib/softhsm/libsofthsm2.so");
  private static final String PIN = "secret+1";
  private static final byte[] MESSAGE = {1, 2, 3};
  private static final SoftwareSigningKey KEY = SoftwareSigningKey.generate();

  @TempDir static Path directory;

  @BeforeAll
  static void createTokens() throws IOException, InterruptedException {
    assumeTrue(Files.exists(MODULE) || "true".equals(System.getenv("CI")), "needs softhsm2");
    Files.writeString(
        Path.of(System.getenv("SOFTHSM2_CONF")),
        "directories.tokendir = " + Files.createDirectory(directory.resolve("tokens")) + "\n");
    KeyFiles.write(directory.resolve("key.pem"), KEY);
    for (String token : new String[] {"alpha", "locked", "restarted", "unlocked"}) {
      runUtility("--init-token --free --so-pin 12345678 --label " + token);
      runUtility("--import key.pem --label replica --id 01ff --token " + token);
    }
    runUtility("--import key.pem --label twin --id 02 --token alpha");
    runUtility("--import key.pem --label twin --id 03 --token alpha");
    runProcess(
        "cc",
        "-shared",
        "-fPIC",
        "-o",
        "faulty.so",
        "-DMODULE=\"" + MODULE + '"',
        "-DDIRECTORY=\"" + directory + '"',
        Path.of("src/test/resources/faulty-module.c").toAbsolutePath().toString(),
        "-ldl");
  }

  @ParameterizedTest
  @CsvSource({"object=replica;type=private", "id=%01%FF", "object=twin;id=%03;model=SoftHSM%20v2"})
  void signsLikeTheSoftwareKeyOnManyThreads(String selector) throws IOException {
    SigningKey key = openKey("token=alpha;" + selector, "pin-value=" + PIN);

    assertThat(key.getPublicKey()).isEqualTo(KEY.getPublicKey());
    IntStream.range(1, 200)
        .parallel()
        .mapToObj(byte[]::new)
        .forEach(message -> assertThat(key.sign(message)).isEqualTo(KEY.sign(message)));
  }

  @Test
  void logsInAgainAfterTheDeviceDropsItsSessionsButPresentsARefusedPinOnce() throws IOException {
    Path pinFile = Files.writeString(directory.resolve("pin"), PIN + "\r\n");
    TokenKey key =
        (TokenKey) openKey("token=restarted;object=replica", "pin-source=file:" + pinFile);
    dropSessions(key);
    assertThat(key.sign(MESSAGE)).isEqualTo(KEY.sign(MESSAGE));

    dropSessions(key);
    Files.writeString(pinFile, "incorrect");
    assertThatThrownBy(() -> key.sign(MESSAGE))
        .isInstanceOf(KeyUnavailableException.class)
        .hasMessageContaining("refuses the PIN");
    assertThatThrownBy(() -> key.sign(MESSAGE)).hasMessageContaining("refused this PIN before");

    Files.writeString(pinFile, PIN);
    assertThat(key.sign(MESSAGE)).isEqualTo(KEY.sign(MESSAGE));
  }

  @ParameterizedTest
  @CsvSource({
    "token=locked;object=replica, pin-value=secret-2, refuses the PIN",
    "token=alpha;object=twin, pin-value=secret+1, several private keys",
    "object=replica, pin-value=secret+1, tokens match",
    "token=alpha, pin-value=secret+1, needs object or id",
    "token=alpha;object=replica;pin-value=secret, pin-value=secret+1, unknown or repeated",
    "token=alpha;object=replica, pin-value=secret#1, write it as %23"
  })
  void refusesAnInvalidUriWithoutRepeatingThePin(
      String path, String query, String expectedMessage) {
    assertThatThrownBy(() -> openKey(path, query))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("secret");
  }

  @Test
  void presentsARefusedPinOnceForAllKeysOfAToken() {
    List<String> queries = List.of("pin-value=incorrect-1", "pin-value=incorrect-2");
    for (String query : queries) {
      assertThatThrownBy(() -> openKey("token=locked;object=replica", query))
          .hasMessageContaining("refuses the PIN");
    }
    for (String query : queries) {
      assertThatThrownBy(() -> openKey("token=locked;object=second", query))
          .hasMessageContaining("refused this PIN before");
    }
  }

  @Test
  void reportsAnAbsentTokenAsUnavailable() {
    assertThatThrownBy(() -> openKey("token=absent;object=replica", "pin-value=" + PIN))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("no token");
  }

  @Test
  void reportsAnAbsentKeyAsUnavailableWithoutRepeatingThePin() {
    assertThatThrownBy(() -> openKey("token=alpha;object=absent", "pin-value=" + PIN))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("no private Ed25519 key")
        .hasMessageNotContaining("secret");
  }

  @Test
  @Timeout(120)
  void signsWithEveryKeyAgainAfterAnOutageOfTheDevice() throws Exception {
    SigningKey key = openKey("token=alpha;object=replica", "pin-value=" + PIN);
    SigningKey idleKey = openKey("token=alpha;id=%02", "pin-value=" + PIN);
    Path moved = Files.move(directory.resolve("tokens"), directory.resolve("unavailable"));
    try {
      assertThatThrownBy(() -> key.sign(MESSAGE)).isInstanceOf(KeyUnavailableException.class);
    } finally {
      Files.move(moved, directory.resolve("tokens"));
    }

    while (!canSign(key)) {
      Thread.sleep(20);
    }
    assertThat(idleKey.sign(MESSAGE)).isEqualTo(KEY.sign(MESSAGE));
  }

  @Test
  @Timeout(120)
  void signsAgainIfTheTokenReturnsBeforeItsKeys() throws Exception {
    SigningKey key = openKey("token=alpha;object=replica", "pin-value=" + PIN);
    List<Path> keyFiles;
    try (var files = Files.walk(directory.resolve("tokens"))) {
      keyFiles =
          files
              .filter(file -> file.toString().endsWith(".object") && !file.endsWith("token.object"))
              .toList();
    }
    Path moved = Files.move(directory.resolve("tokens"), directory.resolve("unavailable"));
    assertThat(canSign(key)).isFalse();
    for (Path file : keyFiles) {
      Path movedFile = moved.resolve(directory.resolve("tokens").relativize(file));
      Files.move(movedFile, Path.of(movedFile + ".hidden"));
    }
    Files.move(moved, directory.resolve("tokens"));
    try {
      while (!catchThrowable(() -> key.sign(MESSAGE))
          .getMessage()
          .contains("no private Ed25519 key")) {
        Thread.sleep(20);
      }
    } finally {
      for (Path file : keyFiles) {
        Files.move(Path.of(file + ".hidden"), file);
      }
    }

    while (!canSign(key)) {
      Thread.sleep(20);
    }
    assertThat(key.sign(MESSAGE)).isEqualTo(KEY.sign(MESSAGE));
  }

  private static boolean canSign(SigningKey key) {
    try {
      return key.sign(MESSAGE).equals(KEY.sign(MESSAGE));
    } catch (KeyUnavailableException _) {
      return false;
    }
  }

  /** Closing the last session of a token also ends the login. */
  private static void dropSessions(TokenKey key) throws IOException {
    assertThat(key.idleSessions).hasSize(1);
    Cryptoki.loadModule(MODULE).closeSession(key.idleSessions.element().handle());
  }

  @Test
  void ignoresAnUnreadableSlotUnlessNoTokenMatches() throws IOException {
    Path fault = Files.createFile(directory.resolve("unrecognized-slot"));
    try {
      assertThat(openFaultyKey("alpha").sign(MESSAGE)).isEqualTo(KEY.sign(MESSAGE));
      assertThatThrownBy(() -> openFaultyKey("absent"))
          .hasMessageContainingAll("no token", "slot 9999 is unreadable", "0xe1");
    } finally {
      Files.delete(fault);
    }
  }

  @Test
  void presentsAPinAgainAfterTheTokenIsUnlocked() throws IOException {
    Path fault = Files.createFile(directory.resolve("pin-locked"));
    assertThatThrownBy(() -> openFaultyKey("unlocked")).hasMessageContaining("the PIN is locked");
    Files.delete(fault);

    assertThat(openFaultyKey("unlocked").sign(MESSAGE)).isEqualTo(KEY.sign(MESSAGE));
  }

  private static SigningKey openFaultyKey(String token) throws IOException {
    // The module that initializes SoftHSM is the one that can reset it.
    Cryptoki.loadModule(MODULE);
    return openKey(
        directory.resolve("faulty.so"), "token=" + token + ";object=replica", "pin-value=" + PIN);
  }

  private static SigningKey openKey(String path, String query) throws IOException {
    return openKey(MODULE, path, query);
  }

  private static SigningKey openKey(Path module, String path, String query) throws IOException {
    return KeyFiles.read(
        Files.writeString(
            directory.resolve("reference.key"),
            "pkcs11:%s?module-path=%s&%s%n".formatted(path, module, query)));
  }

  private static void runUtility(String arguments) throws IOException, InterruptedException {
    runProcess(("softhsm2-util --pin " + PIN + " " + arguments).split(" "));
  }

  private static void runProcess(String... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
