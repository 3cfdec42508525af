#include "group/given_up.h"

#include <algorithm>

#include "base/check.h"

namespace freezeframe::protocol {
namespace {

// What a reporter merely holds is no start for the span: a term that it missed may have ended the
// stream sooner, and opened another beneath its seal.
GivenUp start_of_the_unknown(const Config& config, const Reports& reports) {
  // No term comes before a group's first config, so its bound needs no commit.
  const Instant least = config.term == Term{} ? config.bound : beginning_of_time;
  GivenUp span{least, least};
  for (const auto& [node, report] : reports) {
    if (!report.intact) continue;
    span.after = std::max(span.after, report.final_through);
    span.revisions_after = std::max(span.revisions_after, report.revisions_final_before - 1ns);
  }
  return span;
}

// D1. No seal or stamp is further ahead of the replicas' clocks than twice `max_skew`.
Instant end_of_the_unknown(const Config& config, const Reports& reports, Instant operators_clock,
                           bool roster_stands) {
  Instant present = operators_clock;
  Instant known_stable = roster_stands ? beginning_of_time : config.bound;
  Duration witnessed_for = roster_stands ? Duration::max() : 0ns;
  for (const auto& [node, report] : reports) {
    if (!report.verified) witnessed_for = std::min(witnessed_for, report.uptime);
    if (!report.accepted) continue;
    present = std::max(present, report.clock);
    known_stable = std::max(known_stable, report.settled);
  }
  CHECK(witnessed_for != Duration::max(), "a verified majority needs no force");
  const Duration room = (end_of_time - std::clamp(present, Instant(), end_of_time)) / 4;
  const Duration lead = 2 * std::min(config.settings.max_skew, room);
  return std::max(known_stable, present - witnessed_for + lead);
}

// A forced term is tried again and again while its stand-ins copy, and each try has a span.
void add_span(GivenUp span, std::vector<GivenUp>& spans) {
  for (; !spans.empty() && span.after <= spans.back().through; spans.pop_back()) {
    const GivenUp& last = spans.back();
    span = {std::min(span.after, last.after), std::min(span.revisions_after, last.revisions_after),
            std::max(span.through, last.through)};
  }
  spans.push_back(span);
}

}  // namespace

bool give_up_the_unknown(Config& config, const Reports& reports, const Amend& trust, Force force) {
  // The directory finds out from the groups what it has lost.
  if (force.is_directory || (trust.is_forming && config.term == Term{})) return true;
  GivenUp span = start_of_the_unknown(config, reports);
  // An archive has no frontier until it is finished, so any of its instants may lack records.
  if (config.settings.kind == DatasetKind::archive)
    return !force.lacks_quorum || span.after == end_of_time;
  if (config.level < FeatureLevel::release_0_9) return false;

  span.through = end_of_the_unknown(config, reports, trust.clock, force.roster_stands);
  span.after = std::min(span.after, span.through);
  if (span.revisions_after >= span.through) return true;
  RARE_PATH("term: a span is given up");
  add_span(span, config.given_up);
  // The frontier is the instant that `stable` reads, so it must be one that has a picture.
  config.bound = std::max(config.bound, span.through + 1ns);
  // Their further records would be saved where no read could reach them. They are late instead.
  const auto is_within = [&](const Stream& stream) {
    return !stream.closed && stream.cut.seal <= span.through;
  };
  std::erase_if(config.streams, [&](const Stream& stream) {
    return stream.slot == clock_slot && is_within(stream);
  });
  for (Stream& stream : config.streams) {
    if (is_within(stream)) close_abandoned(config, stream);
  }
  return true;
}

Instant shared_through(const std::vector<GivenUp>& one, const std::vector<GivenUp>& other) {
  const auto [in_one, in_other] = std::ranges::mismatch(one, other);
  return std::min(in_one != one.end() ? in_one->after : end_of_time,
                  in_other != other.end() ? in_other->after : end_of_time);
}

}  // namespace freezeframe::protocol
