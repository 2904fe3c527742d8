package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.receipt.AccountProof;

/** The state has three pages of bank 0, and then one of bank 1. */
class AccountListingTest {
  private static final List<AccountProof.Page> PAGES =
      LongStream.of(0, 512, 2048, Ids.createAccountId(1, 0))
          .mapToObj(AccountListingTest::createPage)
          .toList();
  private static final MerkleTree TREE =
      MerkleTree.fromLeafHashes(
          PAGES.stream().map(page -> Merkle.hashLeaf(page.encode())).toList());

  @RegisterExtension final MockCluster cluster = new MockCluster();
  private MockChain chain = new MockChain(MockChain.createGenesis(List.of(1, 2, 3, 4)));
  private AccountListing listing = createListing();

  @Test
  void continuesAtTheFirstCheckpointAfterInvalidResponses() {
    listing.addResponse(createResponse(7, 0).setHasMore(true).build(), chain.getHistory());

    assertRefused(createResponse(8, 1), "the checkpoint changed");
    assertRefused(createResponse(7), "has no page");
    assertRefused(createResponse(7, 0), "is not the next one");
    assertRefused(createResponse(7, 2), "is not the next one");
    assertRefused(createResponse(7, 1, 2, 3), "is not the next one of bank 0");

    assertThat(listing.createRequest(0).getCheckpointHeight()).isEqualTo(7);
    assertThat(listing.createRequest(0).getStartIndex()).isEqualTo(512);
    listing.addResponse(createResponse(7, 1, 2).build(), chain.getHistory());
    assertThat(listing.getAccounts())
        .map(AccountProof::accountId)
        .containsExactly(0L, 1L, 512L, 513L, 2048L, 2049L);
    assertThat(listing.hasMore()).isFalse();
  }

  @Test
  void refusesAChangedBalanceAndACheckpointOfAClosedEpoch() {
    AccountProof.Page changed = createPage(0);
    changed.balances()[1]++;
    var proof = new AccountProof(0, changed, 0, PAGES.size(), TREE.getPath(0));
    assertRefused(
        createResponse(7).addPageProofs(WireCodec.encodeValue(proof)), "is not under state root");

    var response = createResponse(7, 0);
    chain.recoverFromFork(0);
    assertRefused(response, "closed epoch 0");
  }

  @Test
  void refusesAListingWithoutTheFirstOrLastGenesisAccounts() {
    var ranges =
        LongStream.of(0, 2048)
            .mapToObj(id -> new Genesis.AccountRange(id, 2, Currency.parseCode("EUR"), 0, 0))
            .toList();
    chain =
        new MockChain(
            new Genesis("mock", chain.getHistory().getGenesis().members(), List.of(), ranges));
    listing = createListing();

    assertRefused(createResponse(7), "omits the page");
    assertRefused(createResponse(7, 1, 2), "page of account 0:0");
    assertRefused(createResponse(7, 0, 1), "page of account 0:2049");

    listing.addResponse(createResponse(7, 0).setHasMore(true).build(), chain.getHistory());
    listing.addResponse(createResponse(7, 1, 2).build(), chain.getHistory());
    assertThat(listing.getAccounts()).hasSize(6);
    assertThat(listing.getHeight()).isEqualTo(7);
  }

  /** Replica 0 lists the pages from {@code firstIndex} to {@code lastIndex}. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "0, -1"})
  void listsTheAccountsThatTheOwnReplicaOmits(int firstIndex, int lastIndex) throws Exception {
    serveListing(0, _ -> createResponse(7, IntStream.rangeClosed(firstIndex, lastIndex).toArray()));
    for (int bank = 1; bank < MockChain.SIZE; bank++) {
      serveListing(bank, isEnds -> isEnds ? createResponse(8, 0, 2) : createResponse(8, 0, 1, 2));
    }

    AccountListing complete = createQueryClient().listProvenAccounts();

    assertThat(complete.getAccounts()).hasSize(6);
    assertThat(complete.getHeight()).isEqualTo(8);
  }

  @Test
  void waitsForOtherReplicasToReachTheCheckpointOfAListing() throws Exception {
    serveListing(0, _ -> createResponse(8, 0, 1));
    for (int bank = 1; bank < MockChain.SIZE; bank++) {
      var callCount = new AtomicInteger();
      serveListing(
          bank,
          isEnds ->
              callCount.getAndIncrement() == 0
                  ? createResponse(7, 0, 1)
                  : isEnds ? createResponse(8, 0, 2) : createResponse(8, 0, 1, 2));
    }

    assertThat(createQueryClient().listProvenAccounts().getAccounts()).hasSize(6);
  }

  @Test
  void reconcilesNoBooksWithAStaleListing(@TempDir Path directory) throws Exception {
    for (int bank = 0; bank < MockChain.SIZE; bank++) {
      serveListing(
          bank, _ -> createResponse(7, 0, 1).setView(Wire.ReplicaView.newBuilder().setStale(true)));
    }
    try (var database = new TestDatabase(EventTable.SCHEMA)) {
      database.runTransaction(
          connection -> {
            new EventTable(chain.getHistory().getChainId(), 0).addFeed(connection, 7);
            return null;
          });
      var emptyBooks = Reflection.newProxy(FeedRelay.Books.class, (_, _, _) -> Map.of());
      var relay =
          new FeedRelay(
              cluster.runtime,
              MockChain.createCredentials(),
              directory.resolve("epochs"),
              database.pool,
              emptyBooks);

      assertThatThrownBy(() -> relay.reconcileBooks(Duration.ZERO))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("at height 7, is stale");
    }
  }

  @Test
  void listsTheCheckpointOfAClosedEpochOnlyIfAQuorumNamesIt() {
    cluster.chain.recoverFromFork(0);
    serveListing(2, _ -> createResponse(7, 0, 1));
    serveListing(3, _ -> createResponse(8, 0, 1));
    assertThatThrownBy(createQueryClient()::listProvenAccounts)
        .isInstanceOf(UnavailableException.class);

    serveListing(3, _ -> createResponse(7, 0, 1));
    AccountListing confirmed = createQueryClient().listProvenAccounts();

    assertThat(confirmed.getAccounts()).hasSize(4);
    assertThat(confirmed.isStale()).isTrue();
  }

  /** {@code responder} gets whether the request is for the first and the last page. */
  private void serveListing(
      int bank, Function<Boolean, Wire.ListAccountsResponse.Builder> responder) {
    chain = cluster.chain;
    cluster.replicas.get(bank).accountLister =
        request -> responder.apply(request.getOnlyFirstAndLast()).build();
  }

  private QueryClient createQueryClient() {
    return new QueryClient(cluster.runtime, MockChain.createCredentials());
  }

  private AccountListing createListing() {
    return new AccountListing(0, chain.getHistory().getGenesis(), List.of(), _ -> false);
  }

  private void assertRefused(Wire.ListAccountsResponse.Builder response, String expectedMessage) {
    assertThatThrownBy(() -> listing.addResponse(response.build(), chain.getHistory()))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining(expectedMessage);
  }

  private Wire.ListAccountsResponse.Builder createResponse(long height, int... pageIndexes) {
    Statement statement =
        Statement.forAttestation(0, new BlockId(height, Digest.ZERO), TREE.getRoot());
    var response =
        Wire.ListAccountsResponse.newBuilder()
            .setCheckpoint(
                WireCodec.encodeValue(
                    chain.certifyStatement(statement.withKind(StatementKind.CONFIRM))));
    for (int index : pageIndexes) {
      AccountProof.Page page = PAGES.get(index);
      response.addPageProofs(
          WireCodec.encodeValue(
              new AccountProof(
                  page.firstAccountId(), page, index, PAGES.size(), TREE.getPath(index))));
    }
    return response;
  }

  private static AccountProof.Page createPage(long firstAccountId) {
    return new AccountProof.Page(
        firstAccountId,
        List.of(
            new AccountProof.Run(2, Currency.parseCode("EUR"), 0), new AccountProof.Run(510, 0, 0)),
        new long[AccountProof.Page.SIZE]);
  }
}
