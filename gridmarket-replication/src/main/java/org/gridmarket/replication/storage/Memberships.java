package org.gridmarket.replication.storage;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gridmarket.replication.proto.GroupMembership;

/** Queries on a {@link GroupMembership}. */
public final class Memberships {
    private Memberships() {}

    /** Returns the old and new members, sorted. */
    public static List<String> listMembers(GroupMembership membership) {
        return Stream.concat(membership.getMembersList().stream(), membership.getOldMembersList().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns whether the selected nodes are a majority of the members, and of the old members if there are any. */
    public static boolean isQuorum(GroupMembership membership, Predicate<String> isSelected) {
        return isMajority(membership.getMembersList(), isSelected)
                && (membership.getOldMembersCount() == 0 || isMajority(membership.getOldMembersList(), isSelected));
    }

    private static boolean isMajority(List<String> members, Predicate<String> isSelected) {
        return members.stream().filter(isSelected).count() > members.size() / 2;
    }
}
