#include "gateway/short_cut.h"

namespace freezeframe::gateway {
namespace {

constexpr Duration seek_every = 250ms;

// Their tails fit a message.
constexpr std::size_t sought_at_once = 2048;

}  // namespace

void ShortCut::seek(const GroupWriter& from, const GroupWriter& to) {
  const Nodes replicas = to.stream().replicas();
  if (!to.stream().is_open() || replicas.empty() || from.stream().standing_by()) return;
  const auto [entry, is_new] = searches_.try_emplace({from.group(), to.group()});
  Search& search = entry->second;
  if (is_new) search.request = context_.random() << 32;
  if (context_.now.steady < search.ask_at) return;
  search.ask_at = context_.now.steady + seek_every;
  const Peer replica = peer_of(replicas[search.asks++ % replicas.size()]);
  std::vector<SensorId> sensors = from.unloaded_sensors_of(to.group());
  std::ranges::sort(sensors);
  for (std::span<const SensorId> rest = sensors; !rest.empty();) {
    const std::span<const SensorId> some = rest.first(std::min(rest.size(), sought_at_once));
    const AskTails ask{search.request + rest.size(),
                       to.stream().writer()->config()->term,
                       {some.begin(), some.end()}};
    context_.network.send(replica, {to.group(), KeyMessage{ask}});
    rest = rest.subspan(some.size());
  }
}

std::optional<GroupId> ShortCut::on_tails(GroupId to, const Tails& tails) {
  for (const auto& [groups, search] : searches_) {
    if (groups.second == to && search.request >> 32 == tails.request >> 32) return groups.first;
  }
  return std::nullopt;
}

}  // namespace freezeframe::gateway
