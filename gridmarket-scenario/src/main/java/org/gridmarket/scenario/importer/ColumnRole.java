package org.gridmarket.scenario.importer;

import java.util.List;

/** A value that an importer needs, and the column names under which known file layouts hold it. */
public interface ColumnRole {
    List<String> getKnownNames();
}
