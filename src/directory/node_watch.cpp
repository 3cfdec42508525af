#include "directory/node_watch.h"

#include "directory/health.h"
#include "directory/names.h"
#include "directory/placement.h"
#include "directory/timing.h"
#include "directory/topology.h"
#include "wire/message.h"

namespace freezeframe::directory {

Duration quiet_interval(const Catalog& catalog) {
  return std::min(timing::quiet_interval_max, catalog.replace_after.value_or(1h) / 4);
}

void NodeWatch::ask_all(Network& network, const Catalog& catalog) {
  gone_after_ = quiet_interval(catalog) * 5 / 2;  // One answer may be lost.
  for (const auto& [node, rack] : catalog.racks) {
    network.send(peer_of(node), {directory_group, AskStatus{}});
    ++heard_[node].unanswered;
  }
}

void NodeWatch::on_status(NodeId from, const ReplicaStatus& status, Now now) {
  const bool was_running = find(from, now) != nullptr;
  Heard& heard = heard_[from];
  heard = {was_running ? heard.since : now.steady, now.steady, status.node};
  heard.level = level_of(status.version);
  std::erase_if(copied_,
                [&](const Copied& each) { return now.steady >= each.at + timing::room_lags; });
  for (const Copied& each : copied_) {
    if (each.node == from) deduct(each);
  }
}

void NodeWatch::on_copied(NodeId node, std::uint64_t bytes, Now now) {
  deduct(copied_.emplace_back(Copied{node, bytes, now.steady}));
}

void NodeWatch::deduct(const Copied& copied) {
  if (std::optional<NodeFacts>& facts = heard_[copied.node].facts)
    facts->free_bytes -= std::min(facts->free_bytes, copied.bytes);
}

const NodeWatch::Heard* NodeWatch::find(NodeId node, Now now) const {
  const auto found = heard_.find(node);
  if (found == heard_.end() || now.steady >= found->second.last + gone_after_) return nullptr;
  return &found->second;
}

std::set<NodeId> NodeWatch::running(Now now) const {
  std::set<NodeId> nodes;
  for (const auto& [node, heard] : heard_) {
    if (find(node, now) != nullptr) nodes.insert(node);
  }
  return nodes;
}

std::set<NodeId> NodeWatch::fit_to_join(Now now) const {
  std::set<NodeId> nodes = running(now);
  std::erase_if(nodes, [this](NodeId node) { return heard_.at(node).level < level_needed_; });
  return nodes;
}

std::optional<Nodes> NodeWatch::gone(const Catalog& catalog, Now now) const {
  constexpr unsigned unanswered_max = 3;
  std::set<NodeId> empty = nodes_of(catalog);
  for (const auto& [id, group] : catalog.groups) {
    for (const NodeId node : replicas_of(group)) empty.erase(node);
  }
  Nodes nodes;
  for (const NodeId node : empty) {
    const auto heard = heard_.find(node);
    if (heard == heard_.end()) return std::nullopt;
    if (heard->second.unanswered > unanswered_max && find(node, now) == nullptr) {
      nodes.push_back(node);
    } else if (heard->second.last == long_ago) {
      return std::nullopt;
    }
  }
  return nodes;
}

PutNodes NodeWatch::news_for(const Catalog& catalog, Now now) const {
  // A node that is down still lends its name to its machine.
  std::map<NodeId, NodeFacts> facts;
  for (const auto& [node, heard] : heard_) {
    if (heard.facts) facts[node] = *heard.facts;
  }
  const std::map<NodeId, std::string> hosts = hosts_of(facts);
  PutNodes news;
  for (const auto& [node, rack] : catalog.racks) {
    const Heard* heard = find(node, now);
    if (heard == nullptr || !heard->facts || heard->facts->host.empty()) continue;
    const std::string& host = hosts.at(node);
    if (host != catalog.host_of(node) && check_text("a host's name", host))
      news.nodes.push_back({node, rack, host});
  }
  return news;
}

}  // namespace freezeframe::directory
