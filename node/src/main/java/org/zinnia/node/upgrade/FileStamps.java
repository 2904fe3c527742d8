package org.zinnia.node.upgrade;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.codec.InvalidDataException;

/** The state of the files that a node reads at its start. It differs once one of them changes. */
public record FileStamps(List<Stamp> stamps) {
  /** A missing file has a {@code modifiedMillis} of 0. */
  record Stamp(File file, long modifiedMillis, long byteCount, boolean isReadable) {}

  public static FileStamps readStamps(Path configFile) {
    return new FileStamps(
        listFiles(configFile).stream()
            .map(Path::toFile)
            .map(file -> new Stamp(file, file.lastModified(), file.length(), file.canRead()))
            .toList());
  }

  private static List<Path> listFiles(Path configFile) {
    NodeConfig config;
    try {
      config = NodeConfig.read(configFile);
    } catch (IOException | InvalidDataException _) {
      return List.of(configFile);
    }
    List<Path> files = new ArrayList<>(config.replicaKeyFiles());
    files.addAll(
        List.of(
            configFile,
            config.genesisFile(),
            config.transportKeyFile(),
            new UpgradeFiles(config).getStagedFile()));
    if (config.memberFile() != null) {
      files.add(config.memberFile());
    }
    return files;
  }
}
