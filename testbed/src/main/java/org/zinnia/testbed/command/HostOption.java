package org.zinnia.testbed.command;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.layout.ClusterSpecification;
import picocli.CommandLine.Option;

/** The option that selects one machine's replicas. */
final class HostOption {
  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "This machine, if the cluster was created with --hosts.")
  private @Nullable String host;

  BankSet findReplicas(ClusterSpecification specification) {
    return specification.findReplicas(host);
  }
}
