// The latest report of each gateway. It is in memory only: gateways repeat their reports.
#pragma once

#include "base/host.h"
#include "wire/directory_messages.h"

namespace freezeframe::directory {

class ReportBoard {
 public:
  void put(PutReport report, Now now);
  Reports list(Now now);

 private:
  struct Notice {
    Uptime at;
    SharedBytes report;
  };

  void drop_old(Now now);

  std::map<std::pair<std::string, std::string>, Notice> notices_;  // By dataset and gateway.
  std::size_t size_ = 0;
};

}  // namespace freezeframe::directory
