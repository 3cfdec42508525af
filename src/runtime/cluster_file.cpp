#include "runtime/cluster_file.h"

#include <algorithm>
#include <set>
#include <sstream>

#include "base/fail.h"
#include "runtime/clock.h"
#include "runtime/toml_fields.h"
#include "runtime/whole_file.h"

namespace freezeframe {
namespace {

using namespace toml_fields;

constexpr std::int64_t format_version = 1;
constexpr std::size_t id_size_max = 100;  // It must fit in a greeting.

Result<NodeEntry> parse_node(const toml::table& table) {
  TRY(check_keys(table, {"id", "address", "rack"}));
  const auto id = TRY(field<std::int64_t>(table, "id"));
  if (!std::in_range<std::uint32_t>(id)) {
    return fail_at(table.get("id")->source(), "a node's id must be from 0 to 4294967295");
  }
  const Result<Address> address = parse_address(TRY(field<std::string>(table, "address")));
  if (!address) return fail_at(table.get("address")->source(), address.error().message);
  return NodeEntry{static_cast<NodeId>(id), *address, TRY(field<std::string>(table, "rack", ""))};
}

Result<std::vector<NodeEntry>> parse_nodes(const toml::table& top) {
  const toml::array* list = top["nodes"].as_array();
  if (list == nullptr || !list->is_array_of_tables()) {
    return fail_at(top.source(), "there must be a [[nodes]] table for each node");
  }
  std::vector<NodeEntry> nodes;
  std::set<std::string> seen;
  for (const toml::node& item : *list) {
    const NodeEntry& node = nodes.emplace_back(TRY(parse_node(*item.as_table())));
    for (const std::string& name : {fmt::format("node {}", raw(node.id)), node.address.text()}) {
      if (!seen.insert(name).second) return fail_at(item.source(), name + " is listed twice");
    }
  }
  std::ranges::sort(nodes, {}, &NodeEntry::id);
  return nodes;
}

Result<std::vector<std::string>> parse_revoked(const toml::table& top) {
  std::vector<std::string> names;
  const toml::node* node = top.get("revoked");
  if (node == nullptr) return names;
  const toml::array* list = node->as_array();
  if (list == nullptr || !(list->empty() || list->is_homogeneous<std::string>())) {
    return fail_at(node->source(), R"("revoked" must be a list of names, such as ["alice"])");
  }
  for (const toml::node& name : *list) names.push_back(name.as_string()->get());
  return names;
}

Result<ClusterFile> parse_top(const toml::table& top) {
  if (TRY(field<std::int64_t>(top, "version", format_version)) != format_version) {
    return fail_at(top.get("version")->source(),
                   fmt::format("this program reads only version {}", format_version));
  }
  TRY(check_keys(top, {"version", "id", "certificates", "revoked", "insecure", "nodes"}));
  ClusterFile cluster;
  cluster.id = TRY(field<std::string>(top, "id"));
  if (cluster.id.empty() || cluster.id.size() > id_size_max) {
    return fail_at(top.get("id")->source(),
                   fmt::format("the cluster's id must have 1 to {} characters", id_size_max));
  }
  cluster.certificates = TRY(field<std::string>(top, "certificates", ""));
  cluster.revoked = TRY(parse_revoked(top));
  cluster.insecure = TRY(field<bool>(top, "insecure", false));
  cluster.nodes = TRY(parse_nodes(top));
  return cluster;
}

std::string in_quotes(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace

const NodeEntry* ClusterFile::find(NodeId node) const {
  const auto found = std::ranges::lower_bound(nodes, node, {}, &NodeEntry::id);
  return found != nodes.end() && found->id == node ? &*found : nullptr;
}

Result<ClusterFile> parse_cluster_file(std::string_view text, const std::filesystem::path& path) {
  ClusterFile cluster = TRY(parse_top(TRY(parse_table(text, path))));
  cluster.path = std::filesystem::absolute(path).lexically_normal();
  return cluster;
}

Result<ClusterFile> read_cluster_file(const std::filesystem::path& path) {
  if (path.empty()) return fail(ErrorCode::usage, "the name of the cluster file is empty");
  return parse_cluster_file(TRY(read_whole_file(path)), path);
}

Result<> write_cluster_file(const ClusterFile& cluster) {
  std::string text = fmt::format("version = {}\nid = {}\n", format_version, in_quotes(cluster.id));
  if (cluster.uses_tls()) text += "certificates = " + in_quotes(cluster.certificates) + "\n";
  if (!cluster.revoked.empty()) {
    text += "revoked = [\n";
    for (const std::string& name : cluster.revoked) text += "  " + in_quotes(name) + ",\n";
    text += "]\n";
  }
  if (cluster.insecure) text += "insecure = true\n";
  for (const NodeEntry& node : cluster.nodes) {
    text += fmt::format("\n[[nodes]]\nid = {}\naddress = {}\nrack = {}\n", raw(node.id),
                        in_quotes(node.address.text()), in_quotes(node.rack));
  }
  return replace_whole_file(cluster.path, text);
}

std::string new_cluster_id() { return fmt::format("{:016x}", random_seed()); }

}  // namespace freezeframe
