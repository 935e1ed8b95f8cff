package org.gridmarket.protocol.change;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.view.StoredPeriods;
import org.gridmarket.protocol.v1.ChangeSubject;
import org.gridmarket.protocol.v1.ChangeSubject.Kind;
import org.gridmarket.protocol.v1.OperationProto;

/** Describes what a change overwrites. Changes with disjoint subjects may execute in any order. */
public final class ChangeSubjects {

    /** Bounds the size of an operation's record. */
    private static final int MAX_SUBJECT_COUNT = 64;

    private ChangeSubjects() {}

    /** Returns a subject that each change overwrites whole. */
    public static ChangeSubject createSubject(Kind kind, String name) {
        return ChangeSubject.newBuilder().setKind(kind).setName(name).build();
    }

    /** An operation that only adds to the network has no subject, because it can undo nothing. */
    public static List<ChangeSubject> listSubjects(OperationProto.Operation operation, long slotMillis) {
        String marketId = operation.getMarketId();
        return switch (operation.getKindCase()) {
            case SET_LIMIT -> coverLimit(marketId, operation.getSetLimit());
            case SET_MARGIN -> List.of(createSubject(Kind.MARGIN, marketId));
            case SET_BASE_LOAD ->
                coverPeriods(
                        Kind.BASE_LOAD,
                        marketId,
                        BaseLoad.PERIOD_MILLIS,
                        operation.getSetBaseLoad().getLoadsList().stream()
                                .mapToLong(OperationProto.BaseLoad::getStartMillis));
            case PUBLISH_SUPPLY ->
                coverPeriods(
                        Kind.SUPPLY,
                        marketId,
                        slotMillis,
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

    /** Returns subjects that cover exactly {@code stored}, without the gaps between its periods. */
    public static List<ChangeSubject> listSubjects(StoredPeriods stored, long slotMillis) {
        String marketId = stored.marketId();
        List<ChangeSubject> subjects = new ArrayList<>();
        subjects.addAll(coverExactly(Kind.BASE_LOAD, marketId, BaseLoad.PERIOD_MILLIS, stored.baseLoadStartsMillis()));
        subjects.addAll(coverExactly(Kind.SUPPLY, marketId, slotMillis, stored.supplyStartsMillis()));
        for (ScheduledLimit limit : stored.limits()) {
            subjects.add(createLimitSubject(marketId, limit.direction(), limit.startMillis(), limit.endMillis()));
        }
        if (stored.hasMargin()) {
            subjects.add(createSubject(Kind.MARGIN, marketId));
        }
        return subjects;
    }

    public static Kind getLimitKind(Direction direction) {
        return direction == Direction.IMPORT ? Kind.LIMIT : Kind.EXPORT_LIMIT;
    }

    private static List<ChangeSubject> coverLimit(String marketId, OperationProto.SetLimit limit) {
        return Stream.of(Direction.values())
                .filter(direction ->
                        (direction == Direction.IMPORT ? limit.getImportLimitWatts() : limit.getExportLimitWatts())
                                != ScheduledLimit.UNCHANGED)
                .map(direction -> createLimitSubject(marketId, direction, limit.getStartMillis(), limit.getEndMillis()))
                .toList();
    }

    private static ChangeSubject createLimitSubject(
            String marketId, Direction direction, long startMillis, long endMillis) {
        return createSubject(getLimitKind(direction), marketId).toBuilder()
                .setFirst(startMillis)
                .setLast(endMillis - 1)
                .build();
    }

    /** A partition of {@link #MAX_SUBJECT_COUNT} periods has no more runs than that, so no subject covers a gap. */
    private static List<ChangeSubject> coverExactly(
            Kind kind, String marketId, long periodMillis, List<Long> startsMillis) {
        return Lists.partition(startsMillis, MAX_SUBJECT_COUNT).stream()
                .flatMap(partition ->
                        coverPeriods(
                                kind, marketId, periodMillis, partition.stream().mapToLong(Long::longValue))
                                .stream())
                .toList();
    }

    /** Returns a subject for each run of consecutive periods. At the maximum count, the last covers all remaining runs. */
    private static List<ChangeSubject> coverPeriods(
            Kind kind, String marketId, long periodMillis, LongStream startsMillis) {
        Deque<ChangeSubject.Builder> runs = new ArrayDeque<>();
        startsMillis.sorted().forEachOrdered(startMillis -> {
            if (runs.isEmpty() || (startMillis > runs.getLast().getLast() + 1 && runs.size() < MAX_SUBJECT_COUNT)) {
                runs.add(createSubject(kind, marketId).toBuilder().setFirst(startMillis));
            }
            runs.getLast().setLast(startMillis + periodMillis - 1);
        });
        return runs.stream().map(ChangeSubject.Builder::build).toList();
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
