// Which server the variables and files of AWS's tools lead to. No test opens a connection.
#include "runtime/object_stores/s3_settings.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "runtime/clock.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::runtime::s3_settings_test {
namespace {

class S3Server : public testing::Test {
 protected:
  S3Server() { std::filesystem::create_directories(folder / ".aws"); }
  ~S3Server() override { std::filesystem::remove_all(folder); }

  std::string with(std::string_view config, std::string_view credentials = "") {
    EXPECT_TRUE(replace_whole_file(folder / ".aws/config", config));
    EXPECT_TRUE(replace_whole_file(folder / ".aws/credentials", credentials));
    const auto found = S3Settings::find("b", [this](const char* name) { return variables[name]; });
    return found ? found->server.host_header() : "refused";
  }

  const std::filesystem::path folder =
      std::filesystem::temp_directory_path() / fmt::format("aws-{}", random_seed());
  std::map<std::string, std::string> variables{
      {"HOME", folder}, {"AWS_ACCESS_KEY_ID", "K"}, {"AWS_SECRET_ACCESS_KEY", "S"}};
};

TEST_F(S3Server, IsChosenInAwssOrder) {
  const std::string profile = "[default]\nendpoint_url = http://profile.invalid\nservices = own\n";
  const std::string others = "[services own]\nsts =\n  endpoint_url = http://sts.invalid\n";
  const std::string all = profile + others + "s3 =\n\n\t# Ours\n\tendpoint_url = http://s3.invalid";
  EXPECT_EQ(with(profile + others), "profile.invalid");
  EXPECT_EQ(with(all), "s3.invalid");
  variables["AWS_ENDPOINT_URL"] = "http://general.invalid";
  EXPECT_EQ(with(all), "general.invalid");
  variables["AWS_ENDPOINT_URL_S3"] = "http://own.invalid";
  EXPECT_EQ(with(all), "own.invalid");
}

TEST_F(S3Server, IsFoundHoweverTheFileIsWritten) {
  for (const char* config : {"[default]\nENDPOINT_URL=http://a.invalid",
                             "[default] # Ours\nendpoint_url: http://a.invalid",
                             "[profile default]\n  region = x\n  endpoint_url = http://a.invalid/",
                             "[default]\rendpoint_url = http://a.invalid\r",
                             ("[default]\ns3 =\n endpoint_url = http://a.invalid\n"
                              "endpoint_url = http://a.invalid")})
    EXPECT_EQ(with(config), "a.invalid") << config;
  EXPECT_EQ(with("", "[default]\nendpoint_url = http://a.invalid"), "a.invalid");
  variables["AWS_DEFAULT_PROFILE"] = "our site";
  variables["AWS_CONFIG_FILE"] = "~/.aws/config";
  EXPECT_EQ(with("[default]\n[profile  \"our site\"]\nendpoint_url = http://a.invalid"),
            "a.invalid");
}

TEST_F(S3Server, ThatAFileLeavesInDoubtIsRefused) {
  for (const char* config :
       {"[default]\ns3 =\n  endpoint_url = http://a.invalid",
        "[default]\nendpoint_url = http://b.invalid\ns3 =\n  endpoint_url = http://a.invalid",
        "[default]\nservices = none",
        "[default]\nservices = own\n[services own]\ns3 =\nendpoint_url = http://a.invalid",
        "[default]\noutput = json\n  endpoint_url = http://a.invalid",
        "[default]\n[profile default]\nendpoint_url = http://a.invalid",
        "[DEFAULT]\nendpoint_url = http://a.invalid", "endpoint_url = http://a.invalid",
        "[default]\nendpoint_url http//a.invalid", "[default]\nendpoint_url http://a.invalid",
        "[default]\nendpoint_url = http://a.invalid\nendpoint_url = http://b.invalid",
        "[default]\nendpoint_url = http://a.invalid/path",
        "[default]\nendpoint_url = http://a.invalid\nignore_configured_endpoint_urls = true",
        "[default]\nendpoint_url = http://a.invalid\nuse_fips_endpoint = true",
        "[default]\nuse_fips_endpoint = yes", "[default]\ns3 =\n  use_accelerate_endpoint = true",
        "[default]\nregion = us-iso-east-1", "[default]\nregion = garage"})
    EXPECT_EQ(with(config), "refused") << config;
}

TEST_F(S3Server, IsNotAmazonsForWantOfAProfileOrAFile) {
  variables["AWS_PROFILE"] = "site";
  EXPECT_EQ(with("[default]\nendpoint_url = http://a.invalid"), "refused");
  EXPECT_EQ(with("[site]\nendpoint_url = http://a.invalid", "[site]"), "refused");
  variables["AWS_CONFIG_FILE"] = folder / "mistyped";
  EXPECT_EQ(with("", "[site]"), "refused");
  variables["AWS_ENDPOINT_URL"] = "http://a.invalid";
  EXPECT_EQ(with(""), "a.invalid");
}

TEST_F(S3Server, OfAmazonFollowsTheRegionAndItsOptions) {
  EXPECT_EQ(with(""), "b.s3.us-east-1.amazonaws.com");
  EXPECT_EQ(with("[default]\nregion = cn-north-1"), "b.s3.cn-north-1.amazonaws.com.cn");
  EXPECT_EQ(with("[default]\nregion = us-gov-west-1\nuse_fips_endpoint = True"),
            "b.s3-fips.us-gov-west-1.amazonaws.com");
  EXPECT_EQ(with("[default]\ns3 =\n  use_dualstack_endpoint = true"),
            "b.s3.dualstack.us-east-1.amazonaws.com");
}

}  // namespace
}  // namespace freezeframe::runtime::s3_settings_test
