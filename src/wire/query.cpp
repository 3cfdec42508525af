#include "wire/query.h"

#include <boost/hof/match.hpp>

namespace freezeframe {
namespace {

__extension__ using Wide = __int128;

template <class Item>
std::size_t bytes_of(const std::vector<Item>& items) {
  return items.size() * sizeof(Item);
}

std::size_t bytes_of(const Selection& sensors) { return sensors ? bytes_of(*sensors) : 0; }
std::size_t bytes_of(const RangeQuery& range) {
  return bytes_of(range.sensors) + bytes_of(range.steps);
}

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

bool tells_of_rivals(const Query& query) {
  const auto* picture = std::get_if<PictureQuery>(&query);
  const std::vector<GivenWay>* given_way = given_way_of(query);
  return (given_way != nullptr && !given_way->empty()) ||
         (picture != nullptr && !picture->doubted.empty());
}

std::size_t bytes_in(const Query& query) {
  std::size_t bytes = std::visit(
      boost::hof::match(
          [](const DigestQuery&) { return std::size_t{0}; },
          [](const LateQuery& late) { return bytes_of(late.range) + bytes_of(late.awaited); },
          [](const PictureQuery& picture) {
            return bytes_of(picture.sensors) + bytes_of(picture.omissions) +
                   bytes_of(picture.doubted);
          },
          [](const RangeQuery& range) { return bytes_of(range); },
          [](const SummaryQuery& summary) { return bytes_of(summary.sensors); }),
      query);
  if (const auto* given_way = given_way_of(query)) bytes += bytes_of(*given_way);
  for (const ChannelRun& run : channels_of(query))
    bytes += sizeof run + bytes_of(run.picks) + bytes_of(run.thresholds);
  return bytes;
}

}  // namespace freezeframe
