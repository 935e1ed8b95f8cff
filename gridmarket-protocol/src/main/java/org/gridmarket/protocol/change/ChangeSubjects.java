package org.gridmarket.protocol.change;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.gridmarket.core.Hashing;
import org.gridmarket.protocol.v1.ChangeSubject;
import org.gridmarket.protocol.v1.ChangeSubject.Kind;
import org.gridmarket.protocol.v1.OperationProto;

/** Describes what a change overwrites. Changes with disjoint subjects may execute in any order. */
public final class ChangeSubjects {

    private ChangeSubjects() {}

    /** Returns a subject that each change overwrites whole. */
    public static ChangeSubject createSubject(Kind kind, String name) {
        return ChangeSubject.newBuilder().setKind(kind).setName(name).build();
    }

    /** An operation that only adds to the network has no subject, because it can undo nothing. */
    public static List<ChangeSubject> listSubjects(OperationProto.Operation operation) {
        String marketId = operation.getMarketId();
        return switch (operation.getKindCase()) {
            case SET_LIMIT ->
                coverValues(
                        Kind.LIMIT,
                        marketId,
                        LongStream.of(
                                operation.getSetLimit().getStartMillis(),
                                operation.getSetLimit().getEndMillis() - 1));
            case SET_MARGIN -> List.of(createSubject(Kind.MARGIN, marketId));
            case SET_BASE_LOAD ->
                coverValues(
                        Kind.BASE_LOAD,
                        marketId,
                        operation.getSetBaseLoad().getLoadsList().stream()
                                .mapToLong(OperationProto.BaseLoad::getStartMillis));
            case PUBLISH_SUPPLY ->
                coverValues(
                        Kind.SUPPLY,
                        marketId,
                        operation.getPublishSupply().getSlotsList().stream()
                                .mapToLong(OperationProto.SlotSupply::getStartMillis));
            case ENROL_DEVICES ->
                coverValues(
                        Kind.ENROLMENT,
                        marketId,
                        operation.getEnrolDevices().getDevicesList().stream()
                                .mapToLong(device -> Hashing.hashText(device.getId())));
            case REMOVE_DEVICES ->
                coverValues(
                        Kind.REMOVAL,
                        marketId,
                        operation.getRemoveDevices().getDeviceIdsList().stream().mapToLong(Hashing::hashText));
            case CONFIGURE, ADD_MARKET, OPEN_MARKET, ADD_CHILD, KIND_NOT_SET -> List.of();
        };
    }

    private static List<ChangeSubject> coverValues(Kind kind, String marketId, LongStream values) {
        LongSummaryStatistics range = values.summaryStatistics();
        return range.getCount() == 0
                ? List.of()
                : List.of(createSubject(kind, marketId).toBuilder()
                        .setFirst(range.getMin())
                        .setLast(range.getMax())
                        .build());
    }
}
