// Takes on the spools of a slot's other runs, as they end. A run may outlive the start of the next:
// it is still stopping, it has yet to hear of its successor, or it is the other of a pair.
#pragma once

#include <thread>

#include "client/gateway_spool.h"
#include "gateway/gateway_core.h"

namespace freezeframe::gateway {

class SpoolHeir {
 public:
  // Runs a task on the gateway's thread, and waits for it.
  using Call = std::function<void(const std::function<void(Core&)>&)>;

  // A pair `shares_slot`. `lost_from` may be empty, and is as `Hooks::newly_lost_from`. `retires`
  // is called before each look, and is true once the gateway could send nothing that it took on.
  SpoolHeir(SpoolFolder& folder, Call call, bool shares_slot, std::function<Instant()> lost_from,
            std::function<bool()> retires)
      : folder_(folder),
        call_(std::move(call)),
        lost_from_(std::move(lost_from)),
        retires_(std::move(retires)),
        waits_until_(shares_slot ? long_ago : never) {}

  // Call the first before the gateway's thread starts, and the second after.
  void prepare(Core& core);
  Result<> start();

 private:
  void look();
  void inherit(EndedSpool ended);
  void borrow(const std::vector<std::filesystem::path>& files);
  void look_at(const Result<std::string>& name, const std::optional<Marker>& killed);
  void offer(Instant lost_from);
  void review_wait(Core& core, bool another_has_records, Uptime now);

  SpoolFolder& folder_;
  Call call_;
  std::function<Instant()> lost_from_;
  std::function<bool()> retires_;
  Uptime waits_until_;
  bool waits_ = false;
  std::vector<EndedSpool> emptied_;  // Their lost spans are not yet in this run's marker.
  std::jthread thread_;
};

}  // namespace freezeframe::gateway
