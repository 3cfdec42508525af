#include "simulated_directory.h"

#include <gtest/gtest.h>

#include "base/fail.h"
#include "directory/placement.h"
#include "node/node.h"
#include "world/describe.h"

namespace freezeframe::directory {

SimulatedDirectory::SimulatedDirectory(std::uint64_t seed, std::uint32_t groups,
                                       std::uint32_t spares, const HistoryShape& shape)
    : world_(seed, sim::World::Verbosity::quiet) {
  PutNodes racks;
  for (std::uint32_t i = 0; i < 3 * groups + spares; ++i) {
    const NodeId id = ids_.emplace_back(NodeId{i});
    racks.nodes.push_back({id, fmt::format("rack-{}", i % 3)});
    const auto program = [this, id, shape](sim::Process& self) -> std::unique_ptr<Machine> {
      auto opened = Node::open(id, self, self.drive(), self, world_.random().next(), {raw(id)},
                               self.now(), shape);
      if (!opened) return nullptr;
      (*opened)->set_free_bytes(std::uint64_t{1} << 40);
      return std::move(*opened);
    };
    processes_.emplace_back(world_, fabric_, fmt::format("node-{}", i), id, program).start();
  }
  operator_ = &add_client();
  const Nodes roster(ids_.begin(), ids_.begin() + roster_size);
  const Create create{first_config(roster, {.version = 1, .kind = DatasetKind::archive})};
  for (const NodeId node : roster) operator_->send(peer_of(node), {directory_group, create});
  EXPECT_TRUE(change(racks));
  const std::set<NodeId> used(ids_.begin(), ids_.end() - spares);
  EXPECT_TRUE(change(CreateDataset{"live", false, {}, choose_rosters(*fetch(), used, groups)}));
  EXPECT_TRUE(run_until_catalog(
      [](const Catalog& catalog) { return catalog.find("live")->state == Dataset::State::open; }));
}

ReplicaStatus SimulatedDirectory::status(NodeId node, GroupId group) {
  sim::Process& process = this->node(node);
  if (!process.up()) return {};
  return dynamic_cast<Node&>(*process.machine()).status(process.now())[group];
}

std::string SimulatedDirectory::describe() {
  std::string text;
  const CatalogPtr catalog = fetch(1s);
  for (const auto& [id, group] : catalog->groups) {
    text += fmt::format("{}: {}\n", describe_group(id), sim::show(replicas_of(group)));
    for (const NodeId node : ids_)
      text += fmt::format("  {} {}\n", sim::show(node), sim::show(status(node, id)));
  }
  return text;
}

void SimulatedDirectory::show_clock_to(GroupId group) {
  for (const NodeId node : ids_)
    operator_->send(peer_of(node), {group, AskStatus{.clock = operator_->now().wall}});
}

sim::Process& SimulatedDirectory::add_client() {
  const auto program = [this](sim::Process& self) {
    return std::make_unique<DirectoryClient>(self, ids_, world_.random().next());
  };
  processes_.emplace_back(world_, fabric_, "client", std::nullopt, program).start();
  return processes_.back();
}

DirectoryClient& SimulatedDirectory::client_in(sim::Process& process) {
  return dynamic_cast<DirectoryClient&>(*process.machine());
}

bool SimulatedDirectory::run_client(sim::Process& process, const std::function<void()>& start,
                                    Duration wait) {
  start();
  process.post([] {});
  const bool done = world_.run_until([&] { return !client_in(process).busy(); }, wait);
  client_in(process).cancel();
  return done;
}

Result<> SimulatedDirectory::change(const Change& change) {
  DirectoryClient& client = client_in(*operator_);
  const auto ask = [&] { client.ask(AskChange{change}, operator_->now()); };
  if (!run_client(*operator_, ask, patience)) return fail(ErrorCode::unavailable, "no answer");
  const std::optional<Error>& error = std::get<Changed>(*client.answer()).error;
  return error ? fail(*error) : Result<>();
}

CatalogPtr SimulatedDirectory::fetch(Duration wait) {
  sim::Process& process = add_client();
  const auto refresh = [&] { client_in(process).refresh(process.now()); };
  run_client(process, refresh, wait);
  return client_in(process).snapshot();
}

bool SimulatedDirectory::run_until_catalog(const std::function<bool(const Catalog&)>& done) {
  DirectoryClient& client = client_in(*operator_);
  const auto refresh = [&] { client.refresh(operator_->now()); };
  for (const Instant end = world_.now() + patience; world_.now() < end; world_.run_for(20ms)) {
    if (run_client(*operator_, refresh, patience) && done(client.catalog())) return true;
  }
  return false;
}

}  // namespace freezeframe::directory
