#include "directory/report_board.h"

#include <algorithm>

#include "directory/timing.h"
#include "wire/message.h"

namespace freezeframe::directory {
namespace {

// All reports make one message, with room for the clocks of 400,000 sensors. When the board is
// full, the oldest go.
constexpr std::size_t size_max = message_size_max / 2;
constexpr std::size_t notices_max = 1000;

}  // namespace

void ReportBoard::put(PutReport report, Now now) {
  const std::size_t name_size = report.dataset.size() + report.gateway.size();
  const auto [entry, is_new] =
      notices_.try_emplace({std::move(report.dataset), std::move(report.gateway)});
  Notice& notice = entry->second;
  if (is_new) size_ += name_size;
  size_ += report.report.size() - notice.report.size();
  notice = {now.steady, std::move(report.report)};
  drop_old(now);
}

Reports ReportBoard::list(Now now) {
  drop_old(now);
  Reports reports;
  for (const auto& [name, notice] : notices_) {
    reports.items.push_back({now.steady - notice.at, notice.report});
  }
  return reports;
}

void ReportBoard::drop_old(Now now) {
  while (!notices_.empty()) {
    const auto oldest =
        std::ranges::min_element(notices_, {}, [](const auto& each) { return each.second.at; });
    const bool full = size_ > size_max || notices_.size() > notices_max;
    if (!full && now.steady - oldest->second.at < timing::report_life) return;
    const auto& [dataset, gateway] = oldest->first;
    size_ -= dataset.size() + gateway.size() + oldest->second.report.size();
    notices_.erase(oldest);
  }
}

}  // namespace freezeframe::directory
