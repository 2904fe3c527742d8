package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The client library of version 0.1.0, built from the git history with today's dependencies. */
final class ReleasedLibrary {
  private static final String COMMIT = "f7d76ed";
  private static final String PROGRAM = "ReleasedGateway";

  private final Path directory;
  private final String classPath;

  /** Also compiles the program {@code ReleasedGateway} of the test resources. */
  ReleasedLibrary(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    Path sources = Files.createDirectory(directory.resolve("sources"));
    Path classes = Files.createDirectory(directory.resolve("classes"));
    List<String> jars =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(
                entry ->
                    entry.endsWith(".jar")
                        && !Path.of(entry).getFileName().toString().startsWith("zinnia-"))
            .toList();
    classPath = classes + File.pathSeparator + String.join(File.pathSeparator, jars);

    runCommand(
        "git",
        "-C",
        "..",
        "archive",
        "--output=" + directory.resolve("sources.tar"),
        COMMIT,
        "protocol/src/main",
        "client/src/main");
    runCommand("tar", "-xf", directory.resolve("sources.tar").toString(), "-C", sources.toString());
    runCommand(
        copyExecutable(jars, "protobuf-java", "protoc"),
        "--plugin=protoc-gen-grpc=" + copyExecutable(jars, "grpc-stub", "protoc-gen-grpc-java"),
        "--java_out=" + sources,
        "--grpc_out=" + sources,
        "--proto_path=" + sources.resolve("client/src/main/proto"),
        "zinnia/v1/gateway.proto");
    try (var program = ReleasedLibrary.class.getResourceAsStream("/" + PROGRAM + ".java.txt")) {
      Files.copy(program, sources.resolve(PROGRAM + ".java"));
    }
    try (Stream<Path> files = Files.walk(sources)) {
      runCommand(
          Stream.concat(
                  Stream.of(
                      findTool("javac"),
                      "-J-XX:TieredStopAtLevel=1",
                      "-proc:none",
                      "--add-modules=jdk.incubator.vector",
                      "-cp",
                      classPath,
                      "-d",
                      classes.toString()),
                  files.map(Path::toString).filter(file -> file.endsWith(".java")))
              .toArray(String[]::new));
    }
  }

  /** Runs the program to its end, and returns the results that it has printed. */
  List<String> runGateway(String... arguments) throws IOException, InterruptedException {
    return runCommand(
            Stream.concat(
                    Stream.of(
                        findTool("java"), "-XX:TieredStopAtLevel=1", "-cp", classPath, PROGRAM),
                    Stream.of(arguments))
                .toArray(String[]::new))
        .lines()
        .filter(line -> line.startsWith("result: "))
        .map(line -> line.substring("result: ".length()))
        .toList();
  }

  /**
   * The build of the client has put {@code artifact} into the Maven repository, in the group and
   * version of {@code library}.
   */
  private String copyExecutable(List<String> jars, String library, String artifact)
      throws IOException {
    Path version =
        jars.stream()
            .map(jar -> Path.of(jar).getParent())
            .filter(path -> path.getParent().endsWith(library))
            .findFirst()
            .orElseThrow();
    try (Stream<Path> files =
        Files.list(version.getParent().resolveSibling(artifact).resolve(version.getFileName()))) {
      Path copy =
          Files.copy(
              files.filter(file -> file.toString().endsWith(".exe")).findFirst().orElseThrow(),
              directory.resolve(artifact));
      assertThat(copy.toFile().setExecutable(true)).isTrue();
      return copy.toString();
    }
  }

  private static String findTool(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }

  private String runCommand(String... command) throws IOException, InterruptedException {
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor())
          .as("the exit code of %s, which printed:%n%s", command[0], Files.readString(output))
          .isZero();
      return Files.readString(output);
    } finally {
      process.destroyForcibly();
    }
  }
}
