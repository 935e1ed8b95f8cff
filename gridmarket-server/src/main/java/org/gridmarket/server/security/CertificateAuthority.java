package org.gridmarket.server.security;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A cluster's own certificate authority. It signs node certificates only, with ECDSA on P-256. */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3650);

    /** Keeps a new certificate valid on a machine whose clock is behind. */
    private static final Duration BACKDATING = Duration.ofDays(30);

    private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
    private static final int SERIAL_NUMBER_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final X500Name name;
    private final KeyPair keyPair;
    private final Credentials credentials;

    /** An X.509 certificate and its PKCS #8 private key, both in PEM form. */
    public record Credentials(String certificatePem, String privateKeyPem) {}

    private interface ExtensionWriter {
        void addExtensions(X509v3CertificateBuilder builder) throws IOException;
    }

    public CertificateAuthority(String clusterId) {
        this(clusterId, generateKeyPair());
    }

    private CertificateAuthority(String clusterId, KeyPair keyPair) {
        this.keyPair = keyPair;
        name = createName("gridmarket " + clusterId);
        credentials = signCertificate(
                name,
                keyPair,
                name,
                keyPair,
                builder -> builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    /** Loads an authority's key. Its new certificate is interchangeable with the stored one, and expires later. */
    public static CertificateAuthority load(String clusterId, Credentials stored) throws IOException {
        if (!(new PEMParser(new StringReader(stored.certificatePem())).readObject()
                        instanceof X509CertificateHolder certificate)
                || !(new PEMParser(new StringReader(stored.privateKeyPem())).readObject()
                        instanceof PrivateKeyInfo key)) {
            throw new IOException("expected an X.509 certificate and a PKCS #8 private key in PEM form");
        }
        JcaPEMKeyConverter converter = new JcaPEMKeyConverter();
        KeyPair keyPair = new KeyPair(
                converter.getPublicKey(certificate.getSubjectPublicKeyInfo()), converter.getPrivateKey(key));
        if (!isMatchingPair(keyPair)) {
            throw new IOException("the private key does not belong to the certificate, but to another authority");
        }
        return new CertificateAuthority(clusterId, keyPair);
    }

    private static boolean isMatchingPair(KeyPair keyPair) {
        try {
            Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
            signature.initSign(keyPair.getPrivate());
            byte[] signed = signature.sign();
            signature.initVerify(keyPair.getPublic());
            return signature.verify(signed);
        } catch (GeneralSecurityException exception) {
            return false;
        }
    }

    public Credentials getCredentials() {
        return credentials;
    }

    /** Issues a server and client certificate that is valid for the names {@code nodeId} and {@code host}. */
    public Credentials issueNodeCredentials(String nodeId, String host) {
        GeneralName[] alternativeNames = {
            new GeneralName(GeneralName.dNSName, nodeId),
            new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host)
        };
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        return signCertificate(
                name,
                keyPair,
                createName(nodeId),
                generateKeyPair(),
                builder -> builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                        .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames)));
    }

    private static Credentials signCertificate(
            X500Name issuer, KeyPair issuerKeys, X500Name subject, KeyPair subjectKeys, ExtensionWriter extensions) {
        Instant now = Instant.now();
        X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                issuer,
                new BigInteger(SERIAL_NUMBER_BITS, RANDOM),
                Date.from(now.minus(BACKDATING)),
                Date.from(now.plus(VALIDITY)),
                subject,
                subjectKeys.getPublic());
        try {
            JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
            builder.addExtension(
                    Extension.subjectKeyIdentifier,
                    false,
                    identifiers.createSubjectKeyIdentifier(subjectKeys.getPublic()));
            builder.addExtension(
                    Extension.authorityKeyIdentifier,
                    false,
                    identifiers.createAuthorityKeyIdentifier(issuerKeys.getPublic()));
            extensions.addExtensions(builder);
            byte[] certificate = builder.build(
                            new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(issuerKeys.getPrivate()))
                    .getEncoded();
            return new Credentials(
                    encodePem("CERTIFICATE", certificate),
                    encodePem("PRIVATE KEY", subjectKeys.getPrivate().getEncoded()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (GeneralSecurityException | OperatorCreationException exception) {
            throw new IllegalStateException("cannot sign the certificate of " + subject, exception);
        }
    }

    private static X500Name createName(String commonName) {
        return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
    }

    private static KeyPair generateKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("this JVM cannot generate P-256 keys", exception);
        }
    }

    private static String encodePem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }
}
