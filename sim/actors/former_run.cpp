#include "actors/former_run.h"

namespace freezeframe::sim {
namespace {

constexpr Duration start_wait_max = 20ms;

}  // namespace

class FormerRun::Station final : public Machine {
 public:
  Station(FormerRun& run, Process& process) : run_(run), first_(run.catalog_()) {
    // Started again, it would be the later run.
    if (process.starts() > 1) return;
    core_.emplace(process, gateway::Setup{run.options_, process.name(), run.world_.random().next()},
                  first_, process.now());
    REQUIRE(core_->adopt(run.sensors_, process.now()), "a gateway refuses its sensors");
  }

  void on_message(Peer from, Message&& message, Now now) override {
    const auto is_there = [&](SensorId id) {
      return first_->find(run_.options_.dataset)->find(id)->group == message.group;
    };
    if (!core_ || (run_.succeeded_ && std::ranges::any_of(run_.sensors_, is_there))) return;
    core_->on_message(from, std::move(message), now);
  }
  void on_disconnect(Peer /*peer*/, Now /*now*/) override {}

  Uptime on_turn(Now now) override {
    if (!core_) return never;
    if (run_.succeeded_ && now.steady >= refresh_at_) {
      refresh_at_ = now.steady + run_.world_.random().any_scale(50ms, 500ms);
      core_->on_catalog_fetched(run_.catalog_());
    }
    const Uptime due = core_->on_turn(now);
    const GatewayStatus status = core_->status();
    if (!run_.succeeded_ && !run_.writes_ && status.groups_writing == status.groups) {
      run_.writes_ = true;
      run_.world_.after(0ns, run_.start_successor_);
    }
    return run_.succeeded_ ? std::min(due, refresh_at_) : due;
  }

 private:
  FormerRun& run_;
  CatalogPtr first_;
  std::optional<gateway::Core> core_;
  Uptime refresh_at_ = long_ago;
};

FormerRun::FormerRun(Cluster& cluster, GatewayOptions options, std::vector<SensorId> sensors,
                     std::function<CatalogPtr()> catalog, Action start_successor)
    : world_(cluster.world()),
      options_(std::move(options)),
      sensors_(std::move(sensors)),
      catalog_(std::move(catalog)),
      start_successor_(std::move(start_successor)),
      process_(cluster.add_client(
          fmt::format("former{}", cluster.clients().size()),
          [this](Process& self) { return std::make_unique<Station>(*this, self); })) {
  process_.start();
  world_.after(start_wait_max, [this] {
    if (!succeeded_) start_successor_();
  });
}

// One that has not written by now is not an earlier run, and ends.
void FormerRun::on_successor_started() {
  if (!std::exchange(succeeded_, true) && !writes_) process_.kill();
}

}  // namespace freezeframe::sim
