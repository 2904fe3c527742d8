package org.zinnia.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.QueryClient;
import org.zinnia.consensus.Replica;
import org.zinnia.ledger.Ledger;
import org.zinnia.node.Node;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.storage.FileChainStore;

class AssertStatementTest {
  /**
   * Tests run with {@code -ea} and the packaged build without it, which then makes no difference.
   */
  @ParameterizedTest
  @ValueSource(
      classes = {
        Certificate.class,
        Ledger.class,
        Replica.class,
        FileChainStore.class,
        QueryClient.class,
        Node.class
      })
  void hasNoAssertStatementInTheModuleOf(Class<?> member) throws Exception {
    Path location = Path.of(member.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (var archive = Files.isDirectory(location) ? null : FileSystems.newFileSystem(location);
        var paths = Files.walk(archive == null ? location : archive.getPath("/"))) {
      assertThat(paths.filter(path -> path.toString().endsWith(".class")))
          .isNotEmpty()
          .allSatisfy(
              path ->
                  assertThat(path)
                      .content(StandardCharsets.ISO_8859_1)
                      .doesNotContain("$assertionsDisabled"));
    }
  }
}
