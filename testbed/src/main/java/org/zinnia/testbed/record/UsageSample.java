package org.zinnia.testbed.record;

import java.util.Map;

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
}
