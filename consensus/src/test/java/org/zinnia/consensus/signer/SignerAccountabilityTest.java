package org.zinnia.consensus.signer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.evidence.Offense;

/** Whatever a caller requests and wherever the process crashes, released votes prove nothing. */
class SignerAccountabilityTest {
  private static final int STEP_COUNT = 120;

  @Property(tries = 300)
  void neverReleasesEvidenceAgainstItself(@ForAll long seed) {
    SignerDriver driver = new SignerDriver();
    Random random = new Random(seed);
    List<BlockHeader> blocks = new ArrayList<>(List.of(BlockTree.ROOT));
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(driver, random, blocks);
    }
    driver.releaseReport();

    List<Statement> statements =
        Stream.concat(driver.votes.stream(), driver.reports.stream().map(Report::toVote))
            .map(Vote::statement)
            .toList();
    boolean hasVoteAfterJustifyLock = false;
    for (Statement first : statements) {
      assertThat(driver.storage.loadState().isAboveHighWaterMark(first)).isFalse();
      for (Statement second : statements) {
        assertThat(Offense.find(first, second)).as("%s and %s", first, second).isNull();
        if (Offense.isSameView(first, second) && first.getHeight() < second.getHeight()) {
          assertThat(driver.tree.isAncestor(first.getBlockId(), second.getBlockId())).isTrue();
        }
        if (first.kind() == StatementKind.PREPARE
            && first.justifyRank().view() == first.getView()
            && second.kind().isBlockVote()
            && second.getView() > first.getView()) {
          hasVoteAfterJustifyLock = true;
          assertThat(second.justifyRank().isBelow(first.justifyRank()))
              .as("%s is below the justify lock of %s", second, first)
              .isFalse();
        }
      }
    }
    Statistics.collect(statements.size() > 5);
    Statistics.coverage(coverage -> coverage.check(true).percentage(percent -> percent > 50));
    Statistics.label("hasVoteAfterJustifyLock")
        .collect(hasVoteAfterJustifyLock)
        .coverage(coverage -> coverage.check(true).percentage(percent -> percent > 20));
  }

  private static void runStep(SignerDriver driver, Random random, List<BlockHeader> blocks) {
    long view = driver.signer.getState().main().view();
    BlockHeader block = blocks.get(Math.max(0, blocks.size() - 1 - random.nextInt(3)));
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> {
        BlockHeader justify = random.nextInt(4) == 0 ? driver.tree.getJustifyBlock(block) : block;
        blocks.add(driver.tree.addBlock(block, Math.max(view, block.view()), justify, 0));
      }
      case 3, 4, 5 -> driver.signPrepare(block);
      case 6, 7 -> driver.signCommit(block);
      case 8 -> driver.enterView(view + random.nextInt(2));
      case 9, 10 -> driver.sync();
      default -> {
        driver.signer.flush(0);
        driver.restart();
      }
    }
  }
}
