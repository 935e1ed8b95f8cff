/** Who gets scarce headroom, and when. Start at {@code AllocationPolicy}. */
package org.gridmarket.core.policy;
