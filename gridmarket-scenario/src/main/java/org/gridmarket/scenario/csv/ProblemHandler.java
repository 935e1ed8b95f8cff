package org.gridmarket.scenario.csv;

import org.gridmarket.core.InvalidInputException;

/** Receives the problems found in a file. If it returns normally, reading continues with the next row. */
@FunctionalInterface
public interface ProblemHandler {
    ProblemHandler THROWING = problem -> {
        throw problem;
    };

    void report(InvalidInputException problem);
}
