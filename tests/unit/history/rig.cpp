#include "unit/history/rig.h"

#include "base/check.h"

namespace freezeframe::storage {

Rig::Rig(NodeId node, const HistoryShape& shape) : node(node), shape(shape) {
  disk.is_cached = [reads = 0]() mutable { return ++reads % 5 != 0; };
  restart();
}

void Rig::stop() {
  history_.reset();
  workers.clear();
  failure.reset();
}

Result<> Rig::open() {
  history_ =
      TRY(History::open(disk, workers, *this, GroupId{0}, "group", *this, shape, {nullptr, node}));
  if (config_) configure(Config(*config_));
  return {};
}

void Rig::restart() {
  stop();
  const Result<> opened = open();
  CHECK(opened, opened.error().message.c_str());
}

void Rig::configure(const Config& config) {
  config_ = config;
  Nodes peers = config.replicas();
  peers.erase(std::remove(peers.begin(), peers.end(), node), peers.end());
  history_->learn(config.settings, peers);
  history_->configure(config);
}

void Rig::turn() {
  while (history_->on_turn(now) <= now.steady) continue;
}

void Rig::run(Duration time) {
  for (const Uptime end = now.steady + time;; now.steady = std::min(end, now.steady + 20ms)) {
    for (turn(); workers.run_all();) turn();
    if (now.steady == end) return;
  }
}

void Rig::settle_for(Duration time, Instant frontier) {
  for (auto left = time / 20ms; left >= 0; --left, run(20ms))
    history_->settle(frontier - 1ns * left);
}

void Rig::run_with(const std::vector<Rig*>& peers, Duration time) {
  std::vector<Rig*> all = peers;
  all.push_back(this);
  for (Duration passed{}; passed < time; passed += 2ms) {
    for (Rig* from : all) {
      from->run(2ms);
      for (auto& [to, message] : std::exchange(from->sent, {})) {
        const auto rig = std::ranges::find(all, node_of(to), &Rig::node);
        if (rig == all.end() || loses_message()) continue;
        (**rig)->on_message(peer_of(from->node), std::move(message), (*rig)->now);
      }
    }
  }
}

Result<QueryAnswer> Rig::ask(const Query& query) {
  return await<QueryAnswer>([&](auto done) { history_->query(query, done); });
}

void Rig::send(Peer to, const Message& message) {
  sent.emplace_back(to, std::get<CopyMessage>(message.body));
}

}  // namespace freezeframe::storage
