package dev.coppice.server.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.HexFormat;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A private CA whose key exists only in memory. Its certificates have the extensions that strict
 * RFC 5280 verification requires, and are returned in DER.
 */
final class CertificateAuthority {
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BITS = 127;

  private final SecureRandom random = new SecureRandom();
  private final KeyPair keys = generateKeyPair();
  private final X500Name name =
      new X500Name("CN=Coppice CA " + HexFormat.of().toHexDigits(random.nextLong()));

  CertificateAuthority() throws GeneralSecurityException {}

  static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  byte[] createOwnCertificate() throws GeneralSecurityException, IOException {
    return signCertificate(
        startCertificate(name, keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign)));
  }

  byte[] createNodeCertificate(PublicKey nodeKey, Collection<String> hosts)
      throws GeneralSecurityException, IOException {
    GeneralName[] alternativeNames =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        isIpAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    return signCertificate(
        startCertificate(new X500Name("CN=Coppice node"), nodeKey)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames)));
  }

  static boolean isIpAddress(String host) {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  private X509v3CertificateBuilder startCertificate(X500Name subject, PublicKey subjectKey)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    BigInteger serialNumber = new BigInteger(SERIAL_NUMBER_BITS, random).add(BigInteger.ONE);
    var identifiers = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            name,
            serialNumber,
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(VALIDITY)),
            subject,
            subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            identifiers.createSubjectKeyIdentifier(subjectKey))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            identifiers.createAuthorityKeyIdentifier(keys.getPublic()));
  }

  private byte[] signCertificate(X509v3CertificateBuilder certificate)
      throws GeneralSecurityException, IOException {
    try {
      return certificate
          .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
          .getEncoded();
    } catch (OperatorCreationException cause) {
      throw new GeneralSecurityException(cause);
    }
  }
}
