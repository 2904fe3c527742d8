package org.zinnia.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.committee.BankSet;

class LifetimeGeneratorTest {
  @Test
  void generatesValidScenariosWithEveryEpisode(@TempDir Path directory) throws IOException {
    Set<String> actions = new HashSet<>();
    BankSet maliciousMachines = BankSet.EMPTY;
    for (long seed = 1; seed <= 30; seed++) {
      var json = LifetimeGenerator.generateScenario(7, seed, 4);
      Path file = Files.writeString(directory.resolve("scenario.json"), json.toString());
      Scenario scenario = ScenarioParser.parseFile(file);

      assertThat(json).isEqualTo(LifetimeGenerator.generateScenario(7, seed, 4));
      assertThat(scenario.listForks()).isNotEmpty();
      assertThat(scenario.getMaliciousReplicas().size()).isEqualTo(3);
      actions.addAll(json.findValuesAsString("action"));
      maliciousMachines = maliciousMachines.union(scenario.getMaliciousMachines());
    }

    assertThat(actions).contains("reveal", "readmit", "replace", "kill", "wipe", "restore-disk");
    assertThat(maliciousMachines.toArray()).as("third machines of a bank").contains(14);
  }
}
