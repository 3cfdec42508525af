#include "wire/epoch.h"

#include <algorithm>

namespace freezeframe {
namespace {

bool covers_majority(const Nodes& nodes, const Nodes& roster) {
  const auto count =
      std::ranges::count_if(roster, [&](NodeId node) { return contains(nodes, node); });
  return 2 * count > std::ssize(roster);
}

}  // namespace

bool contains(const Nodes& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

bool has_name(const Names& names, NodeId node, Incarnation incarnation) {
  return std::ranges::any_of(names, [&](const Name& name) {
    return name.node == node && name.incarnation == incarnation;
  });
}

Nodes Config::replicas() const {
  Nodes all = roster;
  for (const NodeId node : next_roster) {
    if (!contains(all, node)) all.push_back(node);
  }
  return all;
}

bool Config::is_majority(const Nodes& nodes) const {
  return covers_majority(nodes, roster) && (!joint || covers_majority(nodes, next_roster));
}

bool Config::continues(const Recovery::Heard& disk, std::optional<Term> branch) const {
  return !recovery || !branch || branch == recovery->term ||
         std::ranges::count(recovery->heard, disk) > 0;
}

const Stream* Config::find(StreamId id) const {
  const auto found = std::ranges::lower_bound(streams, id, {}, &Stream::id);
  return found != streams.end() && found->id == id ? &*found : nullptr;
}

const Stream* Config::find(Nonce nonce) const {
  const auto found = std::ranges::find(streams, nonce, &Stream::nonce);
  return found != streams.end() ? &*found : nullptr;
}

const Stream* Config::latest_in(Slot slot) const {
  const auto found = std::ranges::find(streams.rbegin(), streams.rend(), slot, &Stream::slot);
  return found != streams.rend() ? &*found : nullptr;
}

Config first_config(const Nodes& roster, const Settings& settings, Instant bound) {
  Config config;
  config.roster = roster;
  config.bound = bound;
  config.settings = settings;
  config.recovery.emplace();
  return config;
}

std::uint64_t Row::held(StreamId stream) const {
  const auto found = std::ranges::lower_bound(entries, stream, {}, &Entry::stream);
  return found != entries.end() && found->stream == stream ? found->held : 0;
}

}  // namespace freezeframe
