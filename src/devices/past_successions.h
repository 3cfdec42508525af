// Tags the successors that a gateway of release 0.8.0 made, so that triggers follow them. It goes
// by their records: each of a PMU's sensors began only after the one before it had ended.
#pragma once

#include <future>

#include "admin/admin.h"
#include "client/lookalikes.h"
#include "devices/sensor_choice.h"

namespace freezeframe::devices {

class PastSuccessions {
 public:
  // `names` are those that the gateway has had. The references must outlive it.
  PastSuccessions(std::string cluster_file, const GatewaySettings& settings,
                  std::set<std::string> names, Admin& admin);

  // Call it often. It blocks only to register a tag.
  void step(const Catalog& catalog);

 private:
  enum class Order {
    unknown,  // A sensor has no record yet, or the cluster did not answer.
    one_after_another,
    other,  // Some reported side by side or in turns, or the records that would tell are gone.
  };
  using Findings = std::vector<std::pair<Lookalikes, Order>>;

  Findings read_orders(const std::vector<Lookalikes>& sets);
  Result<Order> read_order(const Lookalikes& set);
  Result<> tag(const Lookalikes& set);

  const std::string cluster_file_;
  const GatewaySettings& settings_;
  const std::string dataset_;
  const std::set<std::string> names_;
  Admin& admin_;
  Uptime look_at_ = long_ago;
  Duration look_every_;
  std::size_t sensors_seen_ = 0;  // The dataset had so many when no set was left to judge.
  std::set<Lookalikes> judged_;
  std::unique_ptr<Reader> reader_;  // Only `reading_` uses it.
  std::future<Findings> reading_;
};

}  // namespace freezeframe::devices
