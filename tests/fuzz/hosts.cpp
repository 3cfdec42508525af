// Any text, as a list of hosts, gets an error or makes a cluster file that reads back the same.
#include "base/check.h"
#include "runtime/cluster/host_list.h"
#include "scratch_folder.h"

using namespace freezeframe;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto listed = parse_host_list(formats::as_text({data, size}), "hosts", 7400);
  CHECK(listed || !listed.error().message.empty(), "an error says why");
  if (!listed) return 0;
  const ScratchFolder folder;
  ClusterFile cluster{.path = folder.path / "cluster.toml", .id = "1"};
  add_listed_nodes(cluster, *listed);
  const std::vector<NodeEntry> servers = cluster.servers();
  CHECK(servers.size() == listed->size(), "each line is one server");
  add_listed_nodes(cluster, *listed);
  CHECK(cluster.servers() == servers, "the same list again changes nothing");
  if (cluster.nodes.empty()) return 0;  // `init` refuses that.
  CHECK(write_cluster_file(cluster), "writes");
  const Result<ClusterFile> read = read_cluster_file(cluster.path);
  CHECK(read && read->servers() == servers, "a cluster file is read as it is written");
  return 0;
}
