#include "runtime/cluster/cluster_file.h"

#include <algorithm>
#include <set>
#include <sstream>

#include "base/fail.h"
#include "runtime/clock.h"
#include "runtime/cluster/toml_fields.h"
#include "runtime/files/last_sound.h"
#include "runtime/files/turns.h"
#include "runtime/files/whole_file.h"
#include "runtime/security/serial_numbers.h"

namespace freezeframe {
namespace {

using namespace toml_fields;

constexpr std::int64_t format_version = 1;
constexpr std::size_t id_size_max = 100;  // It must fit in a greeting.

Result<NodeEntry> parse_server(const toml::table& table, bool collector) {
  TRY(collector ? check_keys(table, {"id", "address", "rack"})
                : check_keys(table, {"id", "address", "rack", "struck"}));
  const auto number = TRY(field<std::int64_t>(table, "id"));
  const std::int64_t end = collector ? collectors_max : first_collector;
  if (number < 0 || number >= end) {
    return fail_at(
        table.get("id")->source(),
        fmt::format("a {}'s id must be from 0 to {}", collector ? "collector" : "node", end - 1));
  }
  const NodeId id = collector ? collector_id(number) : static_cast<NodeId>(number);
  const Result<Address> address = parse_address(TRY(field<std::string>(table, "address")));
  if (!address) return fail_at(table.get("address")->source(), address.error().message);
  return NodeEntry{id, *address, TRY(field<std::string>(table, "rack", "")),
                   TRY(field<bool>(table, "struck", false))};
}

Result<std::vector<NodeEntry>> parse_servers(const toml::table& top, bool collectors,
                                             std::set<std::string>& seen) {
  const std::string_view kind = collectors ? "collector" : "node";
  const toml::node* found = top.get(fmt::format("{}s", kind));
  std::vector<NodeEntry> nodes;
  if (found == nullptr && collectors) return nodes;
  if (found == nullptr || !found->is_array_of_tables()) {
    return fail_at(top.source(), fmt::format("there must be a [[{0}s]] table for each {0}", kind));
  }
  for (const toml::node& item : *found->as_array()) {
    const NodeEntry& node = nodes.emplace_back(TRY(parse_server(*item.as_table(), collectors)));
    for (const std::string& name : {name_of(node.id), node.address.text()}) {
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
    return fail_at(node->source(),
                   R"("revoked" must be a list of serial numbers or names, in quotes)");
  }
  for (const toml::node& name : *list) {
    const Result<> sound = check_revocation(names.emplace_back(name.as_string()->get()));
    if (!sound) return fail_at(name.source(), sound.error().message);
  }
  return names;
}

Result<ClusterFile> parse_top(const toml::table& top) {
  if (TRY(field<std::int64_t>(top, "version", format_version)) != format_version) {
    return fail_at(top.get("version")->source(),
                   fmt::format("this program reads only version {}", format_version));
  }
  TRY(check_keys(top,
                 {"version", "id", "certificates", "revoked", "insecure", "nodes", "collectors"}));
  ClusterFile cluster;
  cluster.id = TRY(field<std::string>(top, "id"));
  if (cluster.id.empty() || cluster.id.size() > id_size_max) {
    return fail_at(top.get("id")->source(),
                   fmt::format("the cluster's id must have 1 to {} characters", id_size_max));
  }
  cluster.certificates = TRY(field<std::string>(top, "certificates", ""));
  cluster.revoked = TRY(parse_revoked(top));
  cluster.insecure = TRY(field<bool>(top, "insecure", false));
  std::set<std::string> seen;
  cluster.nodes = TRY(parse_servers(top, false, seen));
  cluster.collectors = TRY(parse_servers(top, true, seen));
  return cluster;
}

std::string in_quotes(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace

const NodeEntry* ClusterFile::find(NodeId node) const {
  const std::vector<NodeEntry>& list = is_collector(node) ? collectors : nodes;
  const auto found = std::ranges::lower_bound(list, node, {}, &NodeEntry::id);
  return found != list.end() && found->id == node ? &*found : nullptr;
}

std::vector<NodeEntry> ClusterFile::servers() const {
  std::vector<NodeEntry> all = nodes;
  all.insert(all.end(), collectors.begin(), collectors.end());
  return all;
}

std::string name_of(NodeId server, char separator) {
  return fmt::format("{}{}{}", is_collector(server) ? "collector" : "node", separator,
                     number_of(server));
}

Result<ClusterFile> parse_cluster_file(std::string_view text, const std::filesystem::path& path) {
  ClusterFile cluster = TRY(parse_top(TRY(parse_table(text, path))));
  cluster.path = std::filesystem::absolute(path).lexically_normal();
  return cluster;
}

Result<ClusterFile> read_cluster_file(const std::filesystem::path& path) {
  if (path.empty()) return fail(ErrorCode::usage, "the name of the cluster file is empty");
  const Result<std::string> text = read_whole_file(path);
  Result<ClusterFile> cluster = text ? parse_cluster_file(*text, path) : fail(text.error());
  auto& last_sound = LastSound<ClusterFile>::of_process();
  const std::string name = std::filesystem::absolute(path).lexically_normal();
  std::optional<ClusterFile> last = last_sound.find(name);
  if (!cluster) return last ? std::move(*last) : std::move(cluster);
  // Its open connections keep their TLS until it restarts, and so do its new ones.
  if (last && last->id == cluster->id && !cluster->uses_tls())
    cluster->certificates = last->certificates;
  last_sound.keep(name, *cluster);
  return cluster;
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
  for (const NodeEntry& node : cluster.servers()) {
    text += fmt::format("\n[[{}]]\nid = {}\naddress = {}\nrack = {}\n",
                        is_collector(node.id) ? "collectors" : "nodes", number_of(node.id),
                        in_quotes(node.address.text()), in_quotes(node.rack));
    if (node.struck) text += "struck = true\n";
  }
  return replace_whole_file(behind_links(cluster.path), text);
}

std::string new_cluster_id() { return fmt::format("{:016x}", random_seed()); }

}  // namespace freezeframe
