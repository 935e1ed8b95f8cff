package org.gridmarket.core.market;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one open market stores about the tree.
 *
 * @param isAttached whether it has ever had a signal
 * @param reservedFeederIds the feeders for whose switches it keeps capacity
 * @param switchAncestorIds the ancestors of its own open switch
 * @param outdatedPeerIds the peers that have acknowledged updates which it never sent
 */
public record TreeNode(
        String id,
        @Nullable String parentId,
        List<String> childIds,
        boolean isAttached,
        boolean isRetired,
        boolean isRecovering,
        List<String> reservedFeederIds,
        List<String> switchAncestorIds,
        List<String> outdatedPeerIds) {}
