package org.zinnia.cli.payment;

import java.util.List;

/**
 * A validated pacs.008, pacs.009 or pacs.004 message.
 *
 * @param name such as "pacs.008.001.08"
 */
public record PacsMessage(
    String name, String messageId, MessageTime creationTime, List<Payment> payments) {}
