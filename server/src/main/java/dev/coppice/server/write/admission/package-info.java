/**
 * The admission of writes. They wait in the node's {@link
 * dev.coppice.server.write.admission.WriteQueue} until its {@link
 * dev.coppice.server.write.admission.AdmissionBudget} lets them start.
 */
@NullMarked
package dev.coppice.server.write.admission;

import org.jspecify.annotations.NullMarked;
