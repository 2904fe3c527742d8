package org.zinnia.cli.http;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.zinnia.cli.payment.AccountJson;
import org.zinnia.client.ClientStatus;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.Ids;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Reads balances, and the state of the chain and of this process. */
record StatusRoutes(LogAccess log) {
  static final Response OK =
      new Response(200, "text/plain; charset=utf-8", "ok\n".getBytes(StandardCharsets.UTF_8));

  static Response readOpenApi() throws IOException {
    return new Response(
        200,
        Response.JSON_TYPE,
        Resources.toByteArray(Resources.getResource(StatusRoutes.class, "openapi.json")));
  }

  /** Blocks. */
  Response getAccount(Request request) {
    long accountId = IdParser.parseAccountId(request.pathParameter());
    InvalidDataException.require(
        Ids.getAccountBank(accountId) == log.getBank(),
        "account %s is not of the gateway's bank %d",
        request.pathParameter(),
        log.getBank());
    Wire.GetAccountResponse response =
        LogAccess.readReplicas(() -> log.queries().getAccount(accountId));
    ObjectNode json = AccountJson.describeResponse(accountId, response);
    if (json == null) {
      throw new ProblemException(404, AccountJson.describeAbsence(accountId, response));
    }
    return Response.ofTree(json);
  }

  /** Blocks. */
  Response getStatus() {
    Wire.GetStatusResponse replica = LogAccess.readReplicas(log.queries()::getStatus);
    ClientStatus client = log.client().getStatus();
    return Response.ofTree(
        JsonNodeFactory.instance
            .objectNode()
            .put("chain_id", log.runtime().getHistory().getChainId().toHex())
            .put("gateway", Ids.formatGatewayId(log.gatewayId()))
            .put("state", replica.getView().getState().name().replace("REPLICA_STATE_", ""))
            .put("writable", replica.getWritable())
            .put("reason", replica.getReason())
            .put("epoch", replica.getView().getEpoch())
            .put("height", replica.getView().getHeight())
            .put("final_height", replica.getFinalHeight())
            .put("stale", replica.getView().getStale())
            .put(
                "finality_delayed",
                client.isFinalityDelayed() || replica.getView().getFinalityDelayed())
            .put("pending_count", client.pendingCount())
            .put("non_final_count", client.nonFinalCount())
            .put("last_error", client.lastError()));
  }

  /** An instance stays ready during a recovery, because it holds payments until that ends. */
  Response checkReadiness() throws InterruptedException {
    String conflict = log.runtime().findEpochConflict();
    if (conflict != null) {
      throw ProblemException.ofUnavailability(conflict);
    }
    log.requireCapacity(1);
    log.monitor().requireAccess();
    return OK;
  }
}
