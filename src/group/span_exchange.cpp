#include "group/span_exchange.h"

#include <algorithm>

#include "base/fail.h"
#include "group/timing.h"
#include "group/unfetched.h"

namespace freezeframe::protocol {
namespace {

using storage::common;
using storage::either;
using storage::Spans;
using storage::without;

// What one replica has and another lacks.
struct Surplus {
  Spans records;
  Spans late_view;

  Spans all() const { return either(records, late_view); }
};

Inventory inventory_in(const Hello& hello) {
  return hello.keeping ? hello.keeping->inventory.value_or(Inventory()) : Inventory();
}

// A span that has outlived the retention by either's count is left out, unless it is held.
Surplus surplus_of(const Hello& giver, const Hello& taker, const Config& config) {
  const Inventory has = inventory_in(giver);
  const Inventory lacks = inventory_in(taker);
  if (lacks.without_late_view.empty()) return {};
  const Spans offered = common(either(config.settings.holds, {{has.expiry, end_of_time}}),
                               {{beginning_of_time, has.through}});
  Surplus surplus{without(common(offered, lacks.without_records), has.without_records)};
  // Otherwise neither has the late records that were logged in between.
  if (has.through >= lacks.horizon)
    surplus.late_view = without(common(offered, lacks.without_late_view), has.without_late_view);
  return surplus;
}

// Every replica fetches the holds. Any other span had outlived the retention of its day, and a
// replica that deleted it may have needed the room. So that moves only where a copy would be lost:
// to a replica that takes another's place, and from one that has left.
Spans spans_to_fetch(const Hello& giver, const Hello& taker, bool taker_is_new,
                     const Config& config) {
  if (has_unfetched(giver)) return {};  // E7
  Spans spans = surplus_of(giver, taker, config).all();
  if (spans.empty() || giver.has_left || (taker_is_new && giver.verified && !giver.full)) {
    return spans;
  }
  return common(spans, storage::merged(config.settings.holds));
}

std::uint64_t settings_of(const Hello& hello) {
  return hello.keeping ? hello.keeping->settings_version : 0;
}

}  // namespace

// A peer that stays counts for the holds while it is down, since it may have the only copy. One
// whose disk is not intact does not.
bool may_lack_a_span(const ReplicaState& state, const PeerTable& peers, NodeId node,
                     const Config& config, Now now) {
  const Hello own = peers.own_hello();
  const auto word_of = [&](NodeId each) {
    return each == state.self ? &own : peers.last_hello(each);
  };
  const Hello* subject = word_of(node);
  // Until then it may yet take a base.
  if (subject == nullptr || (subject != &own && !subject->intact)) return true;
  if (!subject->keeping) return false;
  if (settings_of(*subject) < config.settings.version) return true;
  if (inventory_in(*subject).without_late_view.empty()) return false;
  const bool lacks_a_hold = !subject->keeping->lacking.empty();
  return std::ranges::any_of(config.replicas(), [&](NodeId other) {
    const bool is_up = other == state.self || peers.is_up(other, now);
    const bool leaves = !config.next_roster.empty() && !contains(config.next_roster, other);
    if (other == node || (!is_up && (leaves || !lacks_a_hold))) return false;
    const Hello* word = word_of(other);
    if (word == nullptr) return contains(config.roster, other);
    if (!word->intact || !word->keeping) return false;
    if (settings_of(*word) != settings_of(*subject)) return lacks_a_hold || word->verified;
    return !spans_to_fetch(*word, *subject, is_up, config).empty();
  });
}

// A majority knows of each confirmed hold, and has all of it (E3).
Result<> check_has_expired(const ReplicaState& state, const PeerTable& peers, const Spans& missing,
                           Now now) {
  const Config& config = *state.latest();
  const Settings& settings = config.settings;
  const auto has_all = [&](const Spans& spans) {
    return std::ranges::all_of(missing, [&](Hold part) { return storage::covers(spans, part); });
  };
  const bool is_held = !missing.empty() && has_all(storage::merged(settings.holds));
  Nodes agreeing{state.self};
  for (const NodeId node : config.replicas()) {
    const Hello* hello = peers.last_hello(node);
    if (!peers.is_up(node, now) || !hello->intact) continue;
    const Spans lacking = hello->keeping.value_or(Keeping()).lacking;
    const bool may_have_it = settings_of(*hello) != settings.version ||
                             (!has_all(lacking) && common(missing, lacking).empty());
    if (hello->settings_version > settings.version || (is_held && may_have_it))
      return fail(ErrorCode::unavailable, "it is behind node {}, which may hold that", raw(node));
    agreeing.push_back(node);
  }
  if (config.is_majority(agreeing)) return {};
  return fail(ErrorCode::unavailable, "it has deleted that, and hears no peer that may hold it");
}

void SpanExchange::on_leavers_hello(NodeId from, const Hello& hello, Now now) {
  leavers_[from] = {hello, now.steady};
}

void SpanExchange::on_turn(Now now) {
  if (!state_.committed || state_.store.copying()) return;
  // Nothing expires during a copy, so one that keeps failing must leave time for that.
  if (std::exchange(copying_, false)) look_at_ = now.steady + timing::between_span_copies;
  if (now.steady < look_at_) return;
  std::erase_if(leavers_, [&](const auto& each) {
    return now.steady >= each.second.heard_at + timing::presence;
  });
  Nodes leavers;
  for (const auto& [node, leaver] : leavers_) leavers.push_back(node);
  state_.store.set_leavers(std::move(leavers));
  copying_ = state_.has_left ? prepare_to_hand_over(now) : fetch_a_span(now);
  look_at_ = now.steady + timing::heartbeat;
}

bool SpanExchange::fetch_a_span(Now now) {
  if (!state_.working() && (!state_.offered || !state_.holds_cuts(*state_.offered))) return false;
  const Config& config = *state_.committed;
  const Hello own = peers_.own_hello();
  const bool is_new = !own.intact || !contains(config.roster, state_.self);
  std::vector<std::tuple<NodeId, Spans, Instant>> offers;
  const auto consider = [&](NodeId node, const Hello& hello) {
    if (!hello.keeping || settings_of(hello) != settings_of(own)) return;
    const Spans spans = spans_to_fetch(hello, own, is_new, config);
    // One that has left has no frontier to which it could raise its base.
    if (!spans.empty())
      offers.emplace_back(node, spans, hello.has_left ? spans.back().to : end_of_time);
  };
  for (const NodeId node : config.replicas()) {
    if (peers_.is_up(node, now) && peers_.last_hello(node)->verified)
      consider(node, *peers_.last_hello(node));
  }
  for (const auto& [node, leaver] : leavers_) consider(node, leaver.hello);
  if (offers.empty()) return false;
  auto& [source, spans, through] = offers[copies_++ % offers.size()];
  // E7. A newcomer's vote waits until it lists the spans, and must not wait for their files.
  state_.store.copy_spans(source, std::move(spans), through, is_new && lets_files_follow(config));
  return true;
}

// A peer can copy only what is beneath the base. Catching up with its base puts the log there.
bool SpanExchange::prepare_to_hand_over(Now now) {
  const Hello own = peers_.own_hello();
  Nodes takers;
  for (const NodeId node : state_.committed->roster) {
    const Hello* hello = peers_.last_hello(node);
    if (peers_.is_up(node, now) && hello->verified &&
        !surplus_of(own, *hello, *state_.committed).all().empty() &&
        state_.store.base() < std::min(inventory_in(own).through, inventory_in(*hello).horizon)) {
      takers.push_back(node);
    }
  }
  if (takers.empty()) return false;
  state_.store.copy_base(takers[copies_++ % takers.size()], &*state_.committed);
  return true;
}

// A Hello from before this replica left does not count. Its sender may have left first, and have
// erased its copy because this one had it.
bool SpanExchange::has_handed_over() const {
  if (state_.store.blank()) return true;
  const Config& config = *state_.committed;
  const Hello own = peers_.own_hello();
  std::optional<Surplus> only_here;
  for (const NodeId node : config.roster) {
    const Hello* hello = peers_.last_hello(node);
    // E7. Any of them may still need this copy, to make up the third.
    if (hello == nullptr || !hello->intact || hello->committed < config.term ||
        has_unfetched(*hello)) {
      return false;
    }
    if (hello->keeping && settings_of(*hello) != config.settings.version) continue;
    const Surplus surplus = surplus_of(own, *hello, config);
    only_here = only_here ? Surplus{common(only_here->records, surplus.records),
                                    common(only_here->late_view, surplus.late_view)}
                          : surplus;
  }
  return only_here && only_here->all().empty();
}

}  // namespace freezeframe::protocol
