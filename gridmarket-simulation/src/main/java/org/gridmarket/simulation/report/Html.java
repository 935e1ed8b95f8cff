package org.gridmarket.simulation.report;

import com.google.common.html.HtmlEscapers;
import java.util.List;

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
        openElement("div", "class", "table");
        openElement("table");
        addRow("th", headings);
        rows.forEach(row -> addRow("td", row));
        closeElement("table");
        closeElement("div");
    }

    private void addRow(String cellTag, List<String> cells) {
        openElement("tr");
        cells.forEach(cell -> addElement(cellTag, cell));
        closeElement("tr");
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
