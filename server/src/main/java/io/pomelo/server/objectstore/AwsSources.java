package io.pomelo.server.objectstore;

import io.pomelo.server.config.StoreLocation;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;

/**
 * The SDK's standard sources of the region and the credentials. A custom endpoint may be a third
 * party's, so it gets the machine's instance role only with {@code
 * AWS_EC2_METADATA_DISABLED=false}.
 */
final class AwsSources {
  private final boolean usesInstanceMetadata;

  AwsSources(StoreLocation.Bucket location) {
    usesInstanceMetadata =
        location.endpoint() == null
            || SdkSystemSetting.AWS_EC2_METADATA_DISABLED
                .getNonDefaultStringValue()
                .filter("false"::equalsIgnoreCase)
                .isPresent();
  }

  Region resolveRegion() {
    return usesInstanceMetadata
        ? DefaultAwsRegionProviderChain.builder().build().getRegion()
        : new AwsRegionProviderChain(
                new SystemSettingsRegionProvider(), new AwsProfileRegionProvider())
            .getRegion();
  }

  AwsCredentialsProvider createCredentialsProvider() {
    return usesInstanceMetadata
        ? DefaultCredentialsProvider.builder().build()
        : AwsCredentialsProviderChain.of(
            SystemPropertyCredentialsProvider.create(),
            EnvironmentVariableCredentialsProvider.create(),
            WebIdentityTokenFileCredentialsProvider.create(),
            ProfileCredentialsProvider.create(),
            ContainerCredentialsProvider.builder().build());
  }
}
