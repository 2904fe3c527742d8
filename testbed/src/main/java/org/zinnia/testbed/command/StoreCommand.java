package org.zinnia.testbed.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.testbed.store.TestObjectStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(
    name = "store",
    description = {
      "Run an S3-compatible object store with a write-once bucket, until this command is ended.",
      "It needs SeaweedFS's program weed in PATH. With --hosts, run it on each of them."
    },
    footer = "  zinnia-testbed store --dir /tmp/store")
public final class StoreCommand extends BaseCommand {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      showDefaultValue = Visibility.NEVER,
      description = "Where the objects are kept. Repeat it for further disks.")
  private List<Path> directories = new ArrayList<>();

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "NAME",
      showDefaultValue = Visibility.NEVER,
      description = "The machines. Anyone who reaches them can use the store.")
  private List<String> hosts = new ArrayList<>();

  @Option(names = "--host", paramLabel = "NAME", description = "With --hosts: this machine.")
  private @Nullable String host;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The S3 port, and the first of eight.")
  private int basePort = 7300;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (TestObjectStore store = new TestObjectStore(directories, hosts, host, basePort)) {
      Runtime.getRuntime().addShutdownHook(new Thread(store::close));
      store.startProcesses();
      Path credentialsFile = store.getBucket().credentialsFile();
      printResult(
          createObject()
              .put("archive_url", store.getUrl())
              .put("archive_credentials_file", credentialsFile.toString()),
          "archive_url = \"" + store.getUrl() + "\"",
          "archive_credentials_file = \"" + credentialsFile + "\"");
      store.waitForExit();
      throw new IOException("the store has stopped; its logs are in " + directories.getFirst());
    }
  }
}
