#include "node/lost_spans.h"

#include <fmt/format.h>

#include <algorithm>

namespace freezeframe {
namespace {

bool is_within(Instant at, const Hold& lost) { return lost.from < at && at <= lost.to; }

bool touches(const Query& query, const Hold& lost) {
  const auto* picture = std::get_if<PictureQuery>(&query);
  if (std::holds_alternative<LateQuery>(query) || (picture != nullptr && picture->last_only))
    return false;
  const auto covers_it = [&](const Hold& span) {
    return span.from <= lost.from && lost.to <= span.to;
  };
  if (const auto* left_out = left_out_of(query);
      left_out && std::ranges::any_of(*left_out, covers_it))
    return false;
  // The asker's earlier picture may have rows that this group now lacks.
  if (picture != nullptr && picture->since && is_within(*picture->since, lost)) return true;
  const Instant last = instant_needed(query);
  Instant after = last;
  if (const auto* range = std::get_if<RangeQuery>(&query)) after = range->from;
  if (const auto* summary = std::get_if<SummaryQuery>(&query)) after = summary->from;
  return lost.from < lost.to && (is_within(last, lost) || (after < lost.to && lost.from < last));
}

bool has_revision_in(const Query& query, const Hold& lost) {
  const auto* picture = std::get_if<PictureQuery>(&query);
  const Revision revision = revision_of(query);
  return revision && is_within(*revision, lost) && !std::holds_alternative<LateQuery>(query) &&
         (picture == nullptr || !picture->last_only);
}

std::string describe(const Hold& span) {
  return fmt::format("after @{} and up to @{}", span.from.time_since_epoch().count(),
                     span.to.time_since_epoch().count());
}

}  // namespace

std::optional<std::string> why_lost(const Query& query, const Config& config) {
  for (const Hold& lost : config.settings.lost) {
    if (touches(query, lost) || has_revision_in(query, lost))
      return "the dataset was restored without the instants " + describe(lost);
  }
  for (const auto& [after, revisions_after, through] : config.given_up) {
    if (touches(query, {after, through}))
      return "a forced recovery gave up the instants " + describe({after, through});
    if (has_revision_in(query, {revisions_after, through}))
      return "a forced recovery gave up the revisions " + describe({revisions_after, through});
  }
  return std::nullopt;
}

Revision least_revision_for(const Query& query, const Config& config) {
  Revision least = config.revisions_from;
  const auto* late = std::get_if<LateQuery>(&query);
  if (late == nullptr || late->want != LateQuery::Want::revision) return least;
  for (const GivenUp& span : config.given_up)
    least = std::max(least, Revision(span.through + Duration(1)));
  return least;
}

}  // namespace freezeframe
