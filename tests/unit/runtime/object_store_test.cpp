// The system tests run against real S3 servers. Nothing here opens a connection.
#include <gmock/gmock.h>

#include <filesystem>

#include "runtime/clock.h"
#include "runtime/files/whole_file.h"
#include "runtime/object_stores/open_store.h"
#include "runtime/object_stores/s3_answers.h"
#include "runtime/object_stores/s3_signing.h"
#include "tier/chain.h"

namespace freezeframe::runtime {
namespace {

using testing::ElementsAre;

class ObjectStoreTest : public testing::Test {
 protected:
  ObjectStoreTest() { std::filesystem::create_directories(folder); }
  ~ObjectStoreTest() override { std::filesystem::remove_all(folder); }

  Result<S3Settings> settings_for(const std::string& bucket) {
    return S3Settings::find(bucket, [this](const char* name) { return variables[name]; });
  }

  const std::filesystem::path folder =
      std::filesystem::temp_directory_path() / fmt::format("objects-{}", random_seed());
  std::map<std::string, std::string> variables{{"HOME", folder}};
};

TEST_F(ObjectStoreTest, AFolderKeepsTheFirstWriteAndListsInOrder) {
  const auto store = open_object_store("file://" + folder.native() + "/new/");
  for (const char* key : {"a/b/2", "a/b.x", "a/b/1", "a/c", "b"})
    EXPECT_TRUE(store->create(key, Bytes{1, 2, 3}).value());
  EXPECT_FALSE(store->create("b", Bytes{4}).value());
  EXPECT_THAT(store->get("b", {{1, 9}}).value(), ElementsAre(2, 3));
  EXPECT_EQ(store->get("c", {}).error().code, ErrorCode::not_found);
  EXPECT_THAT(store->list("a/", "", 3).value(), ElementsAre("a/b.x", "a/b/1", "a/b/2"));
  EXPECT_TRUE(store->remove("a/b/2") && store->remove("a/b/2"));
  EXPECT_THAT(store->list("", "a/b/0", 9).value(), ElementsAre("a/b/1", "a/c", "b"));
}

// One manifest in the empty mount point would make the nodes take that for their tier.
TEST_F(ObjectStoreTest, NothingIsWrittenWhereAFolderIsNoLongerMounted) {
  const auto store = open_object_store("file://" + folder.native() + "/tier");
  ASSERT_TRUE(tier::check_conditional_writes(*store));
  tier::Versions versions(store, "manifests/");
  ASSERT_TRUE(versions.append(Bytes{1}).value());

  std::filesystem::rename(folder / "tier", folder / "away");
  std::filesystem::create_directory(folder / "tier");
  const Result<bool> refused = versions.append(Bytes{2});
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::unavailable);
  ASSERT_TRUE(std::filesystem::is_empty(folder / "tier"));

  std::filesystem::rename(folder / "away", folder / "tier");
  EXPECT_TRUE(versions.append(Bytes{2}).value());
}

// The example of a GET in Amazon's description of Signature Version 4.
TEST_F(ObjectStoreTest, ASignatureIsThatOfThePublishedExample) {
  const S3Settings settings{{{"examplebucket.s3.amazonaws.com", 443}, true},
                            "",
                            "us-east-1",
                            {"AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}};
  HttpRequest request{"GET", "/test.txt", "", {{"range", "bytes=0-9"}}};
  sign_s3_request(request, settings, Instant(1'369'353'600s));
  EXPECT_THAT(
      request.headers["authorization"],
      testing::EndsWith("=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"));
}

TEST_F(ObjectStoreTest, VariablesComeBeforeAProfile) {
  EXPECT_EQ(settings_for("grid").error().code, ErrorCode::denied);
  ASSERT_TRUE(make_folders(folder / ".aws"));
  ASSERT_TRUE(replace_whole_file(folder / ".aws/config", "[profile a.b]\nregion = eu-west-1\n"));
  ASSERT_TRUE(replace_whole_file(folder / ".aws/credentials",
                                 "[a.b]\naws_access_key_id=K\naws_secret_access_key = S=\n"));
  variables["AWS_PROFILE"] = "a.b";
  EXPECT_EQ(settings_for("grid")->credential.secret, "S=");
  EXPECT_EQ(settings_for("grid")->server.host_header(), "grid.s3.eu-west-1.amazonaws.com");
  EXPECT_EQ(settings_for("a.grid")->bucket_path, "/a.grid");
  variables["AWS_ACCESS_KEY_ID"] = variables["AWS_SECRET_ACCESS_KEY"] = "V";
  variables["AWS_ENDPOINT_URL"] = "http://[::1]:9000/";
  EXPECT_EQ(settings_for("grid")->credential.secret, "V");
  EXPECT_EQ(settings_for("grid")->server.host_header(), "[::1]:9000");
  variables["AWS_ENDPOINT_URL"] = "minio:9000";
  EXPECT_FALSE(settings_for("grid"));
}

TEST_F(ObjectStoreTest, TheKeysOfOneServiceAreNotTheProfiles) {
  variables["AWS_CONFIG_FILE"] = folder / "config";
  variables["AWS_ACCESS_KEY_ID"] = variables["AWS_SECRET_ACCESS_KEY"] = "V";
  ASSERT_TRUE(replace_whole_file(folder / "config",
                                 "[default]\r\nec2 =\r\n  endpoint_url = http://a.invalid\r\n"
                                 "sts =\r\n\r\n  endpoint_url = http://b.invalid\r\n"
                                 "region = eu-west-1\r\n"));
  EXPECT_EQ(settings_for("grid").value().server.host_header(), "grid.s3.eu-west-1.amazonaws.com");
}

TEST_F(ObjectStoreTest, OnlyAMissingKeyIsNotFound) {
  const auto code_of = [](unsigned status, std::string_view name) {
    const std::string xml = fmt::format("<Error><Code>{}</Code></Error>", name);
    return s3_error_in({status, {xml.begin(), xml.end()}}).code;
  };
  EXPECT_EQ(code_of(404, "NoSuchKey"), ErrorCode::not_found);
  EXPECT_EQ(code_of(404, "NoSuchBucket"), ErrorCode::unavailable);
  EXPECT_EQ(code_of(404, "<"), ErrorCode::unavailable);
  EXPECT_EQ(code_of(507, "XMinioStorageFull"), ErrorCode::no_space);
}

}  // namespace
}  // namespace freezeframe::runtime
