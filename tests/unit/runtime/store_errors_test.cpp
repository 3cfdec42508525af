// Which of a store's errors are tried again, and which count as damage. Nothing opens a connection.
#include <gmock/gmock.h>

#include <filesystem>
#include <thread>

#include "runtime/clock.h"
#include "runtime/object_stores/open_store.h"
#include "runtime/object_stores/patient_store.h"
#include "runtime/object_stores/s3_answers.h"
#include "runtime/object_stores/s3_signing.h"
#include "tier/chain.h"

namespace freezeframe::runtime::store_errors_test {
namespace {

namespace fs = std::filesystem;

class StoreErrors : public testing::Test {
 protected:
  StoreErrors() { EXPECT_TRUE(tier::check_conditional_writes(*store)); }
  ~StoreErrors() override { fs::remove_all(top); }

  const fs::path top = fs::temp_directory_path() / fmt::format("objects-{}", random_seed());
  const std::shared_ptr<ObjectStore> store = open_object_store("file://" + top.native() + "/tier");
};

TEST_F(StoreErrors, AFileThatAloneCannotBeReadIsDamagedAndCanBeMended) {
  fs::create_symlink("loop", top / "tier/loop");
  EXPECT_EQ(store->get("loop", {}).error().code, ErrorCode::damaged);
  ASSERT_TRUE(store->replace("loop", Bytes{1}));
  EXPECT_TRUE(store->get("loop", {}));

  fs::rename(top / "tier", top / "away");
  fs::create_symlink("tier", top / "tier");
  EXPECT_EQ(store->get("loop", {}).error().code, ErrorCode::unavailable);
}

TEST_F(StoreErrors, ACommandWaitsOutAnOutageOnlyOfAStoreThatHasAnswered) {
  const auto known = patient(store, 1h);
  ASSERT_TRUE(known->list("", "", 1));
  fs::rename(top / "tier", top / "away");
  fs::create_symlink("tier", top / "tier");
  EXPECT_FALSE(patient(store, 1h)->list("", "", 1));
  const std::jthread mender([&] {
    std::this_thread::sleep_for(100ms);
    fs::create_symlink("away", top / "link");
    fs::rename(top / "link", top / "tier");
  });
  EXPECT_THAT(known->list("", "", 1).value(), testing::SizeIs(1));
}

TEST(S3Errors, OnlyThoseThatMayPassAreTriedAgain) {
  const auto passes = [](unsigned status, std::string_view name) {
    const std::string xml = fmt::format("<Error><Code>{}</Code></Error>", name);
    return may_pass({status, {xml.begin(), xml.end()}});
  };
  for (const char* name : {"RequestTimeout", "KMS.ThrottlingException", "BadDigest"})
    EXPECT_TRUE(passes(400, name)) << name;
  for (const unsigned status : {408, 409, 429, 500, 503}) EXPECT_TRUE(passes(status, "")) << status;
  for (const unsigned status : {400, 403, 404, 412, 501})
    EXPECT_FALSE(passes(status, "")) << status;
  EXPECT_FALSE(passes(200, "RequestTimeout")) << "that is an object's content";
}

// The MD5 of "abc" is in RFC 1321.
TEST(S3Upload, HasTheChecksumThatObjectLockNeeds) {
  const Bytes body{'a', 'b', 'c'};
  HttpRequest request{.body = body};
  add_s3_checksum(request);
  EXPECT_EQ(request.headers["content-md5"], "kAFQmDzST7DWlj99KOF/cg==");
}

}  // namespace
}  // namespace freezeframe::runtime::store_errors_test
