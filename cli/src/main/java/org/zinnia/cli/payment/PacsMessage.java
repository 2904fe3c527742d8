package org.zinnia.cli.payment;

import java.util.List;

/**
 * A validated pacs.008 or pacs.009 message.
 *
 * @param name such as "pacs.008.001.08"
 */
public record PacsMessage(String name, String messageId, List<Payment> payments) {}
