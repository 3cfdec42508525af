#include "reader/page_sources.h"

#include <algorithm>

#include "base/check.h"

namespace freezeframe::reads {
namespace {

// A replica that was passed over may have been held up only for a moment. Trying a silent one costs
// a tenth of a second, and so many pages take about a second.
constexpr std::size_t answers_between_tries = 1024;

}  // namespace

NodeId PageSources::choose() {
  const NodeId chosen =
      std::ranges::min(willing_, {}, [this](NodeId node) { return asked_[node]; });
  ++asked_[chosen];
  return chosen;
}

void PageSources::on_answer(std::optional<NodeId> chosen, NodeId from) {
  if (++answers_ % answers_between_tries == 0) willing_ = roster_;
  if (!contains(willing_, from)) willing_.push_back(from);
  if (!chosen) return;
  --asked_[*chosen];
  if (*chosen != from) pass_over(*chosen);
}

void PageSources::pass_over(NodeId node) {
  RARE_PATH("read: passed over a source of pages");
  const auto found = std::ranges::find(willing_, node);
  if (found != willing_.end() && willing_.size() > 1) willing_.erase(found);
}

}  // namespace freezeframe::reads
