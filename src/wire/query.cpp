#include "wire/query.h"

#include <boost/hof/match.hpp>

namespace freezeframe {
namespace {

__extension__ using Wide = __int128;

}  // namespace

Instant SummaryQuery::edge(std::uint32_t window) const {
  return from + Duration(static_cast<std::int64_t>(Wide{(to - from).count()} * window / points));
}

std::uint32_t SummaryQuery::window_of(Instant stamp) const {
  return static_cast<std::uint32_t>((Wide{(stamp - from).count()} * points - 1) /
                                    (to - from).count());
}

Instant instant_needed(const Query& query) {
  return std::visit(boost::hof::match([](const PictureQuery& picture) { return picture.at; },
                                      [](const DigestQuery& digest) { return digest.at; },
                                      [](const RangeQuery& range) { return range.to; },
                                      [](const SummaryQuery& summary) { return summary.to; },
                                      [](const LateQuery& late) {
                                        const bool of_a_picture =
                                            late.want == LateQuery::Want::sensors_in_picture;
                                        return of_a_picture ? late.range.to : beginning_of_time;
                                      }),
                    query);
}

Revision revision_of(const Query& query) {
  return std::visit(
      [](const auto& kind) {
        if constexpr (requires { kind.revision; }) return kind.revision;
        return Revision();
      },
      query);
}

const ChannelPlan& channels_of(const Query& query) {
  static const ChannelPlan none;
  return *std::visit(
      boost::hof::match([](const DigestQuery&) { return &none; },
                        [](const LateQuery& late) { return &late.range.channels; },
                        [](const PictureQuery& picture) { return &picture.channels; },
                        [](const RangeQuery& range) { return &range.channels; },
                        [](const SummaryQuery& summary) { return &summary.channels; }),
      query);
}

}  // namespace freezeframe
