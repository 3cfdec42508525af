// P10. A script's record cannot be offered until its sensor is registered and taken on, which may
// take as long as an outage. Meanwhile the script's own seals must not pass its time.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <set>

#include "freezeframe/gateway.h"
#include "gateway/withheld.h"

namespace freezeframe {

class SealHolds final : public gateway::Withheld {
 public:
  // The seals are held until its last copy goes. That must be before `SealHolds` does.
  using Hold = std::shared_ptr<void>;

  SealHolds(Gateway& gateway, std::string dataset);
  ~SealHolds() override { gateway_.remove_source(*this); }

  // For records that have just come, with these times. Null if none of them is on time (P12).
  Hold hold(std::span<const Instant> times);

 private:
  Progress poll(Instant now, Intake& intake) override;

  Gateway& gateway_;
  const std::string dataset_;
  std::mutex mutex_;
  std::multiset<Instant> held_;  // As if nothing that came after one of these had been read.
  std::atomic<Instant> least_ = end_of_time;
  Instant last_polled_ = end_of_time;
};

}  // namespace freezeframe
