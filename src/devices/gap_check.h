// After one gateway of a pair was killed, finds out whether the other has stored all that the
// devices sent meanwhile.
#pragma once

#include <future>
#include <set>

#include "freezeframe/reader.h"

namespace freezeframe::devices {

class GapCheck {
 public:
  // `gateways` are the names that the pair has had.
  GapCheck(std::string cluster_file, std::string dataset, std::set<std::string> gateways)
      : cluster_file_(std::move(cluster_file)),
        dataset_(std::move(dataset)),
        gateways_(std::move(gateways)) {}

  // True once a read has shown that none of the pair's sensors has a gap in the span. Call it again
  // until then, from one thread. It does not block.
  bool finds_none(Instant from, Instant to);

 private:
  Result<bool> read(Instant from, Instant to) const;

  const std::string cluster_file_;
  const std::string dataset_;
  const std::set<std::string> gateways_;
  std::pair<Instant, Instant> span_;
  std::optional<bool> has_none_;
  std::future<Result<bool>> reading_;
};

}  // namespace freezeframe::devices
