package org.gridmarket.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.market.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetupOperationsTest {
    @Test
    void feederWithoutRowsNeedsAForecastOnlyInATreeThatHasOne(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("network.csv"), """
                node_id,parent_id,kind,import_limit_kw,export_limit_kw
                gsp,,gsp,100,100
                listed,gsp,feeder,10,10
                omitted,gsp,feeder,10,10
                other-gsp,,gsp,100,100
                other,other-gsp,feeder,10,10
                """);
        Files.writeString(directory.resolve("base_load.csv"), "node_id,start,load_kw\nlisted,2027-01-12T18:00Z,5\n");
        Files.writeString(
                directory.resolve("devices.csv"), "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw\n");
        Files.writeString(directory.resolve("supply.csv"), "published_at,gsp_id,start,price_per_mwh,quantity_kw\n");
        Scenario scenario = Scenario.open(directory);
        List<Operation> operations = new ArrayList<>();

        scenario.forEachSetupOperation(operations::add);

        assertThat(operations)
                .filteredOn(operation -> operation instanceof Operation.OpenMarket opening && opening.needsForecast())
                .containsExactly(new Operation.OpenMarket("omitted", true, 0));
        assertThat(scenario.describeMissingForecasts().orElseThrow()).contains("1 of the feeders", "'omitted'");
    }
}
