#include "tier/directory_tier.h"

#include <algorithm>

#include "tier/setback.h"
#include "wire/message.h"

namespace freezeframe::tier {

class DirectoryTier::Cutters {
 public:
  Cutters(const Host& host, NodeId node)
      : open_(host.open), timing_(host.timing), run_(host.run), node_(node) {}

  struct Outcome {
    bool has_tiers = false;
    bool has_more = false;
    std::set<Life> branched;
    std::optional<TierStatus> trouble;
  };

  // Blocks.
  Outcome run(const std::vector<SharedBytes>& news, Term recovery, std::map<Life, Heard> heard,
              const std::vector<Voucher>& former_writers, Now now) {
    for (const SharedBytes& entry : news) datasets_.take(entry);
    std::erase_if(tiers_, [this](const auto& each) {
      return datasets_.all().at(each.first.first).tiered_by != each.first.second;
    });
    Outcome outcome{!datasets_.all().empty()};
    for (const auto& [life, dataset] : datasets_.all()) {
      const std::string& url = dataset.head.tier;
      if (url.empty() || datasets_.is_restoring()) continue;
      const std::pair stay(life, dataset.tiered_by);
      if (!tiers_.contains(stay)) tiers_.try_emplace(stay, open_(url), life, node_, run_, timing_);
      DatasetTier& tier = tiers_.at(stay);
      std::ranges::copy(former_writers, std::back_inserter(heard[life].vouchers));
      const Result<> done = tier.run(dataset, heard[life], now, recovery);
      outcome.has_more |= done && tier.is_purging();
      if (tier.unconfirmed_branches() > 0) outcome.branched.insert(life);
      const bool is_dropped = dataset.head.state == Dataset::State::dropped;
      if (is_dropped && !done && setback_of(done.error().code) == Setback::out_of_reach) continue;
      std::string why = done ? "" : describe_setback(done.error());
      if (done && !is_dropped) why = tier.trouble();
      const std::string request = tier.ask_for_confirmation(dataset.head);
      if (why.empty() && request.empty()) continue;
      // An error ends only this dataset's round, and hides no other's.
      if (!outcome.trouble) outcome.trouble = {url};
      const std::string subject =
          fmt::format("the tier {}, in the cuts of '{}': ", url, dataset.head.name);
      if (!request.empty()) outcome.trouble->unconfirmed.push_back(subject + request);
      std::string& shown = outcome.trouble->trouble;
      if (!why.empty()) shown += fmt::format("{}{}{}", shown.empty() ? "" : "; ", subject, why);
    }
    return outcome;
  }

 private:
  const OpenStore open_;
  const Timing timing_;
  const Run run_;
  const NodeId node_;
  TieredDatasets datasets_;
  // By life and `tiered_by`: what one remembers is of no use once its dataset has left the tier.
  std::map<std::pair<Life, std::size_t>, DatasetTier> tiers_;
};

namespace {

// The latest comes first. One place is left for the directory's own.
void remember(std::vector<Voucher>& vouchers, const Voucher& voucher) {
  std::erase_if(vouchers, [&](const Voucher& each) {
    return each.group == voucher.group && each.node == voucher.node;
  });
  if (vouchers.size() == vouchers_max - 1) vouchers.pop_back();
  vouchers.insert(vouchers.begin(), voucher);
}

}  // namespace

DirectoryTier::DirectoryTier(const Host& host, NodeId node, Network& network, Workers& workers)
    : host_(host),
      own_{directory_group, node, host.run.id},
      network_(network),
      jobs_(workers),
      cutters_(std::make_shared<Cutters>(host, node)) {}

// Its own voucher counts only in a branch that has its note.
void DirectoryTier::vouch(NodeId to, GroupId group, Life life, std::vector<Voucher> vouchers) {
  vouchers.insert(vouchers.begin(), own_);
  const FileChunk chunk{.serial = unasked_serial, .vouchers = std::move(vouchers)};
  network_.send(peer_of(to), {group, CopyMessage(chunk), life});
}

void DirectoryTier::on_status(NodeId from, GroupId group, const ReplicaStatus& status, Uptime now) {
  if (group == directory_group) {
    if (has_tiers_ && status.config && from != own_.node)
      vouch(from, group, status.life, former_writers_);
    return;
  }
  if (!status.tier) return;
  const Life life = status.config ? status.config->settings.tier.life : status.life;
  Heard& heard = heard_[life];
  if (status.tier->keeper_run) {
    heard.keeper_at = now;
    remember(heard.vouchers, {group, from, status.tier->keeper_run});
    if (branched_.contains(life)) vouch(from, group, status.life, {});
    return;
  }
  vouch(from, group, status.life, heard.vouchers);
  if (status.tier->failing || status.tier->settings_version == 0) return;
  // A new tier's first branch need not wait for the next round.
  if (std::exchange(heard.seeker_at, now) == long_ago) due_ = long_ago;
  if (status.config && status.config->level < FeatureLevel::release_0_9)
    heard.earlier_release_at = now;
}

void DirectoryTier::on_vouchers(std::span<const Voucher> vouchers) {
  std::for_each(vouchers.rbegin(), vouchers.rend(), [this](const Voucher& each) {
    if (each != own_) remember(former_writers_, each);
  });
}

void DirectoryTier::read_on(directory::EntryLog& log, Uptime now) {
  is_reading_ = true;
  read_at_ = now + host_.timing.round_pause;
  log.read(entries_taken_, [this](std::optional<directory::EntryLog::Page> page) {
    is_reading_ = false;
    if (!page) return;
    read_at_ = long_ago;
    entries_taken_ += page->entries.size();
    std::ranges::move(page->entries, std::back_inserter(news_));
  });
}

Uptime DirectoryTier::on_turn(directory::EntryLog& log, bool is_writer, Term recovery, Now now) {
  if (!is_writer) trouble_.reset();
  // A new writer has yet to hear the keepers.
  if (!std::exchange(was_writer_, is_writer)) due_ = now.steady + host_.timing.round_pause;
  if (busy_ || is_reading_ || !is_writer) return never;
  if (std::exchange(restarts_, log.restarts()) != log.restarts()) {
    cutters_ = std::make_shared<Cutters>(host_, own_.node);
    entries_taken_ = 0;
    news_.clear();
  }
  if (entries_taken_ < log.size() && now.steady >= read_at_) read_on(log, now.steady);
  if (entries_taken_ < log.size()) return is_reading_ ? never : std::max(read_at_, now.steady);
  if (!has_tiers_ && news_.empty()) return never;
  if (now.steady < due_) return due_;
  due_ = now.steady + host_.timing.round_pause;
  busy_ = true;
  jobs_.run(
      Lane::tier_cuts,
      [cutters = cutters_, news = std::exchange(news_, {}), recovery, heard = heard_,
       former = former_writers_, now] { return cutters->run(news, recovery, heard, former, now); },
      [this](Cutters::Outcome outcome) {
        busy_ = false;
        has_tiers_ = outcome.has_tiers;
        branched_ = std::move(outcome.branched);
        trouble_ = std::move(outcome.trouble);
        if (outcome.has_more) due_ = long_ago;
      });
  return never;
}

}  // namespace freezeframe::tier
