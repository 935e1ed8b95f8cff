package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.gridmarket.protocol.control.BaseLoadFile;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Load;
import org.junit.jupiter.api.Test;

/** The cluster was loaded by 0.1.0, which recorded no files. An issue time of 0 replaces no stored value. */
class BaseLoadFileTest {
    private static final long ORIGINAL_HASH = 1;
    private static final long NEW_HASH = 2;

    private ControlView view = new ControlView(ControlState.newBuilder()
            .setFormatVersion(ControlView.FORMAT_VERSION)
            .setVersion(1)
            .setLoad(Load.newBuilder().setPhase(Load.Phase.LOADED))
            .build());

    @Test
    void originalFileReplacesNoCorrection() {
        assertThat(registerFile(ORIGINAL_HASH)).isZero();
    }

    @Test
    void originalFileReplacesNoCorrectionAfterANewFile() {
        registerFile(NEW_HASH);

        assertThat(registerFile(ORIGINAL_HASH)).isZero();
    }

    private long registerFile(long contentHash) {
        BaseLoadFile file = BaseLoadFile.newBuilder()
                .setContentHash(contentHash)
                .setTimeMillis(1000)
                .build();
        view = view.applyChange(ControlChanges.registerBaseLoadFile(view, file));
        Load load = view.getState().getLoad();
        return load.getBaseLoadFiles(load.getBaseLoadFilesCount() - 1).getTimeMillis();
    }
}
