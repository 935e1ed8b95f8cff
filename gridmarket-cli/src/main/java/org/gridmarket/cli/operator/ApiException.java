package org.gridmarket.cli.operator;

/** Reports that the cluster is unreachable, overloaded or failing. The input was not at fault. */
final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ApiException(String message) {
        super(message);
    }
}
