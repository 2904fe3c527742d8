package org.zinnia.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.Diagnostic;
import javax.tools.DiagnosticCollector;
import javax.tools.JavaFileObject;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The build cannot give this module {@code --release 21}, because of the vector kernel. */
class JavaReleaseTest {
  @Test
  void usesANewerApiThanJava21OnlyInTheVectorKernel(@TempDir Path outputDirectory)
      throws IOException {
    var compiler = ToolProvider.getSystemJavaCompiler();
    var diagnostics = new DiagnosticCollector<JavaFileObject>();
    List<String> options =
        List.of(
            "--release=21",
            "--add-modules=jdk.incubator.vector",
            "-proc:none",
            "-d",
            outputDirectory.toString());
    try (var files = compiler.getStandardFileManager(null, null, null);
        Stream<Path> paths = Files.walk(Path.of("src/main/java"))) {
      var sources =
          files.getJavaFileObjectsFromPaths(
              paths.filter(path -> path.toString().endsWith(".java")).toList());
      compiler.getTask(null, files, diagnostics, options, null, sources).call();
    }

    assertThat(diagnostics.getDiagnostics())
        .filteredOn(diagnostic -> diagnostic.getKind() == Diagnostic.Kind.ERROR)
        .isNotEmpty()
        .allSatisfy(error -> assertThat(error.getSource().getName()).contains("fixedkey/Vector"));
  }
}
