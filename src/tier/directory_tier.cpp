#include "tier/directory_tier.h"

#include "tier/cutter.h"

namespace freezeframe::tier {

class DirectoryTier::Cutters {
 public:
  Cutters(const Host& host, NodeId node)
      : open_(host.open), timing_(host.timing), node_(node), run_(host.run) {}

  struct Outcome {
    bool has_tiers = false;
    bool has_more = false;
    std::optional<TierStatus> trouble;
  };

  // Blocks.
  Outcome run(const std::vector<SharedBytes>& news, Term branch, const Sponsors& sponsors,
              Now now) {
    for (const SharedBytes& entry : news) datasets_.take(entry);
    std::erase_if(cutters_, [this](const auto& each) {
      return datasets_.all().at(each.first.first).tiered_by != each.first.second;
    });
    Outcome outcome{!datasets_.all().empty()};
    for (const auto& [life, dataset] : datasets_.all()) {
      const std::string& url = dataset.head.tier;
      if (url.empty() || datasets_.is_restoring()) continue;
      const std::pair stay(life, dataset.tiered_by);
      if (!cutters_.contains(stay))
        cutters_.try_emplace(stay, open_(url), life, timing_, node_, run_);
      Cutter& cutter = cutters_.at(stay);
      const Result<> done = cutter.run(dataset, now, branch, sponsors);
      outcome.has_more |= done && cutter.is_purging();
      std::string why = done ? cutter.flaw() : done.error().message;
      // The tier of a dropped dataset may well be gone.
      if (dataset.head.state == Dataset::State::dropped) why = done ? cutter.doubt() : "";
      if (why.empty() || outcome.trouble) continue;
      outcome.trouble = {
          url, fmt::format("the tier {}, in the cuts of '{}': {}", url, dataset.head.name, why)};
    }
    return outcome;
  }

 private:
  const OpenStore open_;
  const Timing timing_;
  const NodeId node_;
  const Run run_;
  TieredDatasets datasets_;
  // By life and `tiered_by`: what one remembers is of no use once its dataset has left the tier.
  std::map<std::pair<Life, std::size_t>, Cutter> cutters_;
};

DirectoryTier::DirectoryTier(const Host& host, NodeId node, Workers& workers)
    : host_(host), jobs_(workers), cutters_(std::make_shared<Cutters>(host, node)) {}

Uptime DirectoryTier::on_turn(const std::vector<SharedBytes>& entries, bool is_writer, Term branch,
                              Now now) {
  if (!is_writer) trouble_.reset();
  // A new writer has yet to hear its sponsors.
  if (!std::exchange(was_writer_, is_writer)) due_ = now.steady + host_.timing.round_pause;
  if (busy_ || !is_writer || (!has_tiers_ && entries.size() == entries_taken_)) return never;
  if (now.steady < due_) return due_;
  due_ = now.steady + host_.timing.round_pause;
  busy_ = true;
  const auto first = static_cast<std::ptrdiff_t>(std::exchange(entries_taken_, entries.size()));
  jobs_.run(
      Lane::tier_cuts,
      [cutters = cutters_, news = std::vector(entries.begin() + first, entries.end()), branch,
       sponsors = sponsors_, now] { return cutters->run(news, branch, sponsors, now); },
      [this](Cutters::Outcome outcome) {
        busy_ = false;
        has_tiers_ = outcome.has_tiers;
        trouble_ = std::move(outcome.trouble);
        if (outcome.has_more) due_ = long_ago;
      });
  return never;
}

}  // namespace freezeframe::tier
