package org.gridmarket.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.scenario.Scenario;

/**
 * A scenario whose results can be computed by hand: one feeder with 10 kW of headroom, the 10 kW chargers {@code ev0}
 * to {@code ev4}, and supply at 50 pounds per MWh from 18:00 to 20:00.
 */
public final class SmallScenario {
    public static final String FEEDER_ID = "<script>feeder</script>";

    private SmallScenario() {}

    /** Returns a row of orders.csv for a silver buy order from 18:00 to {@code deadline}. Times are HH:mm. */
    public static String formatOrder(String time, String action, String deviceId, int energyKwh, String deadline) {
        return String.join(
                ",",
                formatTime(time),
                action,
                deviceId,
                "order",
                "buy",
                Integer.toString(energyKwh),
                formatTime("18:00"),
                formatTime(deadline),
                "10",
                "silver",
                "");
    }

    public static String formatTime(String time) {
        return "2027-01-12T" + time + ":00Z";
    }

    public static Scenario writeScenario(Path directory, String... orders) throws IOException {
        Files.writeString(
                directory.resolve("network.csv"),
                "node_id,parent_id,kind,import_limit_kw,export_limit_kw\ngsp,,gsp,100,100\n" + FEEDER_ID
                        + ",gsp,feeder,12,12\n");
        StringBuilder devices = new StringBuilder("device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw\n");
        for (int index = 0; index < 5; index++) {
            devices.append("ev" + index + ",home" + index + "," + FEEDER_ID + ",ev,10,0\n");
        }
        StringBuilder supply = new StringBuilder("published_at,gsp_id,start,price_per_mwh,quantity_kw\n");
        StringBuilder baseLoad = new StringBuilder("node_id,start,load_kw\n");
        for (String start : List.of("18:00", "18:30", "19:00", "19:30")) {
            supply.append(formatTime("16:00") + ",gsp," + formatTime(start) + ",50,1000\n");
            baseLoad.append(FEEDER_ID + "," + formatTime(start) + ",2\n");
        }
        Files.writeString(directory.resolve("devices.csv"), devices);
        Files.writeString(directory.resolve("supply.csv"), supply);
        Files.writeString(directory.resolve("base_load.csv"), baseLoad);
        Files.writeString(
                directory.resolve("orders.csv"),
                "time,action,device_id,order_id,side,energy_kwh,earliest_start,deadline,max_power_kw,service_level,"
                        + "limit_price_per_mwh\n" + String.join("\n", orders));
        return Scenario.open(directory);
    }
}
