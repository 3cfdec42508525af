#include "runtime/cluster/host_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "base/fail.h"
#include "directory/names.h"

namespace freezeframe {
namespace {

constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

// Without the spaces and quotes that spreadsheets leave around a cell.
std::string_view trimmed(std::string_view cell, std::string_view clutter = " \t\",;") {
  const std::size_t first = cell.find_first_not_of(clutter);
  if (first == cell.npos) return {};
  return cell.substr(first, cell.find_last_not_of(clutter) + 1 - first);
}

std::vector<std::string> lines_of(std::string_view text) {
  return absl::StrSplit(absl::StrReplaceAll(std::string(text), {{"\r\n", "\n"}, {"\r", "\n"}}),
                        '\n');
}

bool is_heading(const NodeEntry& node) {
  const std::string& host = node.address.host;
  return (host == "host" || host == "hostname" || host == "address") &&
         (node.rack == host || absl::AsciiStrToLower(node.rack) == "rack");
}

Result<NodeEntry> parse_line(std::string_view line, std::uint16_t default_port,
                             std::map<std::string, std::uint16_t>& times_listed) {
  if (std::ranges::count(line, '"') % 2 != 0)
    return fail(ErrorCode::invalid, "a quote is not closed");
  const std::size_t gap = std::min(line.find_first_of(" \t,;"), line.size());
  const std::string written = absl::AsciiStrToLower(std::string(trimmed(line.substr(0, gap))));
  const auto port = static_cast<std::uint16_t>(default_port + times_listed[written]++);
  const Address address = TRY(parse_address(written, port));
  const std::string_view rack = trimmed(line.substr(gap));
  if (rack.find_first_of(",;\t") != rack.npos) {
    return fail(ErrorCode::invalid, "a line has a host and a rack, and this has more");
  }
  const std::string name = rack.empty() ? address.host : std::string(rack);
  TRY(directory::check_text("the rack", name));
  return NodeEntry{.address = address, .rack = name};
}

void add_to(std::vector<NodeEntry>& servers, std::span<NodeEntry> listed, NodeId first) {
  for (NodeEntry& server : listed) {
    const auto known = std::ranges::find(servers, server.address, &NodeEntry::address);
    if (known != servers.end()) {
      known->rack = server.rack;
      continue;
    }
    server.id = next_id_in(servers, first);
    servers.push_back(server);
  }
}

}  // namespace

Result<std::vector<NodeEntry>> parse_host_list(std::string_view text, std::string_view name,
                                               std::uint16_t default_port) {
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  if (text.find('\0') != text.npos) {
    return fail(ErrorCode::invalid, "{} is not plain text; save it as UTF-8", name);
  }
  std::vector<NodeEntry> nodes;
  std::map<std::string, std::uint16_t> times_listed;
  std::set<std::string> addresses;
  NodeId kind{};
  int number = 0;
  std::optional<bool> heading_indented;
  for (const std::string& whole : lines_of(text)) {
    ++number;
    const std::string_view line =
        trimmed(std::string_view(whole).substr(0, whole.find('#')), " \t,;");
    if (line.empty()) continue;
    if (absl::AsciiStrToLower(std::string(trimmed(line))) == "[collectors]") {
      kind = collector_id(0);
      continue;
    }
    Result<NodeEntry> node = parse_line(line, default_port, times_listed);
    const bool indented = whole.find_first_of(",;\t") == 0;
    if (node && node->address.host == "rack") {
      node = fail(ErrorCode::invalid, "the host must come first, and then the rack");
    } else if (node && indented && heading_indented == false &&
               line.find_first_of(" \t,;") == line.npos) {
      node = fail(ErrorCode::invalid, "the column of hosts is empty");
    } else if (node && is_heading(*node)) {
      heading_indented = indented;
      if (nodes.empty()) continue;
      node = fail(ErrorCode::invalid, "the lines above this heading would be taken for hosts");
    }
    if (node && !addresses.insert(node->address.text()).second) {
      node = fail(ErrorCode::invalid, "{} is listed twice", node->address.text());
    }
    if (!node) return fail(ErrorCode::invalid, "{}:{}: {}", name, number, node.error().message);
    node->id = kind;
    nodes.push_back(std::move(*node));
  }
  return nodes;
}

void add_listed_nodes(ClusterFile& cluster, std::vector<NodeEntry> listed) {
  const auto nodes_end = std::ranges::find_if(listed, is_collector, &NodeEntry::id);
  const std::span nodes(listed.begin(), nodes_end);
  if (cluster.nodes.empty()) {
    // For the sort, the id holds a node's place in its rack.
    std::map<std::string, std::uint32_t> in_rack;
    for (NodeEntry& node : nodes) node.id = NodeId{in_rack[node.rack]++};
    std::ranges::stable_sort(nodes, {}, &NodeEntry::id);
  }
  add_to(cluster.nodes, nodes, NodeId{});
  add_to(cluster.collectors, {nodes_end, listed.end()}, collector_id(0));
}

std::size_t collectors_advised(const std::vector<NodeEntry>& nodes) {
  constexpr std::size_t nodes_per_collector = 30;
  std::set<std::string> machines;
  for (const NodeEntry& node : nodes) machines.insert(node.address.host);
  if (nodes.size() <= nodes_per_collector) return 0;
  const std::size_t wanted =
      std::min<std::size_t>((nodes.size() - 1) / nodes_per_collector + 1, collectors_max);
  return machines.size() >= std::min(wanted, nodes_per_collector) ? wanted : 0;
}

}  // namespace freezeframe
