package io.tidemark.s3;

import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;

/**
 * The first source of credentials that is set up gives them, or its error. The library's own chain
 * goes on after any failure, and would sign as another identity.
 */
final class ChosenCredentials {
  private ChosenCredentials() {}

  static AwsCredentialsProvider provider() {
    Optional<String> chosen =
        ProfileFileSystemSetting.AWS_PROFILE.getNonDefaultStringValue().filter(it -> !it.isEmpty());
    if (isSet(SdkSystemSetting.AWS_ACCESS_KEY_ID)
        && isSet(SdkSystemSetting.AWS_SECRET_ACCESS_KEY)) {
      return DefaultCredentialsProvider.builder().build();
    }
    String name = chosen.orElse("default");
    Optional<Profile> profile = ProfileFile.defaultProfileFile().profile(name);
    boolean webIdentity = isSet(SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE);
    if (chosen.isPresent() && profile.isEmpty()) {
      throw SdkClientException.create("there is no AWS profile " + name);
    } else if (profile.map(Profile::properties).filter(ChosenCredentials::namesAny).isPresent()
        && (chosen.isPresent() || !webIdentity)) {
      return alone("the AWS profile " + name, ProfileCredentialsProvider.create(name));
    } else if (webIdentity) {
      return alone("the web identity", WebIdentityTokenFileCredentialsProvider.create());
    } else if (isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI)
        || isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_RELATIVE_URI)) {
      return alone("the container's role", ContainerCredentialsProvider.create());
    }
    return DefaultCredentialsProvider.builder().build();
  }

  private static boolean isSet(SdkSystemSetting setting) {
    return setting.getStringValue().filter(value -> !value.isEmpty()).isPresent();
  }

  /** A profile may also give just a region. */
  private static boolean namesAny(Map<String, String> profile) {
    return Stream.of(
            "aws_access_key_id",
            "credential_process",
            "role_arn",
            "sso_account_id",
            "login_session")
        .anyMatch(profile::containsKey);
  }

  private static AwsCredentialsProvider alone(String name, AwsCredentialsProvider source) {
    return () -> {
      try {
        return source.resolveCredentials();
      } catch (RuntimeException e) {
        String cause = e.getCause() == null ? "" : " " + e.getCause().getMessage();
        // With no cause, which would pass for a broken answer of the store's.
        throw SdkClientException.create(name + " gave no credentials: " + e.getMessage() + cause);
      }
    };
  }
}
