#include "tier/directory_tier.h"

#include "tier/cutter.h"
#include "tier/setback.h"
#include "wire/message.h"

namespace freezeframe::tier {

class DirectoryTier::Cutters {
 public:
  explicit Cutters(const Host& host) : open_(host.open), timing_(host.timing) {}

  struct Outcome {
    bool has_tiers = false;
    bool has_more = false;
    std::optional<TierStatus> trouble;
  };

  // Blocks.
  Outcome run(const std::vector<SharedBytes>& news, Term branch, const Heard& heard, Now now) {
    for (const SharedBytes& entry : news) datasets_.take(entry);
    std::erase_if(cutters_, [this](const auto& each) {
      return datasets_.all().at(each.first.first).tiered_by != each.first.second;
    });
    Outcome outcome{!datasets_.all().empty()};
    for (const auto& [life, dataset] : datasets_.all()) {
      const std::string& url = dataset.head.tier;
      if (url.empty() || datasets_.is_restoring()) continue;
      const std::pair stay(life, dataset.tiered_by);
      if (!cutters_.contains(stay)) cutters_.try_emplace(stay, open_(url), life, timing_);
      Cutter& cutter = cutters_.at(stay).cutter;
      Warrant& warrant = cutters_.at(stay).warrant;
      const bool is_dropped = dataset.head.state == Dataset::State::dropped;
      const Result<> done = cutter.run(
          dataset, now, branch, [&] { return warrant.renew(heard, is_dropped, now.steady); });
      outcome.has_more |= done && cutter.is_purging();
      if (is_dropped && (done ? cutter.knows_of_the_drop()
                              : setback_of(done.error().code) == Setback::out_of_reach))
        continue;
      std::string why = done ? warrant.doubt() : describe_setback(done.error());
      if (why.empty() && !is_dropped) why = cutter.flaw();
      if (why.empty()) continue;
      // An error ends only this dataset's round, and hides no other's.
      if (!outcome.trouble) outcome.trouble = {url};
      std::string& shown = outcome.trouble->trouble;
      shown += fmt::format("{}the tier {}, in the cuts of '{}': {}", shown.empty() ? "" : "; ", url,
                           dataset.head.name, why);
    }
    return outcome;
  }

 private:
  struct Stay {
    Stay(const std::shared_ptr<ObjectStore>& store, Life life, const Timing& timing)
        : cutter(store, life, timing), warrant(store, life, timing) {}

    Cutter cutter;
    Warrant warrant;
  };

  const OpenStore open_;
  const Timing timing_;
  TieredDatasets datasets_;
  // By life and `tiered_by`: what one remembers is of no use once its dataset has left the tier.
  std::map<std::pair<Life, std::size_t>, Stay> cutters_;
};

DirectoryTier::DirectoryTier(const Host& host, Network& network, Workers& workers)
    : host_(host), network_(network), jobs_(workers), cutters_(std::make_shared<Cutters>(host)) {}

void DirectoryTier::on_status(NodeId from, GroupId group, const ReplicaStatus& status) {
  const bool knows_keepers = status.canvassed && status.canvassed->place;
  if (knows_keepers) heard_.places[from] = *status.canvassed->place;
  if (group == directory_group || !status.tier) return;
  std::vector<Voucher>& vouchers =
      heard_.vouchers[status.config ? status.config->settings.tier.life : status.life];
  std::erase_if(vouchers,
                [&](const Voucher& each) { return each.group == group && each.node == from; });
  if (status.tier->keeper_run || !knows_keepers) {
    if (vouchers.size() == vouchers_max) vouchers.pop_back();
    vouchers.insert(vouchers.begin(), {group, from, status.tier->keeper_run});
  } else if (!vouchers.empty()) {
    const FileChunk chunk{.serial = unasked_serial, .vouchers = vouchers};
    network_.send(peer_of(from), {group, CopyMessage(chunk), status.life});
  }
}

Uptime DirectoryTier::on_turn(const std::vector<SharedBytes>& entries, bool is_writer, Term branch,
                              Now now) {
  if (!is_writer) trouble_.reset();
  // A new writer has yet to hear the keepers.
  if (!std::exchange(was_writer_, is_writer)) due_ = now.steady + host_.timing.round_pause;
  if (busy_ || !is_writer || (!has_tiers_ && entries.size() == entries_taken_)) return never;
  if (now.steady < due_) return due_;
  due_ = now.steady + host_.timing.round_pause;
  busy_ = true;
  const auto first = static_cast<std::ptrdiff_t>(std::exchange(entries_taken_, entries.size()));
  jobs_.run(
      Lane::tier_cuts,
      [cutters = cutters_, news = std::vector(entries.begin() + first, entries.end()), branch,
       heard = heard_, now] { return cutters->run(news, branch, heard, now); },
      [this](Cutters::Outcome outcome) {
        busy_ = false;
        has_tiers_ = outcome.has_tiers;
        trouble_ = std::move(outcome.trouble);
        if (outcome.has_more) due_ = long_ago;
      });
  return never;
}

}  // namespace freezeframe::tier
