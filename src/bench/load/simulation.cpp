#include "bench/load/simulation.h"

#include <thread>

#include "admin/admin.h"
#include "base/fail.h"

namespace freezeframe::bench {

Result<std::unique_ptr<Simulation>> Simulation::start(Scenario scenario,
                                                      const std::string& cluster_file,
                                                      const std::string& dataset) {
  std::unique_ptr<Simulation> self(new Simulation(std::move(scenario)));
  const Fleet& fleet = self->fleet_;
  TRY(fleet.check_globs());
  const std::vector<SensorId> ids =
      TRY(register_fleet(*TRY(Admin::connect(cluster_file)), dataset, fleet));
  for (std::uint32_t index = 0; index < fleet.gateways(); ++index) {
    self->gateways_.push_back(TRY(SimulatedGateway::open(cluster_file, {.dataset = dataset}, fleet,
                                                         ids, index, self->clock_)));
  }
  self->origin_ = choose_origin(fleet.scenario(), wall_now());
  for (const auto& gateway : self->gateways_) {
    TRY(gateway->start(self->origin_, fleet.scenario().end()));
  }
  return self;
}

Result<Simulation::Totals> Simulation::totals() {
  totals_ = {.ack = totals_.ack, .rejection = totals_.rejection, .exhausted = true};
  for (const auto& gateway : gateways_) {
    const GatewayStatus status = gateway->gateway().status();
    if (status.stopped && status.trouble) return fail(*status.trouble);
    const SimulatedGateway::News news = gateway->take_news();
    totals_.saved += status.saved;
    totals_.rejected += status.rejected;
    totals_.ack.merge(news.ack);
    if (totals_.rejection.empty()) totals_.rejection = news.rejection;
    totals_.behind = std::max(totals_.behind, gateway->behind());
    totals_.exhausted &= gateway->exhausted();
  }
  return totals_;
}

Result<> Simulation::finish() {
  for (const auto& gateway : gateways_) TRY(gateway->gateway().finish());
  // The session is the second of the origin, and the next run needs another.
  std::this_thread::sleep_until(std::chrono::floor<std::chrono::seconds>(origin()) + 1s);
  return {};
}

}  // namespace freezeframe::bench
