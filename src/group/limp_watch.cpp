#include "group/limp_watch.h"

#include "group/timing.h"

namespace freezeframe::protocol {
namespace {

// Two that are equally slow take turns as the second member, and neither is out for so long.
bool is_most(std::size_t count, std::size_t of) { return count > of * 3 / 5; }

}  // namespace

void LimpWatch::note(const Nodes& left_out, Now now) {
  if (now.steady < sample_at_) return;
  sample_at_ = now.steady + timing::heartbeat - timing::heartbeat_slack;
  for (auto& [node, samples] : left_out_) samples <<= 1;
  for (const NodeId node : left_out) left_out_[node].set(0);
  std::erase_if(left_out_, [](const auto& each) { return each.second.none(); });
}

void LimpWatch::excuse(NodeId node) {
  if (const auto found = left_out_.find(node); found != left_out_.end())
    found->second &= ~(~Samples() << recent);
}

void LimpWatch::describe(ReplicaStatus& status) const {
  for (const auto& [node, samples] : left_out_) {
    if (!is_most((samples << (samples.size() - recent)).count(), recent)) continue;
    status.lagging.push_back(node);
    if (is_most(samples.count(), samples.size())) status.limping.push_back(node);
  }
}

}  // namespace freezeframe::protocol
