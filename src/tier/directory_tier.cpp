#include "tier/directory_tier.h"

#include "tier/cutter.h"

namespace freezeframe::tier {

class DirectoryTier::Cutters {
 public:
  explicit Cutters(const Host& host) : open_(host.open), timing_(host.timing) {}

  struct Outcome {
    bool has_tiers = false;
    bool has_more = false;
  };

  // Blocks. A failure needs no report of its own: the groups see that the cuts have stopped.
  Outcome run(const std::vector<SharedBytes>& news, Now now) {
    for (const SharedBytes& entry : news) datasets_.take(entry);
    Outcome outcome{!datasets_.all().empty()};
    for (const auto& [life, dataset] : datasets_.all()) {
      const std::string& url = dataset.head.tier;
      if (url.empty() || datasets_.is_restoring()) continue;
      auto cutter = cutters_.find({life, url});
      if (cutter == cutters_.end())
        cutter = cutters_.try_emplace({life, url}, open_(url), life, timing_).first;
      outcome.has_more |= cutter->second.run(dataset, now) && cutter->second.is_purging();
    }
    return outcome;
  }

 private:
  const OpenStore open_;
  const Timing timing_;
  TieredDatasets datasets_;
  std::map<std::pair<Life, std::string>, Cutter> cutters_;
};

DirectoryTier::DirectoryTier(const Host& host, Workers& workers)
    : host_(host), jobs_(workers), cutters_(std::make_shared<Cutters>(host)) {}

Uptime DirectoryTier::on_turn(const std::vector<SharedBytes>& entries, bool is_writer, Now now) {
  if (busy_ || !is_writer || (!has_tiers_ && entries.size() == entries_taken_)) return never;
  if (now.steady < due_) return due_;
  due_ = now.steady + host_.timing.round_pause;
  busy_ = true;
  const auto first = static_cast<std::ptrdiff_t>(std::exchange(entries_taken_, entries.size()));
  jobs_.run(
      Lane::tier_cuts,
      [cutters = cutters_, news = std::vector(entries.begin() + first, entries.end()), now] {
        return cutters->run(news, now);
      },
      [this](Cutters::Outcome outcome) {
        busy_ = false;
        has_tiers_ = outcome.has_tiers;
        if (outcome.has_more) due_ = long_ago;
      });
  return never;
}

}  // namespace freezeframe::tier
