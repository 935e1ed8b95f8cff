package org.gridmarket.gateway.api;

/** Orders ids with a longer number after a shorter one, so that {@code f9} precedes {@code f10}. */
final class IdOrder {
    private IdOrder() {}

    static int compareIds(String left, String right) {
        int index = 0;
        while (index < left.length() && index < right.length() && left.charAt(index) == right.charAt(index)) {
            index++;
        }
        boolean withinNumber = hasDigitAt(left, index - 1) || (hasDigitAt(left, index) && hasDigitAt(right, index));
        int lengthDifference = withinNumber ? findNumberEnd(left, index) - findNumberEnd(right, index) : 0;
        return lengthDifference != 0 ? lengthDifference : left.compareTo(right);
    }

    private static int findNumberEnd(String id, int startIndex) {
        int index = startIndex;
        while (hasDigitAt(id, index)) {
            index++;
        }
        return index;
    }

    private static boolean hasDigitAt(String id, int index) {
        return index >= 0 && index < id.length() && id.charAt(index) >= '0' && id.charAt(index) <= '9';
    }
}
