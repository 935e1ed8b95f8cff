package org.gridmarket.shard;

import java.io.IOException;
import org.gridmarket.protocol.v1.log.SnapshotHeader;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.gridmarket.replication.SnapshotSource;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.jspecify.annotations.Nullable;

/** Produces the state of a replica's latest snapshot, and tells {@code detector} whose executions it depends on. */
record StateReplay(DivergenceDetector detector, SkippedInputs skippedInputs, NodeContext node) {
    /** @param snapshot null for the state before entry 1 */
    EntryApplier restoreState(@Nullable SnapshotSource snapshot) throws IOException {
        return snapshot != null && detector.isSnapshotSuspect()
                ? recomputeState(snapshot)
                : loadState(snapshot, SnapshotFile.readHeader(snapshot).getHashReport());
    }

    private EntryApplier loadState(@Nullable SnapshotSource snapshot, StateHashReport report) throws IOException {
        EntryApplier applier = EntryApplier.load(snapshot, skippedInputs, node.observer());
        detector.recordLoadedState(
                report, applier.getView().queries().listMarketIds().size());
        return applier;
    }

    /** Starts at the latest kept state after which a whole cycle of hashes was confirmed, or else at the oldest. */
    private EntryApplier recomputeState(SnapshotSource snapshot) throws IOException {
        SnapshotHeader header = SnapshotFile.readHeader(snapshot);
        header.getSkippedInputs().getInputsList().forEach(skippedInputs::add);
        long unverifiedHashCount = header.getHashReport().getUnconfirmedHashCount() + detector.getHashCycleLength();
        long verifiedTickCount = header.getTickCount() - EntryApplier.TICKS_PER_CHECKPOINT * unverifiedHashCount;
        SnapshotSource base = snapshot;
        while (base != null && header.getTickCount() > verifiedTickCount && base.hasOlderState(node.rulesVersion())) {
            base = base.openOlderState();
            header = SnapshotFile.readHeader(base);
        }
        StateHashReport.Builder report = header.getHashReport().toBuilder();
        if (header.getTickCount() <= verifiedTickCount) {
            report.clearSourceNodeIds();
        }
        EntryApplier applier = loadState(base, report.build());
        snapshot.forEachArchivedEntry(base == null ? 1 : base.getIndex() + 1, (index, term, data) -> {
            StateHash hash = applier.apply(index, term, EntryApplier.parseEntry(index, data, node.rulesVersion()))
                    .stateHash();
            if (hash != null) {
                detector.recordOwnHash(hash, RecoveryEpochs.getEpoch(term));
            }
        });
        return applier;
    }
}
