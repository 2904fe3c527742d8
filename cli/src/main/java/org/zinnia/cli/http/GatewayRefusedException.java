package org.zinnia.cli.http;

import org.zinnia.client.UnavailableException;

/** The replicas refuse the gateway's key, its role or its bank, whatever the request is. */
final class GatewayRefusedException extends UnavailableException {
  private static final long serialVersionUID = 1;

  GatewayRefusedException(String cause) {
    super("the replicas refuse the gateway: " + cause);
  }
}
