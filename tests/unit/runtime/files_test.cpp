#include <gmock/gmock.h>

#include "runtime/cluster/host_list.h"
#include "runtime/files/data_folder.h"
#include "runtime/files/whole_file.h"
#include "test_cluster.h"

namespace freezeframe::runtime {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

template <class T>
std::string error_of(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

Bytes content_of(File& file) {
  Bytes bytes(file.size().value() + 10);
  bytes.resize(file.read(0, bytes).value());
  return bytes;
}

TEST(RealDisk, FilesGrowWithZerosAndOutliveTheirNames) {
  const TemporaryFolder folder;
  const std::unique_ptr<Disk> disk = open_disk(folder.path / "new").value();
  const std::shared_ptr<File> file = disk->create("g/a").value();
  ASSERT_TRUE(file->write(1, Bytes{7, 8, 9}) && file->resize(3) && file->resize(5) && file->sync());
  ASSERT_TRUE(disk->rename("g/a", "g/b") && disk->sync_folder("g"));
  EXPECT_EQ(disk->open("g/a").error().code, ErrorCode::not_found);
  EXPECT_THAT(content_of(*disk->open("g/b").value()), ElementsAre(0, 7, 8, 0, 0));
  EXPECT_THAT(content_of(*disk->create("g/b").value()), ElementsAre());
  EXPECT_THAT(content_of(*file), ElementsAre(0, 7, 8, 0, 0));
  EXPECT_GT(disk->free_bytes().value(), 0);
}

TEST(RealDisk, ListsSortedNamesWithoutItsOwnMarks) {
  const TemporaryFolder folder;
  const Descriptor lock = lock_data_folder(folder.path, "c", NodeId{1}).value();
  const std::unique_ptr<Disk> disk = open_disk(folder.path).value();
  ASSERT_TRUE(disk->create("z") && disk->create("m/x") && disk->create("a") && disk->remove("a"));
  EXPECT_THAT(disk->list("").value(), ElementsAre("m", "z"));
  EXPECT_THAT(disk->list("missing").value(), ElementsAre());
}

TEST(DataFolder, BelongsToOneNodeUnlessItsMarkIsDamaged) {
  const TemporaryFolder folder;
  ASSERT_TRUE(lock_data_folder(folder.path, "c", NodeId{1}));
  EXPECT_TRUE(lock_data_folder(folder.path, "c", NodeId{1}));
  EXPECT_THAT(error_of(lock_data_folder(folder.path, "c", NodeId{2})), HasSubstr("of node 1"));
  EXPECT_THAT(error_of(lock_data_folder(folder.path, "d", NodeId{1})), HasSubstr("of cluster c"));
  std::string mark = read_whole_file(folder.path / ".owner").value();
  mark[5] = '3';
  ASSERT_TRUE(replace_whole_file(folder.path / ".owner", mark));
  EXPECT_TRUE(lock_data_folder(folder.path, "c", NodeId{1}));
}

TEST(ClusterFiles, ReadBackAsWritten) {
  const TemporaryFolder folder;
  const ClusterFile written{
      .path = folder.path / "c.toml",
      .id = "id",
      .nodes = {{NodeId{0}, {"::1", 1}, "a \"b\"\n\\ \u00e9"}, {NodeId{9}, {"host", 65535}, ""}},
      .certificates = "certs",
      .revoked = {"alice"}};
  ASSERT_TRUE(write_cluster_file(written));
  const ClusterFile read = read_cluster_file(written.path).value();
  EXPECT_EQ(read.nodes, written.nodes);
  EXPECT_EQ(read.revoked, written.revoked);
  EXPECT_TRUE(read.uses_tls());
  EXPECT_EQ(read.find(NodeId{5}), nullptr);
}

TEST(ClusterFiles, NoLetterIsTakenForASpace) {
  const std::string rest = "\n[[nodes]]\nid = 0\naddress = 'h:1'";
  for (const std::string letter : {"\u00e9", "\u0416", "\u2c80", "\u3042", "\ufb01"}) {
    const std::string bare = "id =" + letter + "'c'";
    EXPECT_FALSE(parse_cluster_file(bare + rest, "f")) << letter;
    const std::string continued = "id = \"\"\"\\\n  " + letter + R"(""")";
    EXPECT_EQ(parse_cluster_file(continued + rest, "f").value().id, letter);
  }
}

TEST(ClusterFiles, ErrorsNameTheLineAndTheCause) {
  const std::string head = "id = 'c'\n[[nodes]]\nid = 0\n";
  const std::map<std::string, std::string> expected{
      {"[# x", "f:1: "},
      {"\u00e9 = 1", "f:1: "},
      {"id = 'c'\nid\u0416 = 1", "f:2: "},
      {"id = \"\"\"\\\n\u00e9\"\"\"\ninsecure = 1\u00b5", "f:3: "},
      {"", "f:1: \"id\" is missing"},
      {"id = 'c'", "f:1: there must be a [[nodes]] table"},
      {"id = 'c'\nversion = 2", "f:2: this program reads only version 1"},
      {"id = 'c'\ninsecure = 'yes'", "f:2: \"insecure\" must be true or false"},
      {"id = 'c'\ncertificate = 'certs'", "f:2: unknown key \"certificate\""},
      {"id = 'c'\n[[nodes]]\nid = -1", "f:3: a node's id must be"},
      {head, "f:2: \"address\" is missing"},
      {head + "address = 'h'", "f:4: \"h\" needs a port"},
      {head + "address = 'h:70000'", "f:4: \"h:70000\" needs a port"},
      {head + "address = '::1:7400'", "f:4: \"::1:7400\" is not an address"},
      {head + "address = 'h:1", "f:4: "},
      {head + "address = 'h:1'\n[[nodes]]\nid = 0\naddress = 'h:2'", "f:5: node 0 is listed twice"},
      {head + "address = 'h:1'\n[[nodes]]\nid = 1\naddress = 'h:1'", "f:5: h:1 is listed twice"}};
  for (const auto& [text, error] : expected) {
    EXPECT_THAT(error_of(parse_cluster_file(text, "f")), HasSubstr(error));
  }
}

std::vector<std::string> nodes_from(std::initializer_list<std::string_view> lists) {
  ClusterFile cluster;
  for (const std::string_view list : lists) {
    add_listed_nodes(cluster, parse_host_list(list, "f", 7400).value());
  }
  std::vector<std::string> lines;
  lines.reserve(cluster.nodes.size());
  for (const NodeEntry& node : cluster.nodes) {
    lines.push_back(fmt::format("{} {} {}", raw(node.id), node.address.text(), node.rack));
  }
  return lines;
}

TEST(HostLists, ReadTheSameAsASpreadsheetSavesThem) {
  EXPECT_EQ(nodes_from({"\xEF\xBB\xBFHost;Rack\r\n\"A\";\"r 1\"\r\n;\r\nb:9, r2 # new\r\n"}),
            nodes_from({"a r 1\nb:9 r2"}));
}

TEST(HostLists, RacksAlternateAndOldNodesKeepTheirIds) {
  EXPECT_THAT(nodes_from({"a r1\na r1\nb r2", "c\na r1\nb r3"}),
              ElementsAre("0 a:7400 r1", "1 b:7400 r3", "2 a:7401 r1", "3 c:7400 c"));
}

TEST(HostLists, ErrorsNameTheLine) {
  EXPECT_THAT(error_of(parse_host_list("a\n\na:7400", "f", 7400)), HasSubstr("f:3: a:7400 is"));
  EXPECT_THAT(error_of(parse_host_list("a,Z\xFCrich", "f", 7400)), HasSubstr("f:1: the rack"));
  EXPECT_THAT(error_of(parse_host_list("a,r,x", "f", 7400)), HasSubstr("f:1: a line has"));
  EXPECT_THAT(error_of(parse_host_list("Our nodes\rhost,rack", "f", 7400)), HasSubstr("f:2: the"));
  EXPECT_THAT(error_of(parse_host_list("a,\"r\nb\"", "f", 7400)), HasSubstr("f:1: a quote"));
  EXPECT_THAT(error_of(parse_host_list("rack,host\nr,a", "f", 7400)), HasSubstr("f:1: the host"));
  EXPECT_THAT(error_of(parse_host_list("host,rack\n,r", "f", 7400)), HasSubstr("f:2: the column"));
}

}  // namespace
}  // namespace freezeframe::runtime
