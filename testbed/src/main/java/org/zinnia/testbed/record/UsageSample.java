package org.zinnia.testbed.record;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/**
 * What one process and its machine used in the {@code durationMicros} before {@code timeMicros}. A
 * file has one in each line, as JSON.
 *
 * @param machineCpuMicros the CPU time of all the machine's processes
 * @param stealMicros the processor time that the host withheld from the machine
 * @param peerBytes what a replica sent to its peers, with the headers of UDP packets
 * @param uplinkBytes what the machine sent, if it has only this replica; otherwise {@code
 *     peerBytes}
 */
public record UsageSample(
    long timeMicros,
    long durationMicros,
    Map<String, ThreadGroupCpu> threadGroups,
    long gcPauseMillis,
    long longestGcPauseMillis,
    long machineCpuMicros,
    long stealMicros,
    long peerBytes,
    long uplinkBytes) {

  public record ThreadGroupCpu(long totalMicros, long busiestThreadMicros) {
    public static final ThreadGroupCpu IDLE = new ThreadGroupCpu(0, 0);
  }

  /** Ignores a line that a killed process left incomplete. */
  public static List<UsageSample> readFile(Path file) throws IOException {
    return (Files.exists(file) ? Files.readAllLines(file) : List.<String>of())
        .stream()
            .filter(line -> line.endsWith(";"))
            .map(line -> line.substring(0, line.length() - 1))
            .map(json -> JsonMapper.shared().readValue(json, UsageSample.class))
            .toList();
  }

  void appendTo(Path file) throws IOException {
    Files.writeString(
        file,
        "\n" + JsonMapper.shared().writeValueAsString(this) + ";",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }
}
