// When a read of one group gives up, and what it says then.
#include <algorithm>

#include "base/fail.h"
#include "reader/group_read.h"
#include "reader/timing.h"

namespace freezeframe::reads {
namespace {

bool lacks_data(ErrorCode code) {
  return code == ErrorCode::damaged || code == ErrorCode::not_found;
}

bool is_notice(const Query& query) {
  const auto* late = std::get_if<LateQuery>(&query);
  return late != nullptr && (late->want == LateQuery::Want::sensors_in_span ||
                             late->want == LateQuery::Want::sensors_in_picture);
}

}  // namespace

bool GroupRead::is_permanent(ErrorCode code) {
  return code == ErrorCode::expired || code == ErrorCode::lost;
}

// How long silence may last. A group that has never been heard may still be connecting, and after a
// promise a large answer may be on its way.
Duration GroupRead::patience() const {
  if (terms_.wait == 0ns) return timing::silence_patience;
  if (promised_) return std::clamp(terms_.wait, timing::working_patience, timing::silence_patience);
  if (link_.frontier() == beginning_of_time)
    return terms_.collected ? timing::prompt_patience : timing::silence_patience;
  return live_ ? timing::last_word_of_two : timing::prompt_patience;
}

// A short silence, as on a busy machine, is no reason to blame the replicas for an instant to come.
bool GroupRead::is_plainly_ahead(Now now) const {
  return live_ && patience() < timing::silence_patience &&
         at_ > now.wall + timing::silence_patience &&
         std::ranges::none_of(legs_, [](const Leg& leg) { return leg.refusal.has_value(); });
}

bool GroupRead::hopeless(Now now) {
  std::size_t asked = 0;
  std::size_t refusals = 0;
  std::size_t permanent = 0;
  std::size_t down = 0;
  Uptime last_silence = long_ago;
  for (const Leg& leg : legs_) {
    if (leg.state == Leg::State::idle) continue;
    ++asked;
    if (leg.refusal) {
      ++refusals;
      permanent += is_permanent(leg.refusal->code) ? 1 : 0;
      down += leg.refusal->code == ErrorCode::unavailable ? 1 : 0;
    } else {
      last_silence = std::max(last_silence, leg.silent_since);  // `never` if it is responsive.
    }
  }
  // The answer that a notice goes with needs one replica, and is not held up for a second.
  if (first_of_two_ && down + 1 == asked && is_notice(question_.query)) return true;
  const bool all_asked = terms_.replica || asked >= link_.roster().size();
  if (all_asked && refusals > 0 && (2 * permanent > asked || reached(terms_.deadline, now))) {
    if (refusals == asked) return true;
    // Dead replicas say nothing against the others, which may only be slow.
    const Duration word = 2 * refusals > asked ? timing::last_word : timing::last_word_of_two;
    if (failure().code != ErrorCode::unavailable && last_silence != never &&
        reached(last_silence + word, now)) {
      return true;
    }
  }
  // A replica's refusal leaves at the deadline, and needs time to get here.
  if (!reached(std::max(terms_.deadline + timing::last_word_of_two, last_progress_ + patience()),
               now))
    return false;
  // Bytes that are arriving are not silence.
  Uptime heard_at = long_ago;
  for (const Leg& leg : legs_) {
    if (leg.on_its_way() && now.steady < leg.stalled_at)
      heard_at = std::max(heard_at, network_.inflow(peer_of(leg.node)).arriving_at());
  }
  return reached(heard_at + timing::crowded_out_max, now);
}

Error GroupRead::unstable() const {
  const std::uint32_t group = raw(question_.group);
  const Instant frontier = link_.frontier();
  const std::chrono::duration<double, std::milli> gap = at_ - frontier;
  if (frontier == beginning_of_time) {
    return {ErrorCode::unstable, fmt::format("nothing is stable in group {}", group)};
  }
  if (const Revision revision = revision_of(question_.query); revision && frontier >= at_) {
    const std::chrono::duration<double, std::milli> ahead = *revision - frontier;
    return {ErrorCode::unstable,
            *revision >= frontier
                ? fmt::format("the frontier of group {} is {:.3f} ms short of the revision", group,
                              ahead.count())
                : fmt::format("a writer of late records in group {} has yet to seal the revision",
                              group)};
  }
  if (const auto* late = std::get_if<LateQuery>(&question_.query);
      late != nullptr && !late->awaited.empty()) {
    return {ErrorCode::unstable,
            fmt::format("the newest late records of group {} are not final yet", group)};
  }
  if (frontier >= at_) {
    return {ErrorCode::unstable, fmt::format("the replica asked in group {} is behind", group)};
  }
  return {ErrorCode::unstable,
          fmt::format("the frontier of group {} is {:.3f} ms short of it", group, gap.count())};
}

Error GroupRead::failure() const {
  const auto refusal = [this](ErrorCode code) {
    return std::ranges::find_if(
        legs_, [code](const Leg& leg) { return leg.refusal && leg.refusal->code == code; });
  };
  const std::uint32_t group = raw(question_.group);
  for (const ErrorCode code : {ErrorCode::expired, ErrorCode::lost}) {
    if (const auto leg = refusal(code); leg != legs_.end()) {
      return {code, fmt::format("group {}: {}", group, leg->refusal->message)};
    }
  }
  if (refusal(ErrorCode::unstable) != legs_.end()) return unstable();

  std::string message =
      first_of_two_
          ? fmt::format("it takes two replicas of group {} to read its newest late records", group)
      : terms_.replica ? fmt::format("the replica asked in group {} could not answer", group)
                       : fmt::format("no replica of group {} could answer", group);
  std::size_t without = 0;
  for (const Leg& leg : legs_) {
    if (leg.state == Leg::State::idle || (first_of_two_ && first_of_two_->from == leg.node))
      continue;
    const bool is_stalled =
        leg.working_since != never && leg.stalled_at <= last_progress_ + timing::silence_patience;
    const char* why = is_stalled ? "its disk has stalled" : "it is silent";
    message +=
        fmt::format("; node {}: {}", raw(leg.node), leg.refusal ? leg.refusal->message : why);
    without += leg.refusal && lacks_data(leg.refusal->code) && contains(link_.replicas(), leg.node);
  }
  if (without >= link_.replicas().size()) return {ErrorCode::lost, message};
  const bool overloaded = refusal(ErrorCode::overloaded) != legs_.end();
  return {overloaded ? ErrorCode::overloaded : ErrorCode::unavailable, message};
}

}  // namespace freezeframe::reads
