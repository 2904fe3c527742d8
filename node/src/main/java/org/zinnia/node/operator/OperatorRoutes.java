package org.zinnia.node.operator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.EvidenceDocument;
import org.zinnia.protocol.document.EvidenceSubmission;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;
import tools.jackson.databind.node.JsonNodeFactory;

/** The endpoints of the operator API. */
public final class OperatorRoutes {
  private static final long CALL_TIMEOUT_SECONDS = 30;

  private static final Route LIVENESS =
      new Route("GET", RequestGate.LIVENESS_PATH, (_, _) -> Response.ofText(200, "ok"));

  private OperatorRoutes() {}

  /** Loading can take minutes, and a supervisor must not restart the process for that. */
  public static List<Route> createLoadingRoutes() {
    Route.Handler refusal = (_, _) -> Response.ofError(503, "the replica is loading");
    List<Route> routes = new ArrayList<>(ConsoleRoutes.createFileRoutes());
    Collections.addAll(
        routes, LIVENESS, new Route("GET", "/*", refusal), new Route("POST", "/*", refusal));
    return routes;
  }

  public static List<Route> createRoutes(ReplicaHost host, NodeMetrics metrics) {
    return List.of(
        LIVENESS,
        new Route("GET", "/readyz", (_, _) -> checkReadiness(host)),
        new Route("GET", "/metrics", (_, _) -> metrics.scrapeMetrics()),
        new Route(
            "GET", "/v1/status", (_, _) -> Response.ofJson(200, StatusJson.describeStatus(host))),
        new Route(
            "GET", "/v1/members", (_, _) -> Response.ofJson(200, StatusJson.describeMembers(host))),
        ScrubRoute.createRoute(host),
        PaymentSearch.createRoute(host),
        new Route("GET", "/v1/evidence", (_, _) -> getEvidence(host)),
        new Route("POST", "/v1/evidence", (_, body) -> submitEvidence(host, body)));
  }

  private static Response checkReadiness(ReplicaHost host) {
    ReplicaStatus status = host.getStatus();
    if (!status.isWritable()) {
      return Response.ofText(503, status.state() + ": " + status.reason());
    }
    return host.isDiskLow()
        ? Response.ofText(503, ReplicaHost.LOW_DISK_REASON)
        : Response.ofText(200, "ok");
  }

  private static Response getEvidence(ReplicaHost host) {
    ChainHead head = host.getHead();
    return Response.ofJson(
        200, Documents.toJson(EvidenceDocument.of(head.proofs(), head.history())));
  }

  /** Takes evidence, a receipt or a reversal proof. An operator sends it once, so it is synced. */
  private static Response submitEvidence(ReplicaHost host, byte[] body) throws Exception {
    Document document = Documents.parse(body, Document.class);
    // The whole file is checked on this thread, so an invalid one changes nothing.
    EvidenceSubmission.verifyDocument(document, host.getHead().history());
    if (!(document instanceof ReceiptDocument)) {
      for (Proof proof : Documents.extractProofs(document)) {
        callReplica(host, replica -> replica.submitProof(proof));
      }
    }
    Receipt receipt = ReceiptDocument.findSavedReceipt(document);
    if (receipt != null) {
      new BranchRegistry(new ChainAccess(host))
          .presentCertificate(
              host.getHead(), receipt.blockProof().certificate(), LateCertificates.OPERATOR)
          .get(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
    CompletableFuture<Boolean> sync = new CompletableFuture<>();
    callReplica(host, replica -> replica.syncEvidence(() -> sync.complete(true)));
    sync.get(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    return Response.ofJson(200, JsonNodeFactory.instance.objectNode().put("accepted", true));
  }

  private static void callReplica(ReplicaHost host, Consumer<Replica> task) throws Exception {
    host.runOnCore(task).get(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
