package org.zinnia.testbed.load;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.TransferRequest;

/**
 * Samples the values of transfers. The debit account follows a Zipf distribution over the gateway's
 * bank, and the credit account one over all accounts.
 */
final class TransferSampler {
  private static final int MAXIMUM_AMOUNT = 1000;
  private static final int HOT_ACCOUNT = 0;

  private final ClusterShape shape;
  private final double hotAccountShare;
  private final ZipfSampler creditSampler;
  private final List<ZipfSampler> debitSamplers;
  private final RandomGenerator random;

  TransferSampler(ClusterShape shape, LoadProfile profile, RandomGenerator random) {
    this.shape = shape;
    this.random = random;
    hotAccountShare = profile.hotAccountShare();
    creditSampler = new ZipfSampler(shape.accountCount(), profile.zipfExponent());
    debitSamplers =
        IntStream.range(0, shape.replicaCount())
            .mapToObj(bank -> new ZipfSampler(shape.countAccounts(bank), profile.zipfExponent()))
            .toList();
  }

  TransferRequest sampleRequest(long offsetMicros, int gateway) {
    int bank = shape.getBank(gateway);
    int debitAccount = debitSamplers.get(bank).sampleIndex(random) * shape.replicaCount() + bank;
    int creditAccount = creditSampler.sampleIndex(random);
    if (random.nextDouble() < hotAccountShare) {
      boolean isOwner = bank == shape.getBank(HOT_ACCOUNT);
      debitAccount = isOwner ? HOT_ACCOUNT : debitAccount;
      creditAccount = isOwner ? creditAccount : HOT_ACCOUNT;
    }
    if (creditAccount == debitAccount) {
      creditAccount = (creditAccount + 1) % shape.accountCount();
    }
    return new TransferRequest(
        offsetMicros, gateway, debitAccount, creditAccount, 1 + random.nextInt(MAXIMUM_AMOUNT));
  }
}
