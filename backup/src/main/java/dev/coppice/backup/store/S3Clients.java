package dev.coppice.backup.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Configures S3 clients from environment variables. A client contacts only the configured endpoint:
 * the SDK's own search for a region or credentials would also query the instance metadata service.
 * No message has the value of a variable that may contain a secret.
 */
final class S3Clients {
  private static final String ENDPOINT_VARIABLE = "AWS_ENDPOINT_URL";
  private static final String CREDENTIALS_FILE_VARIABLE = "AWS_SHARED_CREDENTIALS_FILE";
  private static final Pattern ENDPOINT = Pattern.compile("https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?");

  /** The HTTP client's refusal of a header with other characters would quote that header. */
  private static final Pattern HEADER_TEXT = Pattern.compile("\\p{Graph}*");

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  /** A socket has no timeout for writes. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

  private S3Clients() {}

  static S3Client createClient(Map<String, String> environment) {
    String endpoint = environment.getOrDefault(ENDPOINT_VARIABLE, "");
    if (!ENDPOINT.matcher(endpoint).matches()) {
      throw new IllegalArgumentException(
          "an S3 target needs the variable %s, with a value such as https://s3.us-east-1.amazonaws.com"
              .formatted(ENDPOINT_VARIABLE));
    }
    return S3Client.builder()
        .endpointOverride(URI.create(endpoint))
        .region(Region.of(environment.getOrDefault("AWS_REGION", "us-east-1")))
        .credentialsProvider(createCredentialsProvider(environment))
        .defaultsMode(DefaultsMode.STANDARD)
        .disableS3ExpressSessionAuth(true)
        .overrideConfiguration(
            configuration ->
                configuration
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    .apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
        // Not every S3 server has subdomains for buckets, chunked signatures or trailing checksums.
        .forcePathStyle(true)
        .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .httpClientBuilder(
            UrlConnectionHttpClient.builder()
                .connectionTimeout(CONNECT_TIMEOUT)
                .socketTimeout(READ_TIMEOUT)
                .proxyConfiguration(proxy -> proxy.useEnvironmentVariablesValues(false)))
        .build();
  }

  /** A command can outlast temporary credentials, so each request reads their file again. */
  private static AwsCredentialsProvider createCredentialsProvider(Map<String, String> environment) {
    var latest = new AtomicReference<>(readCredentials(environment));
    return () -> {
      try {
        latest.set(readCredentials(environment));
      } catch (IllegalArgumentException _) {
        // The file is being rewritten.
      }
      return requireNonNull(latest.get());
    };
  }

  private static AwsCredentials readCredentials(Map<String, String> environment) {
    String file = environment.getOrDefault(CREDENTIALS_FILE_VARIABLE, "");
    if (file.isEmpty()) {
      return createCredentials(
          name -> environment.getOrDefault(name.toUpperCase(Locale.ROOT), ""),
          "an S3 target needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or "
              + CREDENTIALS_FILE_VARIABLE);
    }
    String profileName = environment.getOrDefault("AWS_PROFILE", "default");
    Map<String, String> properties = readProfile(Path.of(file), profileName);
    return createCredentials(
        name -> properties.getOrDefault(name, ""),
        "%s needs aws_access_key_id and aws_secret_access_key in the section [%s]"
            .formatted(file, profileName));
  }

  private static Map<String, String> readProfile(Path file, String profileName) {
    try {
      return ProfileFile.builder()
          .content(Files.readString(file))
          .type(ProfileFile.Type.CREDENTIALS)
          .build()
          .profile(profileName)
          .map(Profile::properties)
          .orElse(Map.of());
    } catch (IOException | IllegalArgumentException _) {
      throw new IllegalArgumentException(
          "%s=%s is unreadable or malformed".formatted(CREDENTIALS_FILE_VARIABLE, file));
    }
  }

  private static AwsCredentials createCredentials(
      Function<String, String> getProperty, String errorMessage) {
    String keyId = getProperty.apply("aws_access_key_id").strip();
    String secret = getProperty.apply("aws_secret_access_key").strip();
    String token = getProperty.apply("aws_session_token").strip();
    if (keyId.isEmpty() || secret.isEmpty() || !HEADER_TEXT.matcher(keyId + token).matches()) {
      throw new IllegalArgumentException(errorMessage);
    }
    return token.isEmpty()
        ? AwsBasicCredentials.create(keyId, secret)
        : AwsSessionCredentials.create(keyId, secret, token);
  }
}
