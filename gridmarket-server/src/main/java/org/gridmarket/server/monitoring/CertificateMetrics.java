package org.gridmarket.server.monitoring;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import org.gridmarket.server.security.NodeTls;

/** Reports when the certificates expire. Bind it once, because a renewed file takes effect only at the next start. */
public record CertificateMetrics(NodeTls tls) implements MeterBinder {
    @Override
    public void bindTo(MeterRegistry registry) {
        tls.readExpiryTimes()
                .forEach((name, expiry) -> Samples.of(registry, "certificate", name)
                        .addGauge(
                                "certificate.expiry.timestamp.seconds",
                                "When the certificate expires",
                                expiry.getEpochSecond()));
    }
}
