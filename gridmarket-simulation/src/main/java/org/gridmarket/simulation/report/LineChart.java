package org.gridmarket.simulation.report;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** An SVG line chart whose value axis includes zero. Its size is bounded whatever the number of points. */
final class LineChart {
    /** Near the width of a phone, so that labels keep their size there. */
    private static final int WIDTH = 360;

    private static final int HEIGHT = 190;
    private static final int LEFT = 42;
    private static final int RIGHT = WIDTH - 20;
    private static final int TOP = 10;
    private static final int BOTTOM = HEIGHT - 24;
    private static final int MAX_POINT_COUNT = 1000;

    @SuppressWarnings("ArrayRecordComponent") // Series are never compared.
    private record Series(String label, String styleClass, double[] values) {}

    /** The value axis: grid lines at the multiples of {@code step} from {@code firstLine} to {@code lastLine}. */
    private record Scale(BigDecimal step, long firstLine, long lastLine) {
        static Scale covering(double minimum, double maximum) {
            BigDecimal quarter = new BigDecimal(maximum > minimum ? (maximum - minimum) / 4 : 1);
            BigDecimal magnitude = BigDecimal.ONE.scaleByPowerOfTen(quarter.precision() - quarter.scale() - 1);
            int digit = quarter.divide(magnitude, 0, RoundingMode.HALF_UP).intValue();
            BigDecimal step = magnitude.multiply(BigDecimal.valueOf(digit <= 2 ? digit : digit <= 6 ? 5 : 10));
            long firstLine = (long) Math.floor(minimum / step.doubleValue());
            return new Scale(step, firstLine, Math.max(firstLine + 1, (long) Math.ceil(maximum / step.doubleValue())));
        }

        double toY(double value) {
            return BOTTOM - (value / step.doubleValue() - firstLine) * (BOTTOM - TOP) / (lastLine - firstLine);
        }
    }

    private final String title;
    private final Axis axis;
    private final List<Series> seriesList = new ArrayList<>();

    LineChart(String title, Axis axis) {
        this.title = title;
        this.axis = axis;
    }

    /** Adds a line on top of the earlier ones. It has a gap at each value that is not finite. */
    void addSeries(String label, String styleClass, IntToDoubleFunction valueAtIndex) {
        double[] values =
                IntStream.range(0, axis.pointCount()).mapToDouble(valueAtIndex).toArray();
        seriesList.add(new Series(label, styleClass, values));
    }

    void writeTo(Html html) {
        DoubleSummaryStatistics range = seriesList.stream()
                .flatMapToDouble(series -> Arrays.stream(series.values()))
                .filter(Double::isFinite)
                .summaryStatistics();
        Scale scale = Scale.covering(Math.min(0, range.getMin()), Math.max(0, range.getMax()));
        html.openElement("figure");
        html.addElement("figcaption", title);
        html.openElement("svg", "viewBox", "0 0 " + WIDTH + " " + HEIGHT, "role", "img", "aria-label", title);
        writeAxes(html, scale);
        seriesList.forEach(series ->
                html.addElement("path", "", "class", series.styleClass(), "d", buildPath(series.values(), scale)));
        html.closeElement("svg");
        html.openElement("div", "class", "legend");
        seriesList.forEach(series -> html.addElement("span", series.label(), "class", series.styleClass()));
        html.closeElement("div");
        html.closeElement("figure");
    }

    private void writeAxes(Html html, Scale scale) {
        for (long line = scale.firstLine(); line <= scale.lastLine(); line++) {
            BigDecimal value = scale.step().multiply(BigDecimal.valueOf(line));
            long y = Math.round(scale.toY(value.doubleValue()));
            html.addElement("line", "", "x1", LEFT, "x2", RIGHT, "y1", y, "y2", y);
            html.addElement(
                    "text",
                    value.stripTrailingZeros().toPlainString(),
                    "x",
                    LEFT - 6,
                    "y",
                    y + 4,
                    "text-anchor",
                    "end");
        }
        axis.labelsByIndex().forEach((index, label) -> {
            long x = Math.round(toX(index));
            html.addElement("line", "", "x1", x, "x2", x, "y1", TOP, "y2", BOTTOM + 4);
            html.addElement("text", label, "x", x, "y", BOTTOM + 17, "text-anchor", "middle");
        });
    }

    /** Where points must be dropped, each group keeps its largest magnitude, so that no peak disappears. */
    private String buildPath(double[] values, Scale scale) {
        int groupSize = (values.length - 1) / MAX_POINT_COUNT + 1;
        StringBuilder path = new StringBuilder();
        boolean connected = false;
        for (int index = 0; index < values.length; index += groupSize) {
            double value = Arrays.stream(values, index, Math.min(values.length, index + groupSize))
                    .filter(Double::isFinite)
                    .reduce((first, second) -> Math.abs(second) > Math.abs(first) ? second : first)
                    .orElse(Double.NaN);
            if (Double.isFinite(value)) {
                String point = formatCoordinate(toX(index)) + " " + formatCoordinate(scale.toY(value));
                path.append(connected ? "L" + point : "M" + point + "h0");
            }
            connected = Double.isFinite(value);
        }
        return path.toString();
    }

    private double toX(int index) {
        return LEFT + (double) index * (RIGHT - LEFT) / Math.max(1, axis.pointCount() - 1);
    }

    private static String formatCoordinate(double coordinate) {
        return BigDecimal.valueOf(Math.round(coordinate * 10), 1).toPlainString();
    }
}
