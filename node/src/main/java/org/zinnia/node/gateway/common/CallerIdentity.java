package org.zinnia.node.gateway.common;

import io.grpc.Context;
import io.grpc.Status;
import java.net.InetAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Who makes a call: a verified principal, or only an address.
 *
 * @param failure why there is no principal
 */
public record CallerIdentity(
    @Nullable Principal principal, Status failure, @Nullable InetAddress address) {
  static final Context.Key<CallerIdentity> CURRENT = Context.key("caller");

  /** Call this on the thread that gRPC called. */
  public static CallerIdentity getCurrent() {
    return Objects.requireNonNull(CURRENT.get());
  }

  /** Throws {@link StatusRuntimeException} unless the call has a valid token. */
  public Principal requirePrincipal() {
    if (principal == null) {
      throw failure.asRuntimeException();
    }
    return principal;
  }

  public boolean isOfBank(int bank) {
    return principal != null && principal.getBank() == bank;
  }

  /** Returns the party that pays for the call. */
  public String getParty() {
    return principal != null ? principal.getOwner().party() : "address " + address;
  }

  public FairPool.Owner getOwner() {
    return principal != null ? principal.getOwner() : createAnonymousOwner(address);
  }

  /** One caller can have many addresses, so together they get the share of one bank. */
  public static FairPool.Owner createAnonymousOwner(@Nullable InetAddress address) {
    return new FairPool.Owner("callers without a token", String.valueOf(address));
  }
}
