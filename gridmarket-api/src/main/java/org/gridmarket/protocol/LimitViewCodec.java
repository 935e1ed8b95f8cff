package org.gridmarket.protocol;

import java.util.List;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.view.ChangeStatus;
import org.gridmarket.core.view.MeasuredFlow;
import org.gridmarket.protocol.v1.ViewProto;

/** Converts the views of a market's limits and their changes. */
public final class LimitViewCodec {
    private LimitViewCodec() {}

    static ViewProto.ChangeStatus encode(ChangeStatus status) {
        ViewProto.ChangeStatus.Builder message = ViewProto.ChangeStatus.newBuilder()
                .setRequestedVersion(status.requestedVersion())
                .setEffectiveVersion(status.effectiveVersion())
                .setExcessWatts(status.excessWatts())
                .addAllUnreachableChildIds(status.unreachableChildIds());
        if (status.overload() != null) {
            message.getOverloadBuilder()
                    .setIsExport(status.overload().direction() == Direction.EXPORT)
                    .setSlotStartMillis(status.overload().slotStartMillis())
                    .setExcessWatts(status.overload().excessWatts());
        }
        return message.build();
    }

    public static ViewProto.ScheduledLimit encode(ScheduledLimit limit) {
        return ViewProto.ScheduledLimit.newBuilder()
                .setIsExport(limit.direction() == Direction.EXPORT)
                .setStartMillis(limit.startMillis())
                .setEndMillis(limit.endMillis())
                .setWatts(limit.watts())
                .setLimitId(limit.limitId())
                .build();
    }

    static ChangeStatus decode(ViewProto.ChangeStatus status) {
        ViewProto.Overload overload = status.getOverload();
        return new ChangeStatus(
                status.getRequestedVersion(),
                status.getEffectiveVersion(),
                status.getExcessWatts(),
                List.copyOf(status.getUnreachableChildIdsList()),
                status.hasOverload()
                        ? new ChangeStatus.Overload(
                                toDirection(overload.getIsExport()),
                                overload.getSlotStartMillis(),
                                overload.getExcessWatts())
                        : null);
    }

    public static ScheduledLimit decode(ViewProto.ScheduledLimit limit) {
        return new ScheduledLimit(
                limit.getLimitId(),
                toDirection(limit.getIsExport()),
                limit.getStartMillis(),
                limit.getEndMillis(),
                limit.getWatts());
    }

    static ViewProto.MeasuredFlow encodeMeasurement(MeasuredFlow flow) {
        return ViewProto.MeasuredFlow.newBuilder()
                .setTimeMillis(flow.timeMillis())
                .setWatts(flow.watts())
                .setImportReductionWatts(flow.importReductionWatts())
                .setExportReductionWatts(flow.exportReductionWatts())
                .setStale(flow.stale())
                .build();
    }

    static MeasuredFlow decodeMeasurement(ViewProto.MeasuredFlow flow) {
        return new MeasuredFlow(
                flow.getTimeMillis(),
                flow.getWatts(),
                flow.getImportReductionWatts(),
                flow.getExportReductionWatts(),
                flow.getStale());
    }

    private static Direction toDirection(boolean isExport) {
        return isExport ? Direction.EXPORT : Direction.IMPORT;
    }
}
