// How each query is answered, from the log above the base and the tree beneath it.
#pragma once

#include "query/changes.h"

namespace freezeframe::storage {

// Gives `work(number, tree)` for each number below `count`, run side by side.
template <class T, class Work>
Result<std::vector<T>> in_shares(Sources& sources, std::size_t count, Work work) {
  std::vector<Tree> trees(count, sources.tree);
  std::vector<Result<T>> results(count);
  sources.workers->share(count, [&](std::size_t i) { results[i] = work(i, trees[i]); });
  std::vector<T> all;
  for (std::size_t i = 0; i < count; ++i) {
    if (!results[i]) sources.tree = trees[i];  // It knows which file is damaged.
    all.push_back(TRY(std::move(results[i])));
  }
  return all;
}

// The same, with `work(sensors, tree)` for up to 8 shares of at least so many sensors.
template <class T, class Work>
Result<std::vector<T>> in_sensor_shares(Sources& sources, std::span<const SensorId> sensors,
                                        Work work, std::size_t sensors_min = 8) {
  const std::size_t count = std::clamp<std::size_t>(sensors.size() / sensors_min, 1, 8);
  const auto first_of = [&](std::size_t share) {
    return sensors.begin() + static_cast<std::ptrdiff_t>(share * sensors.size() / count);
  };
  return in_shares<T>(sources, count, [&](std::size_t share, Tree& tree) {
    return work(std::vector(first_of(share), first_of(share + 1)), tree);
  });
}

// If the reader must stay in memory and cannot, these fail as `overloaded`.
Result<Records> picture_at(Sources& sources, BatchReader& reader, const PictureQuery& query);

using AnswerBody = decltype(QueryAnswer::body);
Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const PictureQuery& query);
Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const DigestQuery& query);
Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const RangeQuery& query);
Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const LateQuery& query);
Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const SummaryQuery& query);

// A page of a range with no late record. If it asks for changes, it must be told of those.
Result<RangeAnswer> saved_page(Sources& sources, BatchReader& reader, const RangeQuery& query,
                               Interruptions interruptions);

// Whether its answer has only the picked channels already.
bool picks_as_it_reads(const Sources& sources, const RangeQuery& query);

// Cuts down the records of a picture or a page. A summary has left the others out already.
Result<> keep_picked_channels(AnswerBody& body, const ChannelPlan& plan);

}  // namespace freezeframe::storage
