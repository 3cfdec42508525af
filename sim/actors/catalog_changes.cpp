#include "actors/catalog_changes.h"

#include <algorithm>

#include "directory/directory_client.h"
#include "directory/draining.h"
#include "directory/placement.h"
#include "directory/topology.h"

namespace freezeframe::sim {
namespace {

constexpr std::size_t groups_max = 3;  // The directory's among them.

std::vector<NodeId> ids_of(const std::vector<Process*>& nodes) {
  std::vector<NodeId> ids;
  ids.reserve(nodes.size());
  for (const Process* node : nodes) ids.push_back(*node->node());
  return ids;
}

}  // namespace

class CatalogChanges::Client final : public Machine {
 public:
  Client(CatalogChanges& changes, Process& process)
      : changes_(changes),
        client_(process, ids_of(changes.cluster_.nodes()), changes.random_.next()) {
    if (changes.random_.one_in(2)) {
      const auto wishes = std::make_shared<directory::Wishes>(0, false);
      wishes->add("live", {.all = true});
      client_.go_by(wishes);
    }
    client_.refresh(process.now());
  }

  void on_message(Peer from, Message&& message, Now now) override {
    client_.on_message(from, std::move(message), now);
  }
  void on_disconnect(Peer peer, Now now) override { client_.on_disconnect(peer, now); }

  Uptime on_turn(Now now) override {
    if (!client_.busy() && request_) {
      finish_request();
      next_at_ = now.steady + changes_.random_.any_scale(1ms, 100ms);
    }
    if (!client_.busy() && now.steady >= next_at_) {
      request_ = changes_.next_request(client_.catalog());
      confirmed_before_ = changes_.confirmed_.size();
      client_.ask(AskChange{request_->change}, now);
    }
    const Uptime due = client_.on_turn(now);
    if (client_.busy()) return due;
    return request_ ? now.steady : next_at_;
  }

 private:
  void finish_request() {
    const Request request = *std::exchange(request_, std::nullopt);
    REQUIRE(!client_.trouble(), "the directory's log is unreadable: {}",
            client_.trouble()->message);
    const auto& changed = std::get<Changed>(client_.answer().value());
    if (!changed.error && !request.name.empty()) changes_.confirmed_.push_back(request.name);
    REQUIRE(client_.catalog().version >= changed.version, "a client misses its own change");
    changes_.check(client_.catalog(), confirmed_before_);
  }

  CatalogChanges& changes_;
  directory::DirectoryClient client_;
  std::optional<Request> request_;
  std::size_t confirmed_before_ = 0;
  Uptime next_at_ = long_ago;
};

CatalogChanges::CatalogChanges(Cluster& cluster)
    : cluster_(cluster), random_(cluster.world().random()) {
  for (int clients = random_.pick({1, 2}); clients > 0; --clients) {
    const auto program = [this](Process& self) { return std::make_unique<Client>(*this, self); };
    cluster.add_client(fmt::format("client{}", clients), program).start();
  }
}

CatalogChanges::Request CatalogChanges::next_request(const Catalog& catalog) {
  if (catalog.racks.empty()) {
    PutNodes put;
    const bool placed = random_.one_in(2);
    const std::uint64_t racks = 1 + random_.below(4);
    const std::uint64_t sites = 1 + random_.below(3);
    for (const NodeId node : ids_of(cluster_.nodes())) {
      const std::uint64_t host = placed ? random_.below(5) : 0;
      put.nodes.push_back(
          {node, fmt::format("{}/{}", host % racks % sites, host % racks), std::to_string(host)});
    }
    return {put};
  }
  if (catalog.replace_after > 1s) return {SetReplaceAfter{random_.pick<Duration>({100ms, 1s})}};
  if (catalog.datasets.empty()) return {CreateDataset{"live", false, {}, {draw_roster()}}};
  if (growing_ && catalog.groups.size() < groups_max && random_.one_in(30))
    return {AddGroup{"live", draw_roster(), 0, random_.one_in(2) ? "slow" : "default", 200ms}};
  if (growing_ && random_.one_in(10)) {
    const auto& [node, rack] = random_.pick(catalog.racks);
    return {PutNodes{{{node, rack, {}, !catalog.drained.contains(node)}}}};
  }
  if (growing_ && random_.one_in(30)) return {RemoveGroup{random_.pick(catalog.groups).first}};

  const std::string name = fmt::format("request-{}", ++requests_);
  if (random_.one_in(8)) return {AddHold{"live", start_of_run, start_of_run + 1ms, name}, name};
  SensorSpec sensor{name, {{"value", field_of(ChannelType::float64)}}};
  sensor.sensor_class = random_.one_in(4) ? "slow" : "default";
  const std::size_t sensors = catalog.datasets.begin()->second.sensors.size();
  if (growing_ && sensors > 0 && random_.one_in(8)) {
    sensor.name = catalog.datasets.begin()->second.sensors[random_.below(sensors)].name;
    sensor.tags = {{"changed_by", name}};
    return {RegisterSensors{"live", {sensor}}};
  }
  return {RegisterSensors{"live", {sensor}}, name};
}

Nodes CatalogChanges::draw_roster() {
  const auto first = static_cast<std::uint32_t>(random_.below(cluster_.nodes().size() - 2));
  return {NodeId{first}, NodeId{first + 1}, NodeId{first + 2}};
}

void CatalogChanges::check(const Catalog& catalog, std::size_t confirmed_before) {
  const Dataset* dataset = catalog.find("live");
  for (const std::string& name : std::span(confirmed_).first(confirmed_before)) {
    REQUIRE(dataset != nullptr, "the catalogue has lost its dataset");
    const auto count = std::ranges::count(dataset->holds, name, &EventHold::why) +
                       (dataset->find(name) != nullptr ? 1 : 0);
    REQUIRE(count == 1, "{} was confirmed, and is in the catalogue {} times", name, count);
  }
  if (catalog.version > latest_.version) latest_ = catalog;
}

// By one move, to a node that is running.
bool CatalogChanges::may_be_spread(const Group& group) const {
  const auto stopped = [this](NodeId node) { return cluster_.node(node).paused(); };
  if (std::ranges::any_of(group.roster, stopped)) return false;
  const directory::Topology topology(latest_);
  for (const NodeId joining : directory::nodes_of(latest_)) {
    if (stopped(joining) || std::ranges::count(group.roster, joining) != 0) continue;
    for (const NodeId leaving : group.roster) {
      std::vector<NodeId> roster = group.roster;
      std::ranges::replace(roster, leaving, joining);
      if (topology.crowding(roster) < topology.crowding(group.roster)) return true;
    }
  }
  return false;
}

std::string CatalogChanges::unsettled() const {
  for (const auto& entry : latest_.groups) {
    const Group& group = entry.second;
    const GroupId id = group.id;
    const auto stopped = [this](NodeId node) { return cluster_.node(node).paused(); };
    // A new group needs its whole roster.
    if (group.state == Group::State::forming && std::ranges::any_of(group.roster, stopped))
      continue;
    if (group.state != Group::State::ready || group.replacement ||
        !std::ranges::equal(group.roster, cluster_.checker(id).latest().replicas())) {
      return fmt::format("group {} to be as the catalogue says", raw(id));
    }
    if (const Dataset* dataset = latest_.find(group.dataset);
        dataset != nullptr && std::ranges::none_of(group.roster, stopped)) {
      const Settings& held = cluster_.checker(id).latest().settings;
      if (held.idle != group.removed || held.lateness != dataset->lateness_of(id))
        return fmt::format("group {} to have its class's settings", raw(id));
    }
    const auto can_join = [&](NodeId node) {
      return !stopped(node) && std::ranges::count(group.roster, node) == 0;
    };
    if (!directory::is_on_a_drained_node(latest_, group)) {
      if (may_be_spread(group)) return fmt::format("group {} to be spread", raw(id));
    } else if (std::ranges::none_of(group.roster, stopped) &&
               std::ranges::any_of(directory::nodes_of(latest_), can_join)) {
      return fmt::format("group {} to leave its drained node", raw(id));
    }
    if (std::ranges::any_of(group.roster, stopped) &&
        std::ranges::any_of(directory::spares_of(latest_), can_join)) {
      return fmt::format("a spare to join group {}", raw(id));
    }
  }
  return {};
}

std::function<std::string()> CatalogChanges::expect_progress() {
  growing_ = false;
  return [this, before = confirmed_.size(), compared = watchers_.comparisons()] {
    if (watchers_.comparisons() < compared + 2) return std::string("the watchers to agree");
    return confirmed_.size() < before + 2 ? "changes to the catalogue" : unsettled();
  };
}

}  // namespace freezeframe::sim
