#include "client/catalog_copy.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/codec.h"
#include "client/gateway_spool.h"
#include "directory/edit.h"
#include "runtime/files/whole_file.h"
#include "runtime/network/socket.h"

namespace freezeframe::gateway {
namespace {

namespace fs = std::filesystem;

// The cluster's one node listens, and never answers.
class SilentDirectory : public testing::Test {
 protected:
  SilentDirectory() {
    SocketAddress bound{.size = sizeof bound.storage};
    EXPECT_EQ(::getsockname(node.get(), reinterpret_cast<sockaddr*>(&bound.storage), &bound.size),
              0);
    cluster.nodes.push_back({NodeId{0}, bound.address()});
    make_folders(options.spool).value();
    const Bytes bytes =
        encode_catalog_copy({nullptr, {SharedBytes(serialize(directory::Entry()))}});
    replace_whole_file(copy, std::string(bytes.begin(), bytes.end())).value();
  }
  ~SilentDirectory() override { fs::remove_all(options.spool); }

  bool recalls_a_copy_aged(Duration age, bool any_age = false) {
    const auto admin = Admin::connect(cluster, {.role = Role::writer}).value();
    CatalogCopy kept(options, *admin);
    fs::last_write_time(copy, fs::file_time_type::clock::now() - age);
    return kept.recall(any_age);
  }

  Descriptor node = listen_at(*resolve_numeric({"127.0.0.1", 0})).value();
  ClusterFile cluster{.id = "cluster"};
  GatewayOptions options{.slot = "north",
                         .spool = fs::path(testing::TempDir()) / fmt::format("copy-{}", getpid())};
  fs::path copy = spool_stem(options, cluster.id) + ".catalogue";
};

// A program knows its sensors by name, and in an old copy a name may be another sensor's.
TEST_F(SilentDirectory, AProgramGoesByItsCopyOnlyWhileThatIsFresh) {
  EXPECT_TRUE(recalls_a_copy_aged(0s));
  EXPECT_FALSE(recalls_a_copy_aged(60s));
  EXPECT_TRUE(recalls_a_copy_aged(60s, true));
}

TEST(CatalogCopy, ZerosAreNoCopy) { EXPECT_FALSE(decode_catalog_copy(Bytes(64)).has_value()); }

TEST(CatalogCopy, APartThatIsCutShortEndsIt) {
  const std::vector<SharedBytes> log{SharedBytes(Bytes{1}), SharedBytes(Bytes{2})};
  Bytes bytes = encode_catalog_copy({nullptr, {log[0]}});
  const std::size_t first = bytes.size();
  std::ranges::copy(encode_further_part({nullptr, log}, 1), std::back_inserter(bytes));
  for (std::size_t size = 0; size <= bytes.size(); ++size) {
    const auto copy = decode_catalog_copy(std::span(bytes).first(size));
    EXPECT_EQ(copy ? copy->entries.size() : 0, size < first          ? 0
                                               : size < bytes.size() ? 1
                                                                     : 2)
        << size;
  }
}

}  // namespace
}  // namespace freezeframe::gateway
