package org.gridmarket.simulation.report;

import com.google.common.html.HtmlEscapers;
import java.util.List;
import java.util.function.BiConsumer;

/** Builds markup. Every text and attribute value is escaped; only tag and attribute names are trusted. */
final class Html {
    private final StringBuilder markup = new StringBuilder();

    /** Opens an element. {@code attributes} alternates names and values. */
    void openElement(String tag, Object... attributes) {
        markup.append('<').append(tag);
        for (int index = 0; index < attributes.length; index += 2) {
            markup.append(' ').append(attributes[index]).append("=\"");
            appendEscaped(attributes[index + 1].toString());
            markup.append('"');
        }
        markup.append('>');
    }

    void closeElement(String tag) {
        markup.append("</").append(tag).append(">\n");
    }

    void addElement(String tag, String text, Object... attributes) {
        openElement(tag, attributes);
        appendEscaped(text);
        closeElement(tag);
    }

    void addHeading(String title, String explanation) {
        addElement("h2", title);
        addElement("p", explanation);
    }

    void addTable(List<String> headings, List<List<String>> rows) {
        writeTable("table", headings, rows, (heading, cell) -> addElement("td", cell));
    }

    /** Adds a table whose rows become labelled cards on a narrow screen. */
    void addWideTable(List<String> headings, List<List<String>> rows) {
        writeTable("table wide", headings, rows, (heading, cell) -> addElement("td", cell, "data-label", heading));
    }

    private void writeTable(
            String styleClass, List<String> headings, List<List<String>> rows, BiConsumer<String, String> cellWriter) {
        openElement("div", "class", styleClass);
        openElement("table");
        openElement("thead");
        openElement("tr");
        headings.forEach(heading -> addElement("th", heading));
        closeElement("tr");
        closeElement("thead");
        for (List<String> row : rows) {
            openElement("tr");
            for (int index = 0; index < row.size(); index++) {
                cellWriter.accept(headings.get(index), row.get(index));
            }
            closeElement("tr");
        }
        closeElement("table");
        closeElement("div");
    }

    void addCharts(List<LineChart> charts) {
        openElement("div", "class", "charts");
        charts.forEach(chart -> chart.writeTo(this));
        closeElement("div");
    }

    private void appendEscaped(String text) {
        markup.append(HtmlEscapers.htmlEscaper().escape(text));
    }

    @Override
    public String toString() {
        return markup.toString();
    }
}
