#include "group/split_streams.h"

#include <algorithm>

#include "base/check.h"

namespace freezeframe::protocol {
namespace {

// One for each replica, a few terms over. The oldest go first: a commit makes them needless.
constexpr std::size_t void_batches_max = 16;

struct Holder {
  NodeId node{};
  std::uint64_t batches = 0;
  const LastBatches* last = nullptr;
  Report::Entry* entry = nullptr;

  std::uint64_t held() const { return batches; }
  std::uint64_t delivered() const { return last->delivered; }

  // Its report has the sums from here on.
  std::uint64_t first() const { return held() + 1 - last->sums.size(); }
  RunningSum sum(std::uint64_t count) const {
    return count >= first() && count <= held() ? last->sums[count - first()] : unknown_sum;
  }
  Instant seal(std::uint64_t count) const { return last->seals[count - first()]; }

  bool differs_at(std::uint64_t count, const Holder& other) const {
    return differ(sum(count), other.sum(count));
  }
};

class Settlement {
 public:
  Settlement(const Config& base, const Stream& before, Reports& reports)
      : base_(base), before_(before) {
    for (const NodeId node : base.replicas()) {
      const auto found = reports.find(node);
      if (found == reports.end() || (!found->second.verified && !found->second.intact))
        unknown_.push_back(node);
    }
    for (auto& [node, report] : reports) {
      const auto entry = std::ranges::find(report.entries, before.id, &Report::Entry::stream);
      if (entry == report.entries.end() || !means_same(report, before)) continue;
      const Stream& theirs = *report.accepted->find(before.id);
      const LastBatches& last = theirs.reported;
      is_split_ |= theirs.split;
      const bool is_listed = !last.sums.empty() && last.sums.size() == last.seals.size() &&
                             last.sums.size() <= entry->held.count + 1;
      if (is_listed) holders_.push_back({node, entry->held.count, &last, &*entry});
      all_listed_ &= is_listed || before.closed;
    }
  }

  Splits run(Stream& stream) {
    Splits splits = Splits::settled;
    stream.split |= is_split_;
    if (!stream.closed && all_listed_ && any_differ()) {
      RARE_PATH("term: the reporters hold different batches");
      splits = cut_at_what_may_be_delivered(stream);
    } else if (stream.cut.count > before_.cut.count) {
      const auto most = std::ranges::find(holders_, stream.cut.count, &Holder::held);
      const bool is_known = all_listed_ && most != holders_.end();
      stream.cut_sum = is_known ? most->sum(stream.cut.count) : unknown_sum;
    }
    name_void_batches(stream);
    return splits;
  }

 private:
  bool any_differ() const {
    return std::ranges::any_of(holders_, [&](const Holder& one) {
      return is_refuted(one) || std::ranges::any_of(holders_, [&](const Holder& other) {
               return one.differs_at(one.held(), other);
             });
    });
  }

  bool is_refuted(const Holder& one) const {
    return differ(one.sum(before_.cut.count), before_.cut_sum) ||
           std::ranges::any_of(holders_, [&](const Holder& other) {
             return one.differs_at(other.delivered(), other);
           });
  }

  bool may_be_on_a_majority(const Holder& one, std::uint64_t count) const {
    Nodes nodes = unknown_;
    for (const Holder& other : holders_) {
      if (other.held() >= count && !one.differs_at(count, other) && !contains(nodes, other.node))
        nodes.push_back(other.node);
    }
    return count <= one.delivered() || base_.is_majority(nodes);
  }

  Splits cut_at_what_may_be_delivered(Stream& stream) const {
    Splits splits = Splits::settled;
    stream.cut = before_.cut;
    stream.split = true;
    const std::uint64_t delivered = std::ranges::max(holders_, {}, &Holder::delivered).delivered();
    std::vector<std::pair<const Holder*, std::uint64_t>> versions;
    for (const Holder& one : holders_) {
      if (one.held() <= before_.cut.count || is_refuted(one)) continue;
      std::uint64_t count = one.held();
      while (count > one.first() && !may_be_on_a_majority(one, count)) --count;
      // Another's delivered batches settle all that is beneath them.
      if (count <= before_.cut.count || count < delivered) continue;
      // Otherwise they parted before its report begins.
      if (!may_be_on_a_majority(one, count)) splits = Splits::in_doubt;
      for (const auto& [other, its_count] : versions) {
        if (one.differs_at(std::min(count, its_count), *other)) splits = Splits::in_doubt;
      }
      versions.emplace_back(&one, count);
      if (count <= stream.cut.count) continue;
      stream.cut = {count, one.seal(count)};
      stream.cut_sum = one.sum(count);
    }
    return splits;
  }

  void name_void_batches(Stream& stream) const {
    const auto right = std::ranges::find_if(holders_, [&](const Holder& one) {
      return stream.cut_sum != unknown_sum && one.sum(stream.cut.count) == stream.cut_sum;
    });
    if (right == holders_.end()) return;
    for (const Holder& one : holders_) {
      std::uint64_t count = std::min(one.held(), stream.cut.count);
      if (!one.differs_at(count, *right)) continue;
      while (one.differs_at(count - 1, *right)) --count;
      const BatchSum batch{count, one.sum(count)};
      std::vector<BatchSum>& named = stream.void_batches;
      if (std::ranges::count(named, batch) == 0) named.push_back(batch);
      if (named.size() > void_batches_max) named.erase(named.begin());
      stream.split = true;
      one.entry->held.count = count - 1;
    }
  }

  const Config& base_;
  const Stream& before_;
  std::vector<Holder> holders_;
  Nodes unknown_;  // They may have held any version.
  bool is_split_ = false;
  bool all_listed_ = true;  // An earlier release lists no sums.
};

}  // namespace

Splits settle_splits(Config& config, const Config& base, Reports& reports) {
  CHECK(config.streams.size() == base.streams.size(), "splits are settled before any request");
  Splits splits = Splits::settled;
  for (std::size_t place = 0; place < config.streams.size(); ++place) {
    config.streams[place].reported = {};
    if (config.streams[place].slot == clock_slot) continue;
    Settlement settlement(base, base.streams[place], reports);
    splits = std::max(splits, settlement.run(config.streams[place]));
  }
  return splits;
}

}  // namespace freezeframe::protocol
